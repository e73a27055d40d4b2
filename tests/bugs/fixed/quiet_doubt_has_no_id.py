"""A filing arrives in a rule's docket, and the dense index gets its next revision first. It is then listed for an admin, but with no
id to look up."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    c = Cluster()
    c.seal("docket=D")
    c.everywhere(("a", 1, "informant", "D"))
    c.send(("a", 2, "informant", "D"), index="dense")
    return list(c.doubts()) != ["a"]


main(case)
