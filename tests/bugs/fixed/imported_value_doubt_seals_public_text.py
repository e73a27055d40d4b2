"""An imported rule doubts another spelling of its docket. Settling that as sealed deletes a later revision which was shown, and
drops the corrections of a filing that had left the docket. With --control both are settled as public."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main


def case():
    old, new = Cluster(), Cluster()
    old.seal("docket=24-cv-1138")
    new.everywhere(("a", 1, "secret", "24-CV-1138"), ("b", 1, "secret", "24-CV-1138"))
    new.hold()
    new.send(("b", 1, "draft", "23-cv-1"))
    carry_seals(old, new)
    new.everywhere(("a", 2, "public", "23-cv-1"))
    was_shown = new.text("a")
    new.client("seals", "settle", "a", "b", "--public" if CONTROL else "--sealed")
    remarks = new.send(("b", 1, "corrected", "23-cv-1"))
    if "withheld" in remarks:
        new.client("seals", "settle", "b", "--public")
    print("a was", was_shown, "and is", new.text("a"), "; b is", new.text("b"))
    return (was_shown and not new.text("a")) or new.text("b") != "corrected"


main(case)
