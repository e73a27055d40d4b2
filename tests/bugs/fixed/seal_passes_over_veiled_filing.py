"""A party's filing is veiled, because it was put in a sealed docket by mistake. That party is then sealed through revision 1.
The sweep passes over the filing and says nothing. So the correction of its docket shows revision 1, which always had that party.
With --control the party is sealed before the mistake."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    cluster.seal("docket=24-7")
    cluster.everywhere(*[(id, 1, "informant", {"party": "Doe"}) for id in "ab"])
    steps = [
        lambda: cluster.send(("a", 1, "informant", {"party": "Doe", "docket": "24-7"})),
        lambda: cluster.seal("party=Doe", "--through", "1"),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    cluster.send(("a", 1, "informant", {"party": "Doe", "docket": "24-8"}))
    return shown(cluster, "informant")


main(case)
