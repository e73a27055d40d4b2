"""What the operator's cases share, on top of nodes.py."""

import os
import subprocess
import sys
import traceback

import nodes

CONTROL = "--control" in sys.argv


def cli(*arguments, program=None, timeout=150, check=True):
    done = subprocess.run(
        [program or nodes.BIN, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout,
        stdin=subprocess.DEVNULL,
    )
    assert not check or done.returncode == 0, (arguments, done.stdout, done.stderr)
    return done


def url(cluster, gateway=0):
    return ("--url", "http://" + cluster.gateways[gateway].http)


def shown(cluster, text="filing", **more):
    """{id: keyword revision} of a search's hits."""
    answer = cluster.must("POST", "/v1/search", {"text": text, "limit": 1000, **more})
    return {hit["id"]: hit["revisions"]["keyword"] for hit in answer["hits"]}


def run(main):
    """Exits 1 if main returns true, 0 if not, and 2 if it fails."""
    try:
        is_bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if is_bug else "ok")
    sys.exit(1 if is_bug else 0)


def files(folder):
    for parent, _, names in os.walk(folder):
        for name in names:
            try:
                with open(f"{parent}/{name}", "rb") as file:
                    yield f"{parent}/{name}"[len(folder) + 1 :], file.read()
            except OSError:
                pass


def traces(node, *needles):
    """The files of a node's data folder that have any of these strings."""
    return [
        name for name, content in files(node.data) if any(needle.encode() in content for needle in needles)
    ]


def states(cluster):
    code, status = cluster.call("GET", "/v1/status")
    return {node["address"]: node["state"] for node in status["nodes"]} if code == 200 else {}


def stop_all(cluster):
    for node in cluster.nodes:
        node.child.terminate()
    for node in cluster.nodes:
        node.child.wait(30)


def start_all(cluster, seconds=60):
    for node in cluster.nodes:
        node.start()
    assert cluster.ready(seconds), "the cluster did not come back"
