"""A draft is sent anew twice, and found sealed. The veil then knows no drafts, so a new correction is withheld.
--control: it is sent anew once."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster()
    c.everywhere(("a", 1, "motion", "1"))
    c.seal("docket=D", quiet=True)
    c.send(("a", 1, "informant", "D"))
    for _ in range(1 if CONTROL else 2):
        c.send(("a", 1, "motion", "1"))
    c.client("seals", "settle", "a", "--sealed", "--yes")
    c.send(("a", 1, "redacted", "2"))
    return c.text("a") != "redacted"


main(case)
