"""An edit into 24-CV-1138 is withheld and settled as sealed. Its public correction is dropped as superseded, for good.
Control: the edit spells the docket as the rule does."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster()
    c.everywhere(("a", 2, "first", "23-cv-1"))
    c.seal("docket=24-cv-1138")
    c.send(("a", 2, "secret", "24-cv-1138" if CONTROL else "24-CV-1138"))
    c.settle("a", "--sealed")
    c.everywhere(("a", 3, "corrected", "23-cv-1"))
    c.release("a")
    return c.ids("corrected") != ["a"]


main(case)
