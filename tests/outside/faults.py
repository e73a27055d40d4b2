"""Runs drive.py against a cluster of local processes while they are killed, paused and lose disks."""

import argparse
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from corpus import INDEXES, Json

LOGS, PARTITIONS, REPLICAS, GATEWAYS = 3, 2, 3, 2
RECOVERY_SECONDS = 120
# Long enough that the status no longer shows what a node was before its fault.
STATUS_SECONDS = 4
# Enough that a search soon reads one, and few enough that most reads before it are sound.
ROTTEN_BITS = 40
DISK_FAULTS = ("empty", "old", "flip", "flip_live", "truncate")
PROCESS_FAULTS = ("kill", "pause", "kill_leader", "pause_leader", "kill_many", "pause_many", "kill_all")
FAULTS = (*DISK_FAULTS, *PROCESS_FAULTS, "rot", "betray_old", "betray_empty", "betray_truncate")


def free_address(host: str) -> str:
    with socket.create_server((host, 0)) as listener:
        return f"{host}:{listener.getsockname()[1]}"


@dataclass
class Node:
    role: str
    address: str
    folder: Path
    command: list[str]
    process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def back_up(self) -> None:
        """Copies the folder as a power cut would leave it."""
        shutil.rmtree(self.folder.with_suffix(".old"), ignore_errors=True)
        self.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(self.folder, self.folder.with_suffix(".old"))
        self.signal(signal.SIGCONT)


class Cluster:
    def __init__(self, binary: str, folder: Path, host: str, seed: int, shards: int) -> None:
        self.binary, self.rng, self.nodes, self.urls = binary, random.Random(seed), [], []
        self.counts: Counter[str] = Counter()
        roles = ["log"] * LOGS + ["shard"] * shards + ["gateway"] * GATEWAYS
        addresses = [free_address(host) for _ in roles]
        self.join = ",".join(addresses[:LOGS])
        for number, (role, address) in enumerate(zip(roles, addresses, strict=True)):
            data = folder / f"{role}-{number}"
            command = [
                binary,
                "node",
                "--role",
                role,
                "--data",
                str(data),
                "--listen",
                address,
                "--join",
                self.join,
            ]
            if role == "gateway":
                command += ["--http", free_address(host)]
                self.urls.append(f"http://{command[-1]}")
            self.nodes.append(Node(role, address, data, command))

    def start(self) -> None:
        self.start_stopped()
        sizes = ["--partitions", str(PARTITIONS), "--replicas", str(REPLICAS)]
        subprocess.run([self.binary, "init", "--join", self.join, *sizes], check=True)
        self.recover()
        for node in self.nodes:
            node.back_up()

    def start_stopped(self) -> None:
        for node in self.nodes:
            if node.process and node.process.poll() is not None:
                self.note(
                    f"exit {node.role}", f"{node.folder.name} ended itself with {node.process.returncode}"
                )
                node.process = None
            if not node.process:
                node.start()

    def status(self) -> Json:
        try:
            with urllib.request.urlopen(f"{self.rng.choice(self.urls)}/v1/status", timeout=5) as response:
                return json.load(response)
        except OSError:
            return {"nodes": [], "indexes": {}}

    def recover(self) -> None:
        """Waits until every node is ready, since the promises allow one lost disk at a time."""
        deadline = time.monotonic() + RECOVERY_SECONDS
        while time.monotonic() < deadline:
            self.start_stopped()
            time.sleep(STATUS_SECONDS)
            if [node["state"] for node in self.status()["nodes"]] == ["ready"] * len(self.nodes):
                return
        raise SystemExit(f"the cluster did not recover: {self.status()}")

    def note(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        print(f"{time.monotonic():.1f} {time.strftime('%X')} {kind}: {detail}", flush=True)

    def victims(self, fault: str) -> list[Node]:
        if fault.endswith("_all"):
            return self.nodes
        if fault.endswith("_many"):
            return self.rng.sample(self.nodes, self.rng.randint(3, 6))
        if fault.endswith("_leader"):
            leaders = {index["leader"] for index in self.status()["indexes"].values()}
            return [node for node in self.nodes if node.address in leaders][:1]
        role = "shard" if fault == "rot" else self.rng.choice(("log", "shard") * 3 + ("gateway",))
        return [self.rng.choice([node for node in self.nodes if node.role == role])]

    def inflict(self, fault: str) -> None:
        victims = self.victims(fault)
        kind = f"{fault} {victims[0].role}" if len(victims) == 1 else fault
        self.note(kind, " ".join(node.folder.name for node in victims))
        if fault.startswith("betray"):
            self.betray(victims[0], fault.removeprefix("betray_"))
            victims = []
        if fault == "rot":
            self.rot(victims.pop())
        if fault == "flip_live":
            self.damage(victims[0], "flip")
            time.sleep(STATUS_SECONDS)
        for node in victims:
            if fault.startswith("pause"):
                node.signal(signal.SIGSTOP)
            else:
                node.kill()
        if fault in DISK_FAULTS and fault != "flip_live":
            self.damage(victims[0], fault)
        time.sleep(self.rng.choice((0, 0.5, 2, 4, 8)))
        for node in victims:
            node.signal(signal.SIGCONT)
        self.recover()
        self.rng.choice(self.nodes).back_up()

    def betray(self, node: Node, fault: str) -> None:
        """The node takes writes that a peer misses, then returns without them while only that peer is up."""
        partitions = {entry["address"]: entry["partition"] for entry in self.status()["nodes"]}
        peers = [other for other in self.nodes if other is not node and other.role == node.role]
        peers = [peer for peer in peers if partitions.get(peer.address) == partitions.get(node.address)]
        self.rng.shuffle(peers)
        peers[0].kill()
        time.sleep(self.rng.choice((3, 6, 12)))
        for other in [*peers, node]:
            other.kill()
        self.damage(node, fault)
        node.start()
        peers[0].start()
        time.sleep(6)

    def rot(self, node: Node) -> None:
        """Damages an index's largest segment, and leaves the shard running to find out."""
        node.signal(signal.SIGSTOP)
        time.sleep(0.2)
        segments = (node.folder / "store" / self.rng.choice(INDEXES)).glob("*.segment")
        path = max(segments, key=lambda path: path.stat().st_size)
        for _ in range(ROTTEN_BITS):
            self.flip(path, self.rng.randrange(path.stat().st_size))
        node.signal(signal.SIGCONT)
        time.sleep(STATUS_SECONDS)

    def flip(self, path: Path, place: int) -> None:
        with path.open("r+b") as file:
            file.seek(place)
            byte = file.read(1)[0] ^ (1 << self.rng.randrange(8))
            file.seek(place)
            file.write(bytes([byte]))

    def damage(self, node: Node, fault: str) -> None:
        if fault in ("empty", "old"):
            shutil.rmtree(node.folder)
            if fault == "old":
                shutil.copytree(node.folder.with_suffix(".old"), node.folder)
            return
        node.signal(signal.SIGSTOP)
        time.sleep(0.2)
        path = self.rng.choice(
            [path for path in node.folder.rglob("*") if path.is_file() and path.stat().st_size]
        )
        place = self.rng.randrange(path.stat().st_size)
        print(f"    {path.relative_to(node.folder)} at {place} of {path.stat().st_size}", flush=True)
        if fault == "truncate":
            os.truncate(path, place)
        else:
            self.flip(path, place)
        node.signal(signal.SIGCONT)


def drive(script: str, history: Path, urls: str, seconds: str, *rest: str) -> subprocess.Popen[bytes]:
    program = [sys.executable, Path(__file__).with_name(script), history]
    return subprocess.Popen([*program, "--url", urls, "--seconds", seconds, *rest], stdout=subprocess.PIPE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to drive.py.")
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("folder", type=Path, help="a new folder for data, logs and history.jsonl.gz")
    parser.add_argument("--host", default="127.0.0.1", help="a loopback address")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--shards", type=int, default=PARTITIONS * REPLICAS, help="over 6 makes relay trees")
    parser.add_argument("--large", action="store_true", help="also run drive_large.py, into large.jsonl.gz")
    options, rest = parser.parse_known_args()
    options.folder.mkdir(parents=True)
    cluster = Cluster(options.binary, options.folder, options.host, options.seed, options.shards)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    drivers = []
    try:
        cluster.start()
        urls = ",".join(cluster.urls)
        print(urls, flush=True)
        if options.large:
            longest = str(options.seconds + 2 * RECOVERY_SECONDS)
            drivers.append(drive("drive_large.py", options.folder / "large.jsonl.gz", urls, longest))
            drivers[0].stdout.readline()
        drivers.append(drive("drive.py", options.folder / "history.jsonl.gz", urls, "inf", *rest))
        end = time.monotonic() + options.seconds
        faults: list[str] = []
        while time.monotonic() < end:
            faults = faults or cluster.rng.sample(options.faults, len(options.faults))
            cluster.inflict(faults.pop())
        cluster.inflict("kill_all")
        for driver in drivers:
            driver.terminate()
            driver.wait()
    finally:
        for driver in drivers:
            driver.kill()
        for node in cluster.nodes:
            node.kill()
        print(json.dumps(cluster.counts, sort_keys=True))


if __name__ == "__main__":
    main()
