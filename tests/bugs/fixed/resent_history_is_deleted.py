"""A filing left a docket before a rule was made, but its writer is behind and delivers both revisions
afterwards, with a watermark that says so. The public revision gets 200 and is lost for good. --control sends both in one batch."""

import time

from nodes import Cluster, stamp
from sealing_lib import CONTROL, must_run, run


def main():
    c = Cluster()
    behind = {"writer": "keyword-01", "complete_through": stamp(time.time() - 3600), "clock_lead_ms": 0}
    c.write("keyword", [], **behind)
    c.load([dict(id="opinion", revision=2)], ("dense", "token"))
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    history = [
        c.put("keyword", "opinion", 1, fields={"docket": "24-1138"}),
        c.put("keyword", "opinion", 2, fields={"docket": "24-2000"}),
    ]
    for ops in [history] if CONTROL else [history[:1], history[1:]]:
        code, answer = c.call(
            "POST",
            "/v1/indexes/keyword/write",
            {"ops": ops, "stamp": c.write("keyword", [])["commit"], **behind},
        )
        print("the writer gets", code, answer)
        assert code != 0
        if code != 200:
            return False
    if [put["id"] for put in answer.get("withheld", [])] == ["opinion"]:
        must_run(c, "seals", "settle", "opinion", "--public")
        answer = c.write("keyword", [])
    read = c.must("POST", "/v1/indexes/keyword/read", {"ids": ["opinion"], "session": answer["session"]})[
        "documents"
    ][0]
    print("read:", read)
    return "text" not in read


run(main)
