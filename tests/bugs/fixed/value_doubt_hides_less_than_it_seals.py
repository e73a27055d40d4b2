"""A filing is listed as withheld through revision 2, and revision 3 is shown. Yet `settle --sealed` destroys revision 3 too."""

from doubts_lib import Cluster
from tools_lib import main, shown


def case():
    c = Cluster()
    c.everywhere(("a", 1, "first", "1"))
    c.seal("docket=24-cv-1138", "--through", "2")
    c.everywhere(("a", 2, "secret", "24-CV-1138"))
    assert c.doubts()["a"]["revision"] == 2
    c.everywhere(("a", 3, "public", "1"))
    assert shown(c, "public")
    for _ in range(2):
        c.client("seals", "settle", "a", "--sealed", "--yes", check=False)
        if c.read("a")["revision"] != 3:
            return True
        c.doubts()
    if not shown(c, "public"):
        c.release("a")
    return not shown(c, "public")


main(case)
