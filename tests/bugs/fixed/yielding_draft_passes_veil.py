"""A draft that loses under `only_if_newer` leaves no note. Its revision is withheld, and the draft is shown when it is sent with a stamp.
--control: it loses by an old stamp."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster()
    how = {"stamp": c.write("keyword", [])["commit"]} if CONTROL else {"only_if_newer": True}
    c.everywhere(("a", 1, "informant", "2"))
    c.write("keyword", [c.put("keyword", "a", 1, "informant", {"docket": "1"})], **how)
    c.seal("docket=D", quiet=True)
    c.send(("a", 1, "informant", "D"))
    c.send(("a", 1, "redacted", "3"))
    c.release("a", check=False)
    c.send(("a", 1, "informant", "1"))
    return c.ids("informant")


main(case)
