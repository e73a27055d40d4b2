"""A filing that has had one text and one vector is doubted, and found public. A hold is placed after that. When its vector is
computed again, the hold loses the filing for good. With --control it was never doubted."""

import nodes
from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster()
    c.seal("docket=24-cv-7")
    c.everywhere(("a", 1, "motion", "open" if CONTROL else "24-CV-7"))
    if not CONTROL:
        c.client("seals", "settle", "a", "--public")
    at = c.hold()["at"]
    assert shown(c, "motion", at=at)
    again = c.put("dense", "a", 1, vector=nodes.pack([1, 0.1, 0, 0]))
    c.write("dense", [again], stamp=c.write("dense", [])["commit"], wait="searchable")
    print(c.read("a", "dense", at=at["dense"]))
    return not shown(c, "motion", at=at)


main(case)
