"""A documented limit. A veiled filing's correction reaches the vector indexes before an erasure begins, and the keyword index
after. The erasure removes the confirmed new vectors, and a retry of their batches gets 200 but stores nothing.
--control delivers the text before the erasure too."""

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped, wait_for


def main():
    c = Cluster()
    file_everywhere(c, id="motion", fields={"docket": "unassigned"})
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    assert stamped(c, "keyword", [c.put("keyword", "motion", 1, fields={"docket": "24-1138"})])[
        "superseded"
    ] == ["motion"]
    batches = {}
    for index, content in (("dense", {"vector": [0, 1, 0, 0]}), ("token", {"tokens": [[0, 1, 0, 0]]})):
        batches[index] = dict(
            ops=[{"op": "put", "id": "motion", "revision": 1, **content}], stamp=c.write(index, [])["commit"]
        )
        assert c.write(index, **batches[index], wait="searchable")["superseded"] == []

    def correct():
        return stamped(c, "keyword", [c.put("keyword", "motion", 1, "corrected", {"docket": "24-2000"})])

    if CONTROL:
        correct()
    must_run(c, "erase", "--yes")
    wait_for(lambda: c.must("GET", "/v1/erasures/latest")["phase"] != "deleting", 60)
    assert correct()["superseded"] == []
    session = None
    for index, batch in batches.items():
        session = c.write(index, **batch, **({"session": session} if session else {}))["session"]
        print(
            index,
            c.must("POST", f"/v1/indexes/{index}/read", {"ids": ["motion"], "session": session})["documents"],
        )
    code = c.call("GET", f"/v1/documents/motion?session={session}")[0]
    print("the corrected filing, all three parts of which were confirmed:", code)
    assert code in (200, 404)
    return code == 404


run(main)
