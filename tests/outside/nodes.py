"""A cluster of local processes, with keys and TLS, whose network and clocks can be made to go wrong."""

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
from dataclasses import dataclass
from pathlib import Path

from corpus import Json
from network import Network

PARTITIONS, REPLICAS, GATEWAYS = 2, 3, 2
RECOVERY_SECONDS = 120
# Long enough that the status no longer shows what a node was before its fault.
STATUS_SECONDS = 4
KEYS = {"admin": "admin", "ann": "search", "bob": "search"}


def free_addresses(host: str, count: int) -> list[str]:
    listeners = [socket.create_server((host, 0)) for _ in range(count)]
    addresses = [f"{host}:{listener.getsockname()[1]}" for listener in listeners]
    for listener in listeners:
        listener.close()
    return addresses


@dataclass(frozen=True)
class Layout:
    logs: int = 3
    shards: int = PARTITIONS * REPLICAS
    # Not 127.0.0.1, where an outgoing connection may take the port of a node that is down.
    host: str = "127.0.0.2"
    faketime: str | None = None


@dataclass
class Node:
    role: str
    address: str
    folder: Path
    command: list[str]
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
        with self.folder.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, env=environment)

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
    def __init__(self, binary: str, folder: Path, layout: Layout, seed: int) -> None:
        self.binary, self.folder, self.rng = binary, folder, random.Random(seed)
        self.nodes: list[Node] = []
        self.urls: list[str] = []
        self.counts: Counter[str] = Counter()
        self.make_keys(layout.host)
        roles = ["log"] * layout.logs + ["shard"] * layout.shards + ["gateway"] * GATEWAYS
        spare = free_addresses(layout.host, 2 * len(roles) + GATEWAYS)
        routes = {spare.pop(): spare.pop() for _ in roles}
        self.join = ",".join(list(routes)[: layout.logs])
        for number, (role, address) in enumerate(zip(roles, routes, strict=True)):
            data = folder / f"{role}-{number}"
            options = {"role": role, "data": data, "listen": routes[address], "advertise": address}
            options |= {"join": self.join, "cluster-key": folder / "cluster.pem", "zone": "abc"[number % 3]}
            if role == "gateway":
                options |= {"http": spare.pop(), "api-keys": folder / "keys.json"}
                options |= {"tls-cert": folder / "cert.pem", "tls-key": folder / "key.pem"}
                self.urls.append(f"https://{options['http']}")
            command = [binary, "node", *(f"--{name}={value}" for name, value in options.items())]
            self.nodes.append(Node(role, address, data, command, layout.faketime))
            self.nodes[-1].set_clock(0)
        self.network = Network(routes, lambda: {n.address: p.pid for n in self.nodes if (p := n.process)})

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
        names = f"-subj /CN=outside -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host}"
        run("openssl", f"req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem {names}")

    def client_options(self) -> list[str]:
        return [
            f"--url={','.join(self.urls)}",
            f"--key-file={self.folder}/admin",
            *("--analyst-key-files", f"{self.folder}/ann", f"{self.folder}/bob"),
            f"--ca={self.folder}/cert.pem",
        ]

    def start(self) -> None:
        self.start_stopped()
        sizes = ["--partitions", str(PARTITIONS), "--replicas", str(REPLICAS)]
        subprocess.run(
            [self.binary, "init", "--join", self.join, *sizes, f"--cluster-key={self.folder}/cluster.pem"],
            check=True,
        )
        self.recover()
        for node in self.nodes:
            node.back_up()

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
        deadline = time.monotonic() + RECOVERY_SECONDS
        self.start_stopped(nodes)
        time.sleep(STATUS_SECONDS)
        while time.monotonic() < deadline:
            ready = {entry["address"] for entry in self.status()["nodes"] if entry["state"] == "ready"}
            if ready >= {node.address for node in nodes or self.nodes}:
                return
            self.start_stopped(nodes)
            time.sleep(0.5)
        raise SystemExit(f"the cluster did not recover: {self.status()}")

    def note(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        print(f"{time.monotonic():.1f} {time.strftime('%X')} {kind}: {detail}", flush=True)
