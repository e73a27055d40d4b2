"""A correction is replaced by a put that an old veil hides. A rule then veils the filing, and takes it to have no drafts.
So the correction, which that veil covers, passes it with a plain 200. With --control the hidden put is left out."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    cluster.everywhere(("a", 1, "motion", "24-1"))
    cluster.send(("a", 1, "informant", "open"))
    cluster.seal("docket=24-1", "--through", "1")
    cluster.seal("docket=24-7")
    if not CONTROL:
        cluster.send(("a", 1, "motion", "24-1"))
    cluster.send(("a", 1, "informant", "24-7"))
    assert cluster.text("a") is None
    cluster.send(("a", 1, "informant", "open"))
    return shown(cluster, "informant")


main(case)
