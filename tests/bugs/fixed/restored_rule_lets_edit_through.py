"""A restored --forever rule lets an edit show a filing of its docket. With --control there is no restore."""

from tools_lib import CONTROL, Cluster, is_taken, main, restored, shown


def case():
    cluster = Cluster()
    cluster.file("other", 1, "motion", "24-1")
    cluster.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    if not CONTROL:
        cluster = restored(cluster)
        cluster.client("staleness", "accept-backup")
    cluster.watermark()
    is_taken(cluster, "a", 1, "motion that names the informant", "24-1138")
    is_taken(cluster, "a", 2, "motion that names the informant", "24-2000")
    return bool(shown(cluster, "informant"))


main(case)
