"""A paused gateway saves a draft without `stamp` after its retry, over a later confirmed correction.

The correction gets a stamp only once it is refused for lacking one. --control: no pause.
"""

import http.client
import json
import signal
import time

import nodes
from known_lib import CONTROL, judge, run

WRITE = "/v1/indexes/keyword/write"


def correct(cluster, id):
    correction = {"ops": [cluster.put("keyword", id, 1, "motion denied")]}
    code, saved = cluster.call("POST", WRITE, correction, gateway=1)
    if code == 200:
        return saved
    assert code in (0, 429, 503) or saved["error"]["code"] == "needs_stamp", saved
    stamp = cluster.must("POST", WRITE, {"ops": []}, gateway=1)["commit"]
    return cluster.must("POST", WRITE, correction | {"stamp": stamp}, gateway=1)


def main():
    cluster, undone = nodes.Cluster(gateways=2), 0
    paused = cluster.gateways[0]
    for id in ("f0", "f1", "f2", "f3", "f4"):
        draft = {"ops": [cluster.put("keyword", id, 1, "motion granted")]}
        if not CONTROL:
            paused.signal(signal.SIGSTOP)
        link = http.client.HTTPConnection(paused.http, timeout=2)
        try:
            link.request("POST", WRITE, json.dumps(draft))
            link.getresponse().read()
        except TimeoutError:
            cluster.must("POST", WRITE, draft, gateway=1)
        saved = correct(cluster, id)
        paused.signal(signal.SIGCONT)
        time.sleep(2)
        link.close()
        asked = {"ids": [id], "session": saved["session"]}
        read = cluster.must("POST", "/v1/indexes/keyword/read", asked, gateway=1)
        text = read["documents"][0]["text"]
        undone += judge(
            f"corrected in {saved['commit']}, read at {read['commit']}", text == "motion denied", text
        )
    return undone


run(main)
