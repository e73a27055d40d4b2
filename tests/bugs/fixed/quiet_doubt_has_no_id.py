"""A filing arrives in a rule's docket with no watermark, and the dense index gets its next revision first. It is then listed for an
admin, but with no id to look up. With --control the doubt is raised during a refill."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster()
    c.seal("docket=D")
    if CONTROL:
        c.client("seals", "refill")
    c.everywhere(("a", 1, "informant", "D"))
    c.send(("a", 2, "informant", "D"), index="dense")
    c.client("seals", "doubts")
    return None in c.doubts()


main(case)
