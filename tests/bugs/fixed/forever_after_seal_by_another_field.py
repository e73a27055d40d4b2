"""A filing is deleted through its revision by its party. A rule for its docket can't find it any more, so its next revision is shown
in another docket. With --control the first seal names the docket too."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    cluster = Cluster()
    cluster.send(("a", 1, "secret", {"docket": "24-1138", "party": "Doe"}))
    cluster.seal("docket=24-1138" if CONTROL else "party=Doe", "--through", "1")
    cluster.seal("docket=24-1138")
    cluster.send(("a", 2, "secret", "24-2"))
    return cluster.text("a")


main(case)
