"""Nodes that are slow but not dead: they are mostly stopped, as when a host takes their cores."""

import random
import signal
import time

from nodes import Cluster, Node

STARVING_FAULTS = (
    *("starve_leader", "starve_log", "starve_replicas", "starve_gateway"),
    *("stall_leader", "stall_replicas", "stall_gateway", "strand_replicas"),
)
# The mean lengths of a stop and of a run, in seconds. A stalled node misses its peers' timeouts.
RHYTHMS = {"starve": (0.08, 0.02), "stall": (1.2, 0.2), "strand": (1.2, 0.2)}
# Long enough for a leader to see that it is slow, and to hand over.
SECONDS = 16


def starve(cluster: Cluster, fault: str) -> None:
    """`strand` ends by killing the only replicas that have the newest commits."""
    how, whom = fault.split("_")
    slow = victims(cluster, whom)
    cluster.note(fault, " ".join(node.folder.name for node in slow))
    hold_back(slow, how, SECONDS)
    if how == "strand":
        for node in cluster.having("shard"):
            if node not in slow:
                node.kill()
        hold_back(slow, how, SECONDS / 4)


def victims(cluster: Cluster, whom: str) -> list[Node]:
    """`replicas` are all but one of each partition's."""
    status = cluster.wait_for("answer", lambda it: it["indexes"]["keyword"]["leader"])
    if whom == "leader":
        return [node for node in cluster.nodes if node.address == status["indexes"]["keyword"]["leader"]]
    if whom != "replicas":
        return [cluster.rng.choice(cluster.having(whom))]
    partitions = {entry["address"]: entry["partition"] for entry in status["nodes"]}
    shards = cluster.rng.sample(cluster.having("shard"), len(cluster.having("shard")))
    spared = {partitions.get(node.address): node for node in shards}.values()
    return [node for node in shards if node not in spared]


def hold_back(nodes: list[Node], how: str, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for number, mean in zip((signal.SIGSTOP, signal.SIGCONT), RHYTHMS[how], strict=True):
            for node in nodes:
                node.signal(number)
            time.sleep(random.uniform(0, 2 * mean))
