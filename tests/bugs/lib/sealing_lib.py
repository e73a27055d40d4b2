"""What the scripts on seals share."""

import os
import subprocess
import sys
import time
import traceback

from nodes import BIN, INDEXES

CONTROL = "--control" in sys.argv


def command(cluster, *words, gateway=0, key=None, timeout=220):
    """Runs a command against the cluster, and returns its exit status and output."""
    env = dict(os.environ, **({"TIDEMARK_KEY": key} if key else {}))
    done = subprocess.run(
        [BIN, *words, "--url", "http://" + cluster.gateways[gateway].http],
        env=env,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    output = (done.stdout + done.stderr).strip()
    print("$ tidemark", *words, "-> exit", done.returncode, flush=True)
    return done.returncode, output


def must_run(cluster, *words, **more):
    status, output = command(cluster, *words, **more)
    assert status == 0, output
    return output


def stamped(cluster, index, ops, **more):
    """Writes as the documents advise: with a stamp, and waiting until the batch is searchable."""
    return cluster.write(index, ops, stamp=cluster.write(index, [])["commit"], wait="searchable", **more)


def file_everywhere(cluster, **document):
    for index in INDEXES:
        stamped(cluster, index, [cluster.put(index, **document)])


def files_with(cluster, needle):
    """The files in the nodes' data folders that have these bytes. The nodes' logs lie outside those folders."""
    found = []
    for node in cluster.nodes:
        for folder, _, names in os.walk(node.data):
            for name in names:
                path = os.path.join(folder, name)
                try:
                    with open(path, "rb") as file:
                        if needle in file.read():
                            found.append(os.path.relpath(path, cluster.folder))
                except OSError:
                    pass
    return sorted(found)


def wait_for(test, seconds, pause=0.3):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if test():
            return True
        time.sleep(pause)
    return False


def wait_until_expired(cluster, keyword_commit, seconds=100):
    def oldest():
        return cluster.must("GET", "/v1/status")["indexes"]["keyword"]["oldest_commit"]

    assert wait_for(lambda: oldest() > keyword_commit + 4, seconds), "the commit did not expire"


def run(main):
    """main returns true if the bug shows."""
    try:
        shows = main()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("THE BUG SHOWS" if shows else "The product behaves.")
    sys.exit(1 if shows else 0)
