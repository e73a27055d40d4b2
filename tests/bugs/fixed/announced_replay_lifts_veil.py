"""A writer goes back an hour, says so with its watermark, and sends a withheld filing's earlier put again. The sealed text is shown."""

import time

from nodes import Cluster, stamp
from sealing_lib import must_run, run, stamped


def main():
    c = Cluster()

    def mark(behind):
        return dict(writer="keyword-01", complete_through=stamp(time.time() - behind), clock_lead_ms=0)

    def put(docket):
        return [c.put("keyword", "petition", 1, "the informant is Jane Roe", {"docket": docket})]

    c.load([dict(id="petition")], ("dense", "token"))
    stamped(c, "keyword", put("unassigned"), **mark(0))
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    stamped(c, "keyword", put("24-1138"), **mark(0))
    assert c.call("GET", "/v1/documents/petition")[0] == 404
    announced = c.write("keyword", [], **mark(3600))
    time.sleep(2)
    again = {"ops": put("unassigned"), "stamp": announced["commit"], "wait": "searchable", **mark(3599)}
    print("sent again:", c.call("POST", "/v1/indexes/keyword/write", again))
    code, document = c.call("GET", "/v1/documents/petition")
    print(
        "closed:",
        bool(c.must("GET", "/v1/status").get("closed")),
        "- the document:",
        code,
        document.get("text"),
    )
    return code == 200


run(main)
