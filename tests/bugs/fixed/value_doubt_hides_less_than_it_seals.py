"""A value's doubt is listed `through` revision 2, and revision 3 is shown. Yet `settle --sealed` deletes the filing for ever, even in a refill.
Control: revision 2 was public before its edit, so the settlement veils it."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster()
    c.everywhere(("a", 2 if CONTROL else 1, "first", "1"))
    c.seal("docket=24-cv-1138")
    c.client("seals", "refill")
    c.everywhere(("a", 2, "secret", "24-CV-1138"))
    c.everywhere(("a", 3, "public", "1"))
    print(c.doubts()["a"]["doubts"])
    before = shown(c, "public")
    c.client("seals", "settle", "a", "--sealed")
    print(c.read("a"))
    return before and not shown(c, "public")


main(case)
