"""The loss of a whole zone: for a while, with its disks, or for good."""

import itertools
import signal
import time

from corpus import Json
from nodes import Cluster, Node

ZONE_FAULTS = ("zone_kill", "zone_pause", "zone_cut", "zone_empty", "zone_old", "zone_replace")
# One is short of the 30 s after which other nodes take over, and the other is past them.
OUTAGE_SECONDS = (15, 40)


def spread(cluster: Cluster) -> Json:
    """Waits for what the promise on zones needs, and returns the status."""
    return cluster.wait_for("spread over its zones", lambda status: not status["zone_shortfalls"])


def lose_zone(cluster: Cluster, fault: str) -> None:
    status = spread(cluster)
    leaders = [index["leader"] for index in status["indexes"].values()]
    leading = [node for node in cluster.nodes if node.address in leaders]
    zone = cluster.rng.choice(leading if leading and cluster.rng.random() < 0.7 else cluster.nodes).zone
    lost = [node for node in cluster.nodes if node.zone == zone]
    others = [node for node in cluster.nodes if node.zone != zone]
    cluster.note(fault, " ".join(node.folder.name for node in lost))
    outward = set(itertools.product((n.address for n in lost), (n.address for n in others)))
    links = outward | {(other, own) for own, other in outward}
    seconds = cluster.rng.choice(OUTAGE_SECONDS)
    start = time.monotonic()
    if fault == "zone_cut":
        cluster.network.disturb(links, set(), seconds)
    elif fault == "zone_pause":
        for node in lost:
            node.signal(signal.SIGSTOP)
        time.sleep(seconds)
    else:
        # It runs on alone for a moment. Whatever it acknowledges meanwhile is in no other zone.
        cluster.network.sever(links, cluster.rng.choice((0.2, 1)), lambda: kill(lost))
        time.sleep(seconds)
    cluster.record("zone", start, fault=fault, urls=[node.url for node in others if node.url])
    for node in lost:
        node.signal(signal.SIGCONT)
        if fault in ("zone_empty", "zone_old"):
            node.lose_disk(fault.removeprefix("zone_"))
    if fault == "zone_replace":
        replace(cluster, lost)


def kill(nodes: list[Node]) -> None:
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()


def replace(cluster: Cluster, lost: list[Node]) -> None:
    """Follows the runbook. A new gateway takes the old one's HTTP address, as behind a load balancer."""
    cluster.nodes = [node for node in cluster.nodes if node not in lost]
    heirs = {node.address: cluster.add(node.role, f"{node.zone}2", node.url).address for node in lost}
    cluster.recover()

    def has_handed_over(status: Json) -> bool:
        return not any(entry["voter"] for entry in status["nodes"] if entry["address"] in heirs)

    cluster.wait_for("hand over the lost zone's votes", has_handed_over)
    for node in lost:
        if node.role != "gateway":
            cluster.command("admin", "forget", node.address).check_returncode()
    spread(cluster)
    cluster.join = [heirs.get(address, address) for address in cluster.join]
    for node in cluster.nodes:
        node.options["join"] = ",".join(cluster.join)
