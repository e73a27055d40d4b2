"""A live split, with faults in each of its phases."""

import signal
import time

from corpus import Json
from nodes import REPLICAS, Cluster
from zones import kill, lose_zone

SPLIT_FAULTS = ("split", "split_without_zone", "split_cancel")
FACTOR = 2
BLOWS = ("kill new", "kill old", "kill leader", "kill gateway", "kill all", "pause new", "pause old")
BLOWS_WHILE_RETIRING = 4
# Lets the analysts place holds and take receipts that the split must then carry.
LEAD_SECONDS = 25


def split(cluster: Cluster, fault: str) -> None:
    before = cluster.wait_for("answer", lambda _: True)
    wanted = FACTOR * before["partitions"]
    parents = {entry["address"] for entry in before["nodes"] if entry["partition"] is not None}
    zones = sorted({node.zone for node in cluster.nodes})
    # The least that the runbook asks for: two free shards for each new partition.
    while (count := len(cluster.having("shard"))) < REPLICAS * before["partitions"] + 2 * wanted:
        cluster.add("shard", zones[count % len(zones)]).options["spare"] = None
    cluster.recover()
    time.sleep(LEAD_SECONDS)
    # A later fault can then bring back a disk from before the split.
    for node in cluster.nodes:
        node.back_up()
    cluster.recover()
    start = time.monotonic()
    cluster.note(fault, f"into {wanted}")
    # A small cluster fills in a second or two. One new replica that is paused keeps it from switching.
    straggler = cluster.having("shard")[-1]
    if fault == "split":
        straggler.signal(signal.SIGSTOP)
    cluster.command("admin", "split", f"--by={FACTOR}").check_returncode()
    if fault == "split_cancel":
        time.sleep(cluster.rng.uniform(0, 1))
        if cluster.command("admin", "split", "--cancel").returncode == 0:
            cluster.recover()
            cluster.wait_for("cancel", lambda s: not s["split"] and s["partitions"] == before["partitions"])
            return
    cluster.wait_for("begin its split", lambda status: status["split"] or status["partitions"] == wanted)
    if fault == "split_without_zone":
        lose_zone(cluster, "zone_empty")
        cluster.recover()
    else:
        for blow in ("empty new", *cluster.rng.sample(BLOWS, len(BLOWS))):
            straggler.signal(signal.SIGSTOP)
            time.sleep(0 if blow == "empty new" else 2)
            strike(cluster, "filling", blow, parents)
        straggler.signal(signal.SIGCONT)
        if not any(kind.startswith("kill") and kind.endswith("filling") for kind in cluster.counts):
            raise SystemExit("the split switched before any node was killed, so this run shows too little")
    cluster.wait_for("switch", lambda status: phase(status) != "filling")
    for blow in cluster.rng.sample(BLOWS, BLOWS_WHILE_RETIRING):
        strike(cluster, "retiring", blow, parents)
    after = cluster.wait_for("end its split", lambda status: not status["split"])
    cluster.record("split", start, wanted=wanted, partitions=after["partitions"])


def phase(status: Json) -> str | None:
    return status["split"]["phase"] if status["split"] else None


def strike(cluster: Cluster, during: str, blow: str, parents: set[str]) -> None:
    """Does not wait for the victims to be ready again, so the next blow finds them still catching up."""
    status = cluster.wait_for("answer", lambda _: True)
    if phase(status) != during:
        return
    serving = {entry["address"] for entry in status["nodes"] if entry["partition"] is not None}
    idle = {entry["address"] for entry in status["split"]["shards"]}
    action, whom = blow.split()
    addresses = {
        "new": (serving | idle) - parents,
        "old": parents,
        "leader": {index["leader"] for index in status["indexes"].values()},
        "gateway": {node.address for node in cluster.having("gateway")},
        "all": {node.address for node in cluster.nodes},
    }[whom]
    victims = [node for node in cluster.nodes if node.address in addresses]
    victims = victims if whom == "all" else cluster.rng.sample(victims, min(1, len(victims)))
    if not victims:
        return
    cluster.note(f"{blow} while {during}", " ".join(node.folder.name for node in victims))
    if action == "pause":
        victims[0].signal(signal.SIGSTOP)
    else:
        kill(victims)
    if action == "empty":
        victims[0].lose_disk("empty")
    time.sleep(cluster.rng.choice((0.5, 1, 3)))
    victims[0].signal(signal.SIGCONT)
    cluster.start_stopped()
