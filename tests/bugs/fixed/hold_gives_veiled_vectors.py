"""A draft is withheld, and its released correction has vectors of its own. `read` refuses the draft's vectors under a hold, but a search
that names the hold's vector commits and a later keyword commit scores them, which gives them back exactly.
--control searches at the hold's own three commits."""

import random

from nodes import INDEXES, commits
from sealing_lib import CONTROL, must_run, run, stamped
from tools_lib import Cluster

DIMS = 8
dice = random.Random(7)


def unit():
    values = [dice.gauss(0, 1) for _ in range(DIMS)]
    return [value / sum(v * v for v in values) ** 0.5 for value in values]


def deliver(c, revision, text, docket, vector, token):
    op = {"op": "put", "id": "petition", "revision": revision}
    stamped(c, "keyword", [{**op, "text": text, "fields": {"docket": docket}}])
    stamped(c, "dense", [{**op, "vector": vector}])
    stamped(c, "token", [{**op, "tokens": [token]}])


def main():
    c = Cluster(dims=(DIMS, DIMS))
    secret = {"dense": unit(), "token": unit()}
    deliver(c, 1, "petition that names the informant", "24-1138", secret["dense"], secret["token"])
    held = c.must("POST", "/v1/holds", {"ttl_seconds": 3600, "label": "brief"})["at"]
    deliver(c, 2, "petition, redacted", "24-2000", unit(), unit())
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    c.release("petition")
    assert c.ids("redacted") == ["petition"]
    for index in INDEXES:
        read = c.must("POST", f"/v1/indexes/{index}/read", {"ids": ["petition"], "at": held[index]})[
            "documents"
        ][0]
        print("read of", index, "under the hold:", read)
        assert read.get("veiled") is True
    at = (
        held
        if CONTROL
        else {**held, "keyword": commits(c.must("POST", "/v1/search", {"text": "petition"}))["keyword"]}
    )
    got = {"dense": [], "token": []}
    for axis in range(DIMS):
        probe = [float(n == axis) for n in range(DIMS)]
        code, answer = c.search(vector=probe, tokens=[probe], at=at, timeout_ms=20000)
        assert code in (200, 400, 409, 410), answer
        if code != 200 or not answer["hits"]:
            print("no hit:", code)
            return False
        hit = answer["hits"][0]
        for index in got:
            got[index].append(hit["scores"][index])
    print("the hit's revisions:", hit["revisions"])
    for index in got:
        print(index, "of the sealed draft:", [round(v, 2) for v in secret[index]])
        print(index, "from the scores:    ", [round(v, 2) for v in got[index]])
    return any(
        max(abs(a - b) for a, b in zip(got[index], secret[index], strict=False)) < 0.03 for index in got
    )


run(main)
