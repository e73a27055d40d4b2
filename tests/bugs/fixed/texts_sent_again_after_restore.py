"""A filter is sealed and lifted twice. The cluster is lost, and a refilled one gets its texts. That one is restored, and all texts are sent again. A receipt withholds a public hit.
--control: sealed once. --forever: the rules cover all revisions."""

import json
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


def doc(id, docket, revision=1):
    return dict(id=id, revision=revision, fields={"docket": docket})


def cited(c, receipt):
    return [h["id"] for h in c.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]]


def seal(c):
    extent = ["--forever"] if has("--forever") else ["--through", "1"]
    made = json.loads(run("seal", "--where", "docket=D", *extent, "--yes", "--json", *url(c)))
    run("seals", "lift", made["rule"]["id"], *url(c))


def texts(c, source):
    for text in re.findall(r" part 1/1 (\S+)", open(source.gateways[0].log).read()):
        c.must("POST", "/v1/seals", {"seals": [], "past_seals": [text]})
    while c.must("POST", "/v1/seal-orders/sweep", {})["unswept"]:
        pass


def main():
    old, new, third = Cluster(), Cluster(), Cluster()
    for n in range(200):
        old.write("keyword", [old.put("keyword", f"pad{n}", text="pad")])
    for n in range(1 if has("--control") else 2):
        old.load([doc(f"secret{n}", "D")])
        seal(old)
    texts(new, old)
    run("open", *url(new))
    time.sleep(0.5)
    new.load([doc("public", "D")])
    receipt = new.must("POST", "/v1/search", dict(text="filing", receipt=True))["receipt"]
    new.load([doc("public", "D", 2)])
    assert cited(new, receipt)
    run("backup", "create", new.folder + "/b", "--join", new.join)
    run("restore", new.folder + "/b", "--join", third.join, "--seals-from", new.join)
    run("open", *url(third))
    assert cited(third, receipt)
    texts(third, old)
    print("the receipt shows", after := cited(third, receipt))
    return int(not after)


try:
    code = main()
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
