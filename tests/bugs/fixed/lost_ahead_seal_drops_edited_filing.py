"""Two of three log nodes are an hour ahead. A seal by filter is lost with them, a recovery is forced, and its texts are sent. A later public filing is backed up and then edited.
restore --seals-from leaves it out. --control: right clocks. --no-repeat: the texts are not sent. --through: a --through seal in place of the lifted rule."""

import glob
import json
import os
import re
import subprocess
import sys
import time
import traceback

from nodes import BIN, Cluster


def has(flag):
    return flag in sys.argv


def run(*a):
    done = subprocess.run([BIN, *a], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    assert done.returncode == 0, (a, done.stderr)
    return done.stdout


def url(c):
    return ("--url", "http://" + c.gateways[0].http)


def shown(c):
    return sorted(h["id"] for h in c.must("POST", "/v1/search", {"text": "filing"})["hits"])


def prepare(c):
    for node in c.logs[:2]:

        def skewed(start=node.start):
            saved = dict(os.environ)
            os.environ.update(
                LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                FAKETIME="+0" if has("--control") else "+3600",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                NO_FAKE_STAT="1",
            )
            start()
            os.environ.clear()
            os.environ.update(saved)

        node.start = skewed


def main():
    c = Cluster(logs=3, prepare=prepare)
    docs = [
        dict(id="secret", fields={"docket": "d"}),
        dict(id="other", fields={"docket": "e"}),
        dict(id="public", fields={"docket": "d"}),
    ]
    c.load(docs[:2])
    time.sleep(1)
    c.logs[2].kill()
    time.sleep(8)
    c.write("keyword", [])
    if has("--through"):
        run("seal", "--where", "docket=d", "--through", "1", "--yes", *url(c))
    else:
        run(
            "seals",
            "lift",
            json.loads(run("seal", "--where", "docket=d", "--forever", "--yes", "--json", *url(c)))["rule"][
                "id"
            ],
            *url(c),
        )
    time.sleep(0.5)
    c.logs[0].kill()
    c.logs[1].kill()
    c.logs[2].start()
    time.sleep(4)
    run("admin", "force-recovery", "--accept-data-loss", "--join", c.logs[2].address)
    c.write("keyword", [])
    log = open(c.gateways[0].log).read()
    for id, revision in set(re.findall(r'"(\w+)"@(\d+)', log)):
        run("seal", id, "--through", revision, *url(c))
    c.load(docs[1:2])
    run("staleness", "accept-loss", *url(c))
    texts = re.findall(r" part 1/1 (\S+)", log)
    print("texts:", len(texts))
    if not has("--no-repeat"):
        c.must("POST", "/v1/seals", {"seals": [], "past_seals": texts})
        while c.must("POST", "/v1/seal-orders/sweep", {})["unswept"]:
            pass
    run("open", *url(c))
    time.sleep(3)
    c.load(docs[2:])
    assert shown(c) == ["other", "public"]
    run("backup", "create", c.folder + "/b", "--join", c.logs[2].address)
    c.load([dict(docs[2], revision=2)])
    new = Cluster()
    run("restore", c.folder + "/b", "--join", new.join, "--seals-from", c.logs[2].address)
    run("open", *url(new))
    print("the cluster shows", shown(c), "and the restored one", after := shown(new))
    return int("public" not in after)


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
