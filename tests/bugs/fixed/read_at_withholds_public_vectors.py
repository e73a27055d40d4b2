"""A released correction's own new vector is confirmed, yet a read at that very commit lacks it, because an earlier draft is withheld."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    c = Cluster()
    c.everywhere(("a", 1, "motion", "24-1138"))
    c.send(("a", 2, "corrected", "24-2000"))
    c.seal("docket=24-1138")
    c.release("a")
    saved = c.write("dense", [c.put("dense", "a", 2, vector=[0, 1, 0, 0])], wait="searchable")
    assert c.text("a") == "corrected"
    print(read := c.read("a", "dense", at=saved["commit"]))
    return "vector" not in read


main(case)
