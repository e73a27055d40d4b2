"""A cluster of local processes, with keys and TLS, whose network and clocks can be made to go wrong."""

import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from corpus import Json
from history import EVENTS
from network import Network
from walled import WALLS

REPLICAS = 3
ZONES = "abc"
# How many a cluster may use, with the nodes that splits and lost zones add.
PORTS = 100
RECOVERY_SECONDS = 120
# Long enough that the status no longer shows what a node was before its fault.
STATUS_SECONDS = 4
KEYS = {"admin": "admin", "ann": "search", "bob": "search"}
# Linux has all of 127/8, so each run has an address to itself, and takes no port that another has chosen.
OWN_HOST = ".".join(["127", *(str(random.randrange(2, 255)) for _ in range(3))])


def free_ports(host: str) -> list[int]:
    listeners = [socket.create_server((host, 0)) for _ in range(PORTS)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


@dataclass(frozen=True)
class Layout:
    logs: int = 3
    spare_logs: int = 0
    partitions: int = 2
    shards: int | None = None
    gateways: int = 2
    first_port: int | None = None
    # Not 127.0.0.1, where an outgoing connection may take the port of a node that is down.
    host: str = OWN_HOST
    faketime: str | None = None
    # What an upgrade goes to.
    next_binary: str | None = None


@dataclass
class Node:
    binary: str
    role: str
    address: str
    zone: str
    url: str | None
    folder: Path
    # The rest of its command line. A switch has the value None.
    options: Json
    faketime: str | None
    process: subprocess.Popen[bytes] | None = None

    def set_clock(self, lead_seconds: int) -> None:
        draft = self.folder.with_suffix(".draft")
        draft.write_text(f"{lead_seconds:+}\n")
        draft.rename(self.folder.with_suffix(".clock"))

    def start(self) -> None:
        faked = {
            "LD_PRELOAD": self.faketime or "",
            "FAKETIME_TIMESTAMP_FILE": str(self.folder.with_suffix(".clock")),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        environment = os.environ | faked if self.faketime else None
        options = {"role": self.role, "advertise": self.address, "zone": self.zone, "data": self.folder}
        words = [
            f"--{key}={value}" if value else f"--{key}" for key, value in (options | self.options).items()
        ]
        with self.folder.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(
                [self.binary, "node", *words], stdout=log, stderr=log, env=environment
            )

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def lose_disk(self, leaving: str) -> None:
        """Leaves an `empty` disk, or the `old` one of the last copy if there is one."""
        shutil.rmtree(self.folder)
        if leaving == "old" and self.folder.with_suffix(".old").exists():
            shutil.copytree(self.folder.with_suffix(".old"), self.folder)

    def back_up(self) -> None:
        """Copies the folder as a power cut would leave it."""
        shutil.rmtree(self.folder.with_suffix(".old"), ignore_errors=True)
        self.signal(signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(self.folder, self.folder.with_suffix(".old"))
        self.signal(signal.SIGCONT)


class Cluster:
    def __init__(self, binary: str, folder: Path, layout: Layout, seed: int) -> None:
        self.binary, self.folder, self.rng = binary, folder, random.Random(seed)
        self.nodes: list[Node] = []
        self.layout = layout
        self.counts: Counter[str] = Counter()
        # When each gateway was away for an upgrade.
        self.stops: list[Json] = []
        self.numbers = itertools.count()
        first = layout.first_port
        ports = range(first, first + PORTS) if first else free_ports(layout.host)
        self.addresses = [f"{layout.host}:{port}" for port in ports]
        # The log nodes are added first, and each node takes its advertised address from this end.
        self.join = self.addresses[: layout.logs]
        self.network = Network(lambda: {n.address: p.pid for n in self.nodes if (p := n.process)})
        self.make_keys(layout.host)
        shards = layout.shards or layout.partitions * REPLICAS
        for number, role in enumerate(["log"] * (layout.logs + layout.spare_logs) + ["shard"] * shards):
            self.add(role, ZONES[number % len(ZONES)])
        self.urls = [f"https://{self.addresses.pop()}" for _ in range(layout.gateways)]
        for zone, url in zip(itertools.cycle(ZONES), self.urls):
            self.add("gateway", zone, url)

    def add(self, role: str, zone: str, url: str | None = None) -> Node:
        """A new node, which is not yet started. Only a gateway has a `url`."""
        folder = self.folder
        address = self.addresses.pop(0)
        options: Json = {"listen": self.addresses.pop(), "join": ",".join(self.join)}
        options["cluster-key"] = folder / "cluster.pem"
        if self.layout.next_binary:
            options["health"] = self.addresses.pop()
        if url:
            options |= {"http": url.removeprefix("https://"), "api-keys": folder / "keys.json"}
            options |= {"tls-cert": folder / "cert.pem", "tls-key": folder / "key.pem"}
        data = folder / f"{role}-{next(self.numbers)}"
        node = Node(self.binary, role, address, zone, url, data, options, self.layout.faketime)
        node.set_clock(0)
        self.network.add(address, options["listen"])
        self.nodes.append(node)
        return node

    def having(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def make_keys(self, host: str) -> None:
        def run(program: str, words: str) -> bytes:
            return subprocess.run(
                [program, *words.split()], cwd=self.folder, check=True, capture_output=True
            ).stdout

        run(self.binary, "key cluster cluster.pem")
        for name, role in KEYS.items():
            (self.folder / name).write_bytes(
                run(self.binary, f"key api keys.json --name {name} --role {role}")
            )
        for name, wall in WALLS.items():
            options = f"--name {name} --role search --filter {json.dumps(wall, separators=(',', ':'))}"
            (self.folder / name).write_bytes(run(self.binary, f"key api keys.json {options}"))
        names = f"-subj /CN=outside -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host}"
        run("openssl", f"req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem {names}")

    def client_options(self) -> list[str]:
        return [
            f"--url={','.join(self.urls)}",
            f"--key-file={self.folder}/admin",
            *("--analyst-key-files", f"{self.folder}/ann", f"{self.folder}/bob"),
            *("--walled-key-files", *(f"{self.folder}/{name}" for name in WALLS)),
            f"--ca={self.folder}/cert.pem",
        ]

    def start(self) -> None:
        self.start_stopped()
        sizes = f"--partitions={self.layout.partitions}", f"--replicas={REPLICAS}"
        self.command("init", *sizes).check_returncode()
        self.recover()
        for node in self.nodes:
            node.back_up()

    def words(self, *words: str) -> list[str]:
        return [
            self.binary,
            *words,
            f"--join={','.join(self.join)}",
            f"--cluster-key={self.folder}/cluster.pem",
        ]

    def command(self, *words: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(self.words(*words), stdin=subprocess.DEVNULL)

    def start_stopped(self, nodes: list[Node] | None = None) -> None:
        for node in nodes or self.nodes:
            if node.process and node.process.poll() is not None:
                self.note(
                    f"exit {node.role}", f"{node.folder.name} ended itself with {node.process.returncode}"
                )
                node.process = None
            if not node.process:
                node.start()

    def status(self) -> Json:
        return self.get("status") or {"nodes": [], "indexes": {}}

    def get(self, path: str) -> Json:
        headers = {"Authorization": f"Bearer {(self.folder / 'admin').read_text().strip()}"}
        request = urllib.request.Request(f"{self.rng.choice(self.urls)}/v1/{path}", headers=headers)
        tls = ssl.create_default_context(cafile=self.folder / "cert.pem")
        try:
            with urllib.request.urlopen(request, timeout=5, context=tls) as response:
                return json.load(response)
        except OSError:
            return None

    def recover(self, nodes: list[Node] | None = None) -> None:
        """Waits until these nodes, or all, are ready, since the promises allow one lost disk at a time."""
        wanted = {node.address for node in nodes or self.nodes}

        def is_ready(status: Json) -> bool:
            return wanted <= {entry["address"] for entry in status["nodes"] if entry["state"] == "ready"}

        self.start_stopped(nodes)
        time.sleep(STATUS_SECONDS)
        self.wait_for("recover", is_ready, nodes)

    def wait_for(
        self, what: str, has_happened: Callable[[Json], object], nodes: list[Node] | None = None
    ) -> Json:
        """Returns the first status that passes, and meanwhile keeps these nodes, or all, running."""
        deadline = time.monotonic() + RECOVERY_SECONDS
        while time.monotonic() < deadline:
            if (status := self.get("status")) and has_happened(status):
                return status
            self.start_stopped(nodes)
            time.sleep(0.2)
        raise SystemExit(f"the cluster did not {what}: {self.status()}")

    def record(self, kind: str, start: float, **facts: Json) -> None:
        """Tells the judge of an event that ends now."""
        with (self.folder / EVENTS).open("a") as file:
            print(json.dumps({"kind": kind, "start": start, "end": time.monotonic()} | facts), file=file)

    def note(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        print(f"{time.monotonic():.1f} {time.strftime('%X')} {kind}: {detail}", flush=True)
