"""Runs commands against a cluster, and looks at what it shows."""

import subprocess
import time

import nodes

T0 = time.time()


def say(*a):
    print(f"[{time.time() - T0:5.1f}]", *a, flush=True)


def cli(*a):
    r = subprocess.run([nodes.BIN, *a], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=200)
    return r.returncode, r.stdout if r.returncode == 0 else r.stdout + r.stderr


def tm(*a):
    code, out = cli(*a)
    assert code == 0, (a, out)
    return out


def url(c):
    return ("--url", "http://" + c.gateways[0].http)


def on(c, *a):
    return tm(*a, *url(c))


def doc(id, revision, docket):
    return dict(id=id, revision=revision, fields={"docket": docket})


def shown(c, **more):
    hits = c.must("POST", "/v1/search", {"text": "filing", **more})["hits"]
    return sorted((h["id"], h["revisions"]["keyword"], h["fields"].get("docket")) for h in hits)


def listed(c, docket):
    code, answer = c.call("POST", "/v1/indexes/keyword/list", {"filter": {"docket": docket}})
    return [d["id"] for d in answer["documents"]] if code == 200 else []


def until(test, seconds, pause=0.1):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(pause)
    return result
