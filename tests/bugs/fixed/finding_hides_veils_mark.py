"""A withheld filing's correction is released. Its own vector comes after all of that, and a hold is placed. When that vector
is computed again, the hold loses the filing. With --control no rule matches the correction."""

import nodes
from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def embed(c, value):
    op = c.put("dense", "a", 2, vector=nodes.pack([1, value, 0, 0]))
    c.write("dense", [op], stamp=c.write("dense", [])["commit"], wait="searchable")


def case():
    c = Cluster()
    c.everywhere(("a", 1, "informant", "open"))
    c.seal("docket=24-cv-7")
    c.send(("a", 1, "informant", "24-cv-7"))
    redacted = ("a", 2, "redacted", "open" if CONTROL else "24-CV-7")
    c.send(redacted)
    c.send(redacted, index="token")
    c.release("a")
    embed(c, 1)
    at = c.hold()["at"]
    assert shown(c, "redacted", at=at)
    embed(c, 2)
    return not shown(c, "redacted", at=at)


main(case)
