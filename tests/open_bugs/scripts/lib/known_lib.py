"""What the cases of the known bugs share, on top of nodes.py."""

import os
import subprocess
import sys
import time
import traceback

import nodes

CONTROL = "--control" in sys.argv


def cli(cluster, *arguments, check=True, timeout=120):
    env = dict(
        os.environ,
        TIDEMARK_URL="http://" + cluster.gateways[0].http,
        TIDEMARK_CACHE=cluster.folder + "/cache",
    )
    done = subprocess.run(
        [nodes.BIN, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout,
        env=env,
        stdin=subprocess.DEVNULL,
    )
    assert not check or done.returncode == 0, (arguments, done.stdout, done.stderr)
    return done


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def found(cluster, text, **more):
    """The hits' ids in order, or None if the search is refused."""
    code, answer = cluster.search(text=text, **more)
    return [hit["id"] for hit in answer["hits"]] if code == 200 else None


def judge(what, is_right, got):
    print("ok   " if is_right else "WRONG", what, "->", got, flush=True)
    return int(not is_right)


def run(main):
    """Exits 1 if main returns true, 0 if not, and 2 if it fails."""
    try:
        is_bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if is_bug else "ok")
    sys.exit(1 if is_bug else 0)


def recover_without(cluster, write, is_lost=True):
    """One rack, with a voter and the shards, loses power. `write` is saved by the other two voters, which are then lost for good.

    With is_lost false, `write` comes before all that."""
    survivor = cluster.logs[2]
    is_lost or write()
    time.sleep(7)
    for node in [*cluster.shards, survivor]:
        node.kill()
    time.sleep(3)
    is_lost and write()
    for node in cluster.nodes:
        node.kill()
    for node in [survivor, *cluster.shards, *cluster.gateways]:
        node.start()
    time.sleep(3)
    done = cli(
        cluster,
        "admin",
        "force-recovery",
        "--accept-data-loss",
        "--join",
        survivor.address,
        "--timeout",
        "40s",
    )
    print(done.stdout + done.stderr)
    cluster.join = survivor.address
