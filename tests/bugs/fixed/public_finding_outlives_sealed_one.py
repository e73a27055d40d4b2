"""An admin releases a text, and later, under another rule, finds that same text sealed.
When a writer sends it again, it is shown. With --control there was no release."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    text = ("a", 1, "informant", {"docket": "24-CV-1", "party": "Doe"})
    cluster.everywhere(text)
    for where, finding in [("docket=24-cv-1", "--public"), ("party=Doe", "--sealed")][CONTROL:]:
        cluster.seal(where)
        cluster.settle("a", finding)
        assert bool(cluster.text("a")) == (finding == "--public")
    assert not cluster.doubts()
    cluster.everywhere(text)
    return shown(cluster, "informant")


main(case)
