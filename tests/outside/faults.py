"""Runs drive.py against local nodes while they are killed, paused, cut off and lose disks, then judges it."""

import argparse
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import fields, replace
from pathlib import Path

from corpus import INDEXES
from history import HISTORY
from judge import judge
from nodes import PORTS, STATUS_SECONDS, Cluster, Layout, Node
from splits import SPLIT_FAULTS, split
from starving import STARVING_FAULTS, starve
from traces import scan
from upgrades import UPGRADE_FAULTS, upgrade
from zones import ZONE_FAULTS, lose_zone

# Enough that a search soon reads one, and few enough that most reads before it are sound.
ROTTEN_BITS = 40
DISK_FAULTS = ("empty", "old", "flip", "flip_live", "truncate")
PROCESS_FAULTS = ("kill", "pause", "kill_leader", "pause_leader", "kill_many", "pause_many", "kill_all")
NETWORK_FAULTS = ("cut", "cut_leader", "cut_many", "deaf", "deaf_leader", "mute_leader", "slow", "slow_many")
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
    "clone",
    "swap",
    "renew_logs",
    "rekey",
)


class Ordeal(Cluster):
    # The last erasure that was seen finished, or 0, and the one after which the files were last searched.
    erased, searched = 0, -1

    def victims(self, fault: str) -> list[Node]:
        if fault.endswith("_all"):
            return self.nodes
        if fault.endswith("_many"):
            return self.rng.sample(self.nodes, self.rng.randint(3, 6))
        if fault.endswith("_leader"):
            leaders = {index["leader"] for index in self.status()["indexes"].values()}
            return [node for node in self.nodes if node.address in leaders][:1]
        if fault in DISK_FAULTS or fault.startswith("betray"):
            # Gateways keep no data. A fault that comes twice strikes both other roles.
            role = min(self.rng.sample(("log", "shard"), 2), key=lambda role: self.counts[f"{fault} {role}"])
            return [self.rng.choice(self.having(role))]
        role = "shard" if fault == "rot" else self.rng.choice(("log", "shard") * 3 + ("gateway",))
        return [self.rng.choice(self.having(role))]

    def partitions(self) -> dict[str, int | None]:
        return {entry["address"]: entry["partition"] for entry in self.status()["nodes"]}

    def inflict(self, fault: str) -> None:
        if fault in ZONE_FAULTS + SPLIT_FAULTS:
            (lose_zone if fault in ZONE_FAULTS else split)(self, fault)
            self.recover()
            return
        if fault in STARVING_FAULTS:
            starve(self, fault)
            self.recover()
            return
        if fault in UPGRADE_FAULTS:
            upgrade(self, fault)
            return
        if fault in ("clone", "swap", "renew_logs", "rekey"):
            self.note(fault, "")
            getattr(self, fault)()
            self.recover()
            return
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
        partitions = self.partitions()
        peers = [other for other in self.having(node.role) if other is not node]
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

    def clone(self) -> None:
        """A copy of a node's machine starts with the others, and advertises the original's address."""
        peers = self.having(self.rng.choice(("log", "log", "shard")))
        original = self.rng.choice(peers)
        for node in self.rng.choice((peers, [original])):
            node.kill()
        folder = self.folder / "clone"
        shutil.copytree(original.folder, folder)
        clone = replace(original, folder=folder, options=original.options | {"listen": self.addresses[-1]})
        clone.options.pop("health", None)
        clone.set_clock(0)
        try:
            clone.start()
            time.sleep(self.rng.choice((0, 0, 3)))
            self.start_stopped()
            time.sleep(10)
        finally:
            clone.kill()
            shutil.rmtree(folder)

    def swap(self) -> None:
        """Two shards of different partitions get each other's disks, and perhaps their own back."""
        partitions, one = self.partitions(), self.rng.choice(self.having("shard"))
        others = [
            n for n in self.having("shard") if partitions.get(n.address, -1) != partitions.get(one.address)
        ]
        two = self.rng.choice([node for node in others if node is not one])
        for _ in range(self.rng.choice((1, 2))):
            one.kill()
            two.kill()
            aside = one.folder.rename(self.folder / "aside")
            two.folder.rename(one.folder)
            aside.rename(two.folder)
            self.start_stopped()
            time.sleep(STATUS_SECONDS)

    def renew_logs(self) -> None:
        """Each log node gets an empty disk in turn, while other partitions' batches are only in the log.

        One shard stays up, since an emptied node does not join while all are down.
        """
        for node in self.having("shard")[1:]:
            node.kill()
        time.sleep(2)
        for node in self.having("log"):
            node.kill()
            self.damage(node, "empty")
            time.sleep(self.rng.choice((0, 7)))
            self.recover(self.having("log"))

    def rekey(self) -> None:
        """Replaces the cluster key in its three steps. One node misses the second."""
        path, draft, absent = (
            self.folder / "cluster.pem",
            self.folder / "new.pem",
            self.rng.choice(self.nodes),
        )
        subprocess.run([self.binary, "key", "cluster", draft], check=True, capture_output=True)
        old, new = path.read_bytes(), draft.read_bytes()
        for keys in (old + new, new + old, new):
            draft.write_bytes(keys)
            draft.chmod(0o600)
            draft.rename(path)
            time.sleep(STATUS_SECONDS)
            absent.kill()

    def search_files(self, again: bool) -> None:
        """Once before the first erasure ends, once after each, and again if asked. All nodes are ready."""
        if not (erasure := self.get("erasures/latest")):
            return
        self.erased = erasure["number"] if erasure["phase"] == "finished" else self.erased
        if self.erased != self.searched or (again and self.erased):
            self.searched = self.erased
            self.note("search of files", f"after erasure {self.erased}")
            count = self.counts["search of files"]
            with ProcessPoolExecutor(
                len(self.nodes), mp_context=multiprocessing.get_context("spawn")
            ) as pool:
                scans = pool.map(scan, [node.folder for node in self.nodes], itertools.repeat(self.erased))
                for node, found in zip(self.nodes, scans, strict=True):
                    node.folder.with_suffix(f".{count}.scan").write_text(found)

    def rot(self, node: Node) -> None:
        """Damages an index's largest segment, and leaves the shard running to find out."""
        node.signal(signal.SIGSTOP)
        time.sleep(0.2)
        segments = (node.folder / "store" / self.rng.choice(INDEXES)).glob("*.segment")
        if path := max(segments, key=lambda path: path.stat().st_size, default=None):
            for _ in range(ROTTEN_BITS):
                self.flip(path, self.rng.randrange(path.stat().st_size))
        else:
            self.note("nothing to rot", node.folder.name)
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
            node.lose_disk(fault)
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


def torment(cluster: Ordeal, options: argparse.Namespace) -> None:
    end = time.monotonic() + options.seconds
    faults = cluster.rng.sample(options.faults, len(options.faults))
    faults = options.faults[::-1] if options.in_order else faults
    # A cluster can be upgraded only once.
    repeatable = [fault for fault in options.faults if fault not in UPGRADE_FAULTS]
    while faults if options.once or options.in_order else time.monotonic() < end:
        faults = faults or cluster.rng.sample(repeatable, len(repeatable))
        if not faults:
            time.sleep(STATUS_SECONDS)
            continue
        if options.faketime and cluster.rng.random() < 0.5:
            is_late = end - time.monotonic() < options.seconds / 5
            cluster.skew_clocks((*CLOCK_LEADS, 60, -60) if is_late else CLOCK_LEADS)
        cluster.inflict(fault := faults.pop())
        cluster.search_files(again=fault.endswith("old"))
    cluster.inflict("kill_all")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to drive.py.", allow_abbrev=False
    )
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("folder", type=Path, help="a new folder for data, logs and history.jsonl.gz")
    parser.add_argument("--host", default=Layout.host, help="a loopback address")
    parser.add_argument("--logs", type=int, choices=(3, 5), default=Layout.logs)
    parser.add_argument("--spare-logs", type=int, default=0, help="log nodes that begin without a vote")
    parser.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, to make clocks wrong")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    kinds = FAULTS + STARVING_FAULTS + ZONE_FAULTS + SPLIT_FAULTS + UPGRADE_FAULTS
    parser.add_argument("--faults", nargs="+", choices=kinds, default=FAULTS)
    parser.add_argument("--next-binary", type=os.path.abspath, help="the program that an upgrade goes to")
    parser.add_argument("--partitions", type=int, default=Layout.partitions)
    parser.add_argument("--shards", type=int, help="3 a partition by default; over 6 makes relay trees")
    parser.add_argument("--gateways", type=int, default=Layout.gateways)
    parser.add_argument("--first-port", type=int, help=f"of {PORTS} to use; any free ones by default")
    parser.add_argument("--in-order", action="store_true", help="as --once, in the order of --faults")
    parser.add_argument("--once", action="store_true", help="each fault once, however long that takes")
    options, rest = parser.parse_known_args()
    options.folder.mkdir(parents=True)
    layout = Layout(**{field.name: getattr(options, field.name) for field in fields(Layout)})
    cluster = Ordeal(os.path.abspath(options.binary), options.folder, layout, options.seed)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    history, driver = options.folder / HISTORY, None
    try:
        cluster.start()
        program = [sys.executable, Path(__file__).with_name("drive.py"), history, "--seconds=inf"]
        rest += ["--wrong-clocks"] if options.faketime else []
        rest += ["--canaries"] if any("zone" in fault for fault in options.faults) else []
        driver = subprocess.Popen([*program, *cluster.client_options(), *rest], stdout=subprocess.PIPE)
        assert driver.stdout
        driver.stdout.readline()
        torment(cluster, options)
        driver.terminate()
        driver.wait()
        cluster.search_files(again=True)
    finally:
        if driver:
            driver.kill()
        for node in cluster.nodes:
            node.kill()
        print(json.dumps(cluster.counts, sort_keys=True))
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    # In a debug build a panic ends one task, and can pass for a retry.
    panicked = [log.name for log in options.folder.glob("*.log") if b" panicked at " in log.read_bytes()]
    is_kept = judge(history, sorted(options.folder.glob("*.scan")))
    raise SystemExit(f"a node panicked; see {panicked}" if panicked else not is_kept or driver.returncode)


if __name__ == "__main__":
    main()
