"""A filing is redacted under its revision, backed up and restored. The restored row claims to have had no earlier text.
So once it is veiled, the unredacted draft passes the veil with a plain 200. With --control all happens on the first cluster."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    cluster = Cluster()
    cluster.everywhere(("a", 1, "informant", "open"))
    cluster.everywhere(("a", 1, "redacted", "open"))
    if not CONTROL:
        cluster = restored(cluster)
        cluster.client("staleness", "accept-backup")
    cluster.seal("docket=24-7")
    cluster.send(("a", 1, "redacted", "24-7"))
    assert cluster.text("a") is None
    cluster.send(("a", 1, "informant", "open"))
    return shown(cluster, "informant")


main(case)
