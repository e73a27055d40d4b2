"""What the clients cases share: the commands, the Python client from $CHECKOUT, and exit codes."""

import json
import os
import subprocess
import sys
import traceback

import nodes

CONTROL = "--control" in sys.argv


def urls(cluster, gateways=None):
    return ",".join(f"http://{g.http}" for g in (gateways or cluster.gateways))


def spawn(cluster, *arguments, url=None):
    env = dict(os.environ, TIDEMARK_CACHE=cluster.folder + "/cache", TIDEMARK_URL=url or urls(cluster))
    return subprocess.Popen(
        [nodes.BIN, *map(str, arguments)],
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def command(cluster, *arguments, url=None, seconds=170):
    """(exit status, output)"""
    child = spawn(cluster, *arguments, url=url)
    try:
        output = child.communicate(timeout=seconds)[0]
    finally:
        child.kill()
    return child.returncode, output.strip()


def jsonl(cluster, name, rows):
    with open(f"{cluster.folder}/{name}", "w") as file:
        file.writelines(json.dumps(row) + "\n" for row in rows)
    return f"{cluster.folder}/{name}"


def held(cluster, ids, index="keyword", **more):
    """What the index holds now, with all that it has acknowledged."""
    session, found = cluster.write(index, [])["session"], []
    for first in range(0, len(ids), 1000):
        body = {"ids": ids[first : first + 1000], **(more or {"session": session})}
        found += cluster.must("POST", f"/v1/indexes/{index}/read", body)["documents"]
    return found


def main(case):
    """case() says whether the bug showed."""
    try:
        shows = case()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("THE BUG SHOWS" if shows else "the product behaves")
    sys.exit(1 if shows else 0)
