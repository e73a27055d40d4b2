"""A documented limit. A public correction's own new vector is confirmed, yet a read at that very commit lacks it, because an
earlier draft of the revision is veiled. --control gives the correction a higher revision."""

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped

REVISION = 2 if CONTROL else 1


def main():
    c = Cluster()
    file_everywhere(c, id="motion", fields={"docket": "24-1138"})
    stamped(c, "keyword", [c.put("keyword", "motion", REVISION, "corrected", {"docket": "24-2000"})])
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    saved = stamped(c, "dense", [c.put("dense", "motion", REVISION, vector=[0, 1, 0, 0])])
    assert saved["superseded"] == [] and c.must("GET", "/v1/documents/motion")["text"] == "corrected"
    read = c.must("POST", "/v1/indexes/dense/read", {"ids": ["motion"], "at": saved["commit"]})["documents"][
        0
    ]
    print("read at the vector's own commit:", read)
    return "vector" not in read


run(main)
