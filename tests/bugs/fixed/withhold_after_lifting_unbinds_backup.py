"""A bare withhold through 2^53-1 follows an earlier lifting of its filter, with a backup in between. restore --seals-from shows a covered revision. --control: no earlier rule."""

import json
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


def doc(id, docket, revision=1):
    return dict(id=id, revision=revision, fields={"docket": docket})


def shown(c):
    return sorted(h["id"] for h in c.must("POST", "/v1/search", dict(text="filing"))["hits"])


def cited(c, receipt):
    return [h["id"] for h in c.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]]


def main():
    c, new = Cluster(init=("--retention", "1s")), Cluster()
    if not has("--control"):
        run(
            "seals",
            "lift",
            json.loads(run("seal", "--where", "docket=D", "--forever", "--yes", "--json", *url(c)))["rule"][
                "id"
            ],
            *url(c),
        )
    c.load([doc("edited", "D")])
    receipt = c.must("POST", "/v1/search", dict(text="filing", receipt=True))["receipt"]
    run("backup", "create", c.folder + "/b", "--join", c.join)
    c.load([doc("edited", "E", 2)])
    time.sleep(4)
    c.load([doc("sibling", "D")])
    c.must("POST", "/v1/receipts/withhold", {"filter": {"docket": "D"}, "through": 2**53 - 1})
    assert not cited(c, receipt)
    run("restore", c.folder + "/b", "--join", new.join, "--seals-from", c.join)
    run("open", *url(new))
    print("the restore shows", shown(new), "and the receipt there", cited(new, receipt))
    return int("edited" in shown(new))


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
