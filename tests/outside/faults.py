"""Runs the drivers against local nodes while they are killed, paused, cut off and lose disks."""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from corpus import INDEXES
from nodes import RECOVERY_SECONDS, STATUS_SECONDS, Cluster, Layout, Node

# Enough that a search soon reads one, and few enough that most reads before it are sound.
ROTTEN_BITS = 40
DISK_FAULTS = ("empty", "old", "flip", "flip_live", "truncate")
PROCESS_FAULTS = ("kill", "pause", "kill_leader", "pause_leader", "kill_many", "pause_many", "kill_all")
NETWORK_FAULTS = ("cut", "cut_leader", "cut_many", "deaf", "mute_leader", "slow", "slow_many")
# In seconds. Most are small, because after a large one staleness is overstated too far to be tested.
CLOCK_LEADS = (0, 0, 0, 0, 1, -1, 3, -3)
FAULTS = (
    *DISK_FAULTS,
    *PROCESS_FAULTS,
    *NETWORK_FAULTS,
    "rot",
    "betray_old",
    "betray_empty",
    "betray_truncate",
)


class Ordeal(Cluster):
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
        if fault in NETWORK_FAULTS:
            self.disturb(fault.split("_")[0], {node.address for node in victims})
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

    def disturb(self, how: str, side: set[str]) -> None:
        outward = set(itertools.product(side, {node.address for node in self.nodes} - side))
        inward = {(other, own) for own, other in outward}
        cut = {"cut": outward | inward, "mute": outward, "deaf": inward, "slow": set()}[how]
        self.network.disturb(cut, side if how == "slow" else set(), self.rng.choice((2, 5, 10, 15)))

    def skew_clocks(self, leads: tuple[int, ...]) -> None:
        """Sets each clock by itself or, one time in four, all alike, so that no vote can tell."""
        chosen = self.rng.choices(leads, k=len(self.nodes))
        chosen = chosen[:1] * len(chosen) if self.rng.random() < 0.25 else chosen
        for node, lead in zip(self.nodes, chosen, strict=True):
            node.set_clock(lead)
        self.note("clocks", str(chosen))
        time.sleep(2)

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


def drive(script: str, history: Path, access: list[str], seconds: str, *rest: str) -> subprocess.Popen[bytes]:
    program = [sys.executable, Path(__file__).with_name(script), history]
    return subprocess.Popen([*program, *access, "--seconds", seconds, *rest], stdout=subprocess.PIPE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to drive.py.")
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("folder", type=Path, help="a new folder for data, logs and history.jsonl.gz")
    parser.add_argument("--host", default=Layout.host, help="a loopback address")
    parser.add_argument("--logs", type=int, choices=(3, 5), default=Layout.logs)
    parser.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, to make clocks wrong")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--shards", type=int, default=Layout.shards, help="over 6 makes relay trees")
    parser.add_argument("--large", action="store_true", help="also run drive_large.py, into large.jsonl.gz")
    options, rest = parser.parse_known_args()
    options.folder.mkdir(parents=True)
    layout = Layout(options.logs, options.shards, options.host, options.faketime)
    cluster = Ordeal(os.path.abspath(options.binary), options.folder, layout, options.seed)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    drivers = []
    try:
        cluster.start()
        access = cluster.client_options()
        print(*access, flush=True)
        if options.large:
            longest = str(options.seconds + 2 * RECOVERY_SECONDS)
            drivers.append(drive("drive_large.py", options.folder / "large.jsonl.gz", access, longest))
            drivers[0].stdout.readline()
        drivers.append(drive("drive.py", options.folder / "history.jsonl.gz", access, "inf", *rest))
        end = time.monotonic() + options.seconds
        faults: list[str] = []
        while time.monotonic() < end:
            faults = faults or cluster.rng.sample(options.faults, len(options.faults))
            if options.faketime and cluster.rng.random() < 0.5:
                is_late = end - time.monotonic() < options.seconds / 5
                cluster.skew_clocks((*CLOCK_LEADS, 60, -60) if is_late else CLOCK_LEADS)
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
