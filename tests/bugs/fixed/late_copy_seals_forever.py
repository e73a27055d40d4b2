"""Under a rule, a late copy of a revision that is deleted already hides the filing again. --control: there is no copy."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c, first = Cluster(), ("a", 1, "alpha", "X")
    c.everywhere(first)
    c.everywhere(("a", 2, "alpha", "Y"))
    c.seal("docket=X")
    c.release("a")
    assert c.ids("alpha") == ["a"]
    c.write("keyword", [{"op": "delete", "id": "a", "revision": 2}], wait="searchable")
    if not CONTROL:
        c.send(first)
    c.everywhere(("a", 3, "alpha", "Y"))
    return shown(c, "alpha") != ["a"]


main(case)
