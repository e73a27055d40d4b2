"""A rule's match is found public, and its writer sends it once more. A restore then withholds it again, although the backup has
the text and the settlement. --control: it is not sent again."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    first = Cluster()
    first.seal("docket=D", quiet=True)
    c = restored(first)
    assert c.everywhere(("a", 1, "motion", "D"))
    c.client("seals", "settle", "a", "--public", "--yes")
    if not CONTROL:
        assert not c.send(("a", 1, "motion", "D"))
    assert c.text("a") == "motion"
    new = restored(c)
    print(new.doubts())
    return new.text("a") != "motion"


main(case)
