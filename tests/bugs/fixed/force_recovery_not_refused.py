"""`force-recovery` names a former voter while the present three work. It starts a second history, which loses writes.
--control: it names a present voter."""

import signal
import threading
import time

from commands import cli, tm, until
from known_lib import CONTROL, judge, run
from nodes import Cluster

BATCHES = 200
# A draining log node that went down with batches stays on the map for 30 s, in case it is only restarting.
PATIENCE = 60


def seed_with_three(cluster):
    """The other two log nodes start as spares."""
    cluster.join = ",".join(node.address for node in cluster.logs[:3])


def status(cluster):
    return cluster.must("GET", "/v1/status")


def members(cluster):
    return {node["address"]: node for node in status(cluster)["nodes"]}


def replace_voter(cluster, voter):
    def is_replaced():
        voters = [address for address, member in members(cluster).items() if member["voter"]]
        return len(voters) == 3 and voter.address not in voters

    tm("admin", "drain", voter.address, "--join", cluster.join, "--timeout", f"{PATIENCE}s")
    assert until(is_replaced, PATIENCE), "the voter was not replaced"


def make_a_former_voter(cluster):
    """Returns a spare that last knew of the first three voters. Only one of those still votes, and it has just restarted."""
    staying, retired, former = cluster.logs[:3]
    former.kill()
    replace_voter(cluster, former)
    replace_voter(cluster, retired)
    retired.kill()
    assert until(lambda: former.address not in members(cluster), PATIENCE), (
        "the drained node stayed on the map"
    )

    staying.signal(signal.SIGTERM)
    staying.child.wait()
    time.sleep(2)
    staying.start()
    former.start()

    def is_healthy():
        ready = {address for address, member in members(cluster).items() if member["state"] == "ready"}
        return all(node.address in ready for node in cluster.nodes if node is not retired)

    assert until(is_healthy, PATIENCE), "the nodes did not return"
    cluster.must("GET", "/readyz")
    return former


def wrong_after_a_change_of_leader(cluster):
    """Each batch seals one filing and completes another. Returns the ids that a search then gets wrong."""
    cluster.load([dict(id=f"sealed-{n}", text="secret") for n in range(BATCHES)])
    cluster.load([dict(id=f"filed-{n}") for n in range(BATCHES)], ("dense", "token"))
    address = until(lambda: status(cluster)["indexes"]["keyword"]["leader"], PATIENCE)
    leader = next(node for node in cluster.logs if node.address == address)

    def pause():
        time.sleep(0.5)
        leader.signal(signal.SIGSTOP)
        time.sleep(2)
        leader.signal(signal.SIGCONT)

    pausing = threading.Thread(target=pause)
    pausing.start()
    saved = []
    for n in range(BATCHES):
        seal = {"op": "delete", "id": f"sealed-{n}", "revision": 1}
        ops = [seal, cluster.put("keyword", f"filed-{n}", text="secret")]
        if cluster.call("POST", "/v1/indexes/keyword/write", {"ops": ops})[0] == 200:
            saved.append(n)
        time.sleep(0.03)
    pausing.join()
    assert saved, "no batch was acknowledged"

    session = cluster.write("keyword", [])["session"]
    answer = cluster.must("POST", "/v1/search", {"text": "secret", "limit": 1000, "session": session})
    hits = {hit["id"] for hit in answer["hits"]}
    return ({f"sealed-{n}" for n in saved} & hits) | ({f"filed-{n}" for n in saved} - hits)


def main():
    cluster = Cluster(logs=5, replicas=2, prepare=seed_with_three)
    cluster.load([dict(id="first")])
    former = make_a_former_voter(cluster)
    named = cluster.logs[0] if CONTROL else former
    code, said = cli(
        "admin", "force-recovery", "--accept-data-loss", "--join", named.address, "--timeout", "20s"
    )
    if judge("the recovery is refused", code != 0 and "looking for its batches" not in said, said):
        return True
    wrong = wrong_after_a_change_of_leader(cluster)
    return judge("every acknowledged seal and put holds", not wrong, len(wrong))


run(main)
