"""An upgrade by the runbook: half way, back, all the way, and then `finish` while a leader is killed."""

import json
import math
import signal
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack

import crowding
from corpus import Json
from misses import Misses
from nodes import RECOVERY_SECONDS, Cluster, Node

UPGRADE_FAULTS = ("upgrade", "upgrade_calm")
# Lets the analysts place holds and take receipts that the upgrade must then carry.
LEAD_SECONDS = 12
EXIT_SECONDS = 30


def upgrade(cluster: Cluster, fault: str) -> None:
    """Only `upgrade` has faults, and none of them before `finish`."""
    if not cluster.layout.next_binary:
        raise SystemExit("an upgrade needs --next-binary")
    with ExitStack() as followers:
        follow_runbook(cluster, fault, cluster.layout.next_binary, followers)
    subprocess.run([cluster.binary, "backup", "verify", cluster.folder / "backup"], check=True)


def follow(cluster: Cluster, followers: ExitStack, binary: str, *words: str) -> subprocess.Popen[str]:
    """Starts a backup's follower in place of any other, and returns once it follows."""
    followers.close()
    command = [binary, *cluster.words("backup", *words, str(cluster.folder / "backup"))[1:]]
    follower = followers.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    followers.callback(follower.terminate)
    if not any("Following" in line for line in follower.stdout or ()):
        raise SystemExit("the backup's follower did not start")
    return follower


def follow_runbook(cluster: Cluster, fault: str, new: str, followers: ExitStack) -> None:
    old = cluster.binary
    level = cluster.wait_for("answer", lambda _: True)["level"]
    returning = [cluster.rng.choice(cluster.having(role)) for role in ("log", "shard") if fault == "upgrade"]
    for node in returning:
        node.back_up()
    start, crowded, misses = time.monotonic(), crowding.watch(), Misses(cluster)
    time.sleep(LEAD_SECONDS)
    order = [node for role in ("log", "shard", "gateway") for node in cluster.having(role)]
    half = cluster.rng.sample(order, len(order) // 2)
    roll(cluster, misses, half, new)
    versions = {entry["version"] for entry in cluster.wait_for("answer", has_versions)["nodes"]}
    cluster.binary = new
    is_refused = cluster.command("admin", "upgrade", "finish").returncode != 0
    follow(cluster, followers, old, "create", "--follow")
    roll(cluster, misses, half, old)
    roll(cluster, misses, order, new, stays_down=True)
    # The backup's follower is still old.
    is_refused &= cluster.command("admin", "upgrade", "finish").returncode != 0
    follower = follow(cluster, followers, new, "follow")
    facts = {
        "versions": len(versions),
        "is_refused": is_refused,
        "levels": [level, cluster.wait_for("answer", lambda _: True)["level"]],
    }

    cluster.note(fault, "finish")
    raised, calm_until = time.monotonic(), None
    with subprocess.Popen(cluster.words("admin", "upgrade", "finish"), stdin=subprocess.DEVNULL) as finish:
        if fault == "upgrade":
            calm_until = kill_leader(cluster, level + 1)
        if finish.wait():
            raise SystemExit("`upgrade finish` failed")
    # From now on only the new level's answers will do, although the leader may not be back.
    facts["end"] = time.monotonic()
    cluster.recover()
    cluster.record("upgrade", raised, level=cluster.wait_for("answer", has_versions)["level"], **facts)
    calm_until = calm_until or time.monotonic()
    misses.make_up(cluster.urls, answered_since=calm_until)
    excuses = {"crowded": list(crowded), "answered_again": misses.answered_again}
    cluster.record("calm", start, until=calm_until, stops=cluster.stops, **excuses)
    for node in returning:
        return_from_before(cluster, node, old)
    if follower.poll() is not None:
        raise SystemExit("the backup's follower has ended")


def has_versions(status: Json) -> bool:
    return all(entry["version"] for entry in status["nodes"])


def roll(cluster: Cluster, misses: Misses, nodes: list[Node], binary: str, stays_down: bool = False) -> None:
    """With `stays_down`, each node is started only once the other gateways have answered without it."""
    for node in nodes:
        cluster.note("restart", f"{node.folder.name} with {binary}")
        stop = {"url": node.url, "start": time.monotonic(), "end": math.inf}
        cluster.stops += [stop] if node.url else []
        assert node.process
        node.signal(signal.SIGTERM)
        if node.process.wait(EXIT_SECONDS):
            raise SystemExit(f"{node.folder.name} did not stop cleanly")
        if stays_down:
            misses.make_up([url for url in cluster.urls if url != node.url], answered_since=time.monotonic())
        node.binary = binary
        node.start()
        until_safe_to_stop(node)
        stop["end"] = time.monotonic()
        misses.make_up(cluster.urls)


def until_safe_to_stop(node: Node) -> None:
    deadline, reason = time.monotonic() + RECOVERY_SECONDS, ""
    while time.monotonic() < deadline:
        try:
            with urllib.request.urlopen(f"http://{node.options['health']}/safe-to-stop", timeout=5):
                return
        except urllib.error.HTTPError as refusal:
            reason = json.load(refusal)["waiting_for"]
        except OSError as error:
            reason = repr(error)
        time.sleep(0.1)
    raise SystemExit(f"after {node.folder.name} it never was safe to stop the next: {reason}")


def kill_leader(cluster: Cluster, level: int) -> float:
    """Kills the keyword index's leader once the level is raised, and returns when that was."""
    status = cluster.wait_for("raise its level", lambda it: it["level"] == level)
    leader = next(node for node in cluster.nodes if node.address == status["indexes"]["keyword"]["leader"])
    cluster.note("kill leader during finish", leader.folder.name)
    killed = time.monotonic()
    leader.kill()
    time.sleep(3)
    leader.start()
    return killed


def return_from_before(cluster: Cluster, node: Node, old: str) -> None:
    """A machine returns from before the upgrade. Its program must exit, and the new one use its disk."""
    cluster.note("old disk and program", node.folder.name)
    node.kill()
    node.lose_disk("old")
    node.binary = old
    node.start()
    assert node.process
    code = node.process.wait(EXIT_SECONDS)
    if not code or "this program is too old" not in node.folder.with_suffix(".log").read_text():
        raise SystemExit(f"the old program of {node.folder.name} ended with {code}, and did not say why")
    node.binary, node.process = cluster.binary, None
    cluster.recover()
