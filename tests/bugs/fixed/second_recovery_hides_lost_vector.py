"""A lost correction of a vector is not given back after a new codebook and a second forced recovery, though the log is not trimmed.
--control: no new codebook. --once: no second recovery."""

import random
import shutil
import sys
import time

import nodes
from commands import adopt, force_recovery, on, say, tm, until
from known_lib import CONTROL, run


def add(c, name):
    n = nodes.Node("shard", name, c.folder)
    n.join = c.join
    c.nodes.append(n)
    n.start()
    return n


def st(c, n):
    return next((it for it in c.must("GET", "/v1/status")["nodes"] if it["address"] == n.address), {})


def brief(s):
    return {k: s.get(k) for k in ("state", "drained", "partition")}


def lose(c, witness, writes):
    """Only `witness` and two log nodes get the writes. Those two are lost, and it is down for the recovery."""
    time.sleep(2)
    *lost, survivor = c.logs
    gateway, others = c.gateways[0], [s for s in c.shards if s is not witness]
    for n in [survivor, *others]:
        n.kill()
    writes()
    time.sleep(12)
    for n in [*lost, witness, gateway]:
        n.kill()
    for n in [survivor, *others, gateway]:
        n.start()
    time.sleep(3)
    force_recovery(survivor, witness)
    for n in lost:
        shutil.rmtree(n.data)
        n.start()
    assert until(lambda: all(st(c, s)["state"] == "ready" for s in others), 90)
    for i in nodes.INDEXES:
        c.write(i, [])
    assert until(lambda: st(c, witness)["state"] == "down", 60)
    tm("admin", "forget", witness.address, "--join", survivor.address)
    for step in (["staleness", "accept-loss"], ["open"]):
        on(c, *step)


def main():
    c = nodes.Cluster(logs=3, replicas=2)
    w, p = c.shards
    ids, rnd = [f"d{n}" for n in range(20)], random.Random(1)
    c.load([{"id": i, "text": "wrong"} for i in ids])
    lose(
        c,
        w,
        lambda: [
            c.write(
                i,
                [c.put(i, d, text="corrected", vector=nodes.pack([0, 1, 0, 0])) for d in ids],
                stamp=c.write(i, [])["commit"],
            )
            for i in nodes.INDEXES
        ],
    )
    if not CONTROL:
        c.load(
            [
                dict(id=f"new{n}", vector=nodes.pack([rnd.gauss(0, 1) for _ in range(4)]))
                for n in range(30000)
            ],
            ["dense"],
        )
        assert until(lambda: "move 256/256" in open(p.log).read(), 60)
    if "--once" not in sys.argv:
        *lost, survivor = c.logs
        time.sleep(1)
        for n in lost:
            n.kill()
        time.sleep(3)
        force_recovery(survivor, w)
        for n in lost:
            shutil.rmtree(n.data)
            n.start()
        time.sleep(3)
        assert until(lambda: st(c, p)["state"] == "ready", 60)
        for step in (["staleness", "accept-loss"], ["open"]):
            on(c, *step)
    say("dense log:", c.must("GET", "/v1/status")["indexes"]["dense"]["log"])
    w.start()
    adopt(c.logs[-1], w)
    time.sleep(2)
    assert c.ready(50)
    time.sleep(2)
    say([line[28:].strip() for line in open(w.log) if "gave the log" in line or "is trimmed" in line])

    def read(index):
        return c.must("POST", f"/v1/indexes/{index}/read", {"ids": ids})["documents"]

    texts, vectors = (
        sum(d["text"] == "corrected" for d in read("keyword")),
        sum(d["vector"][1] > 0.9 for d in read("dense")),
    )
    say("corrected, of 20: texts", texts, "vectors", vectors)
    return (texts, vectors) != (20, 20)


run(main)
