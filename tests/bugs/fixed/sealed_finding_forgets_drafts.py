"""A draft is sent anew twice, and found sealed. A new correction then can't be shown. --control: it is sent anew once."""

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
    c.everywhere(("a", 2, "redacted", "2"))
    c.release("a", check=False)
    return c.text("a") != "redacted"


main(case)
