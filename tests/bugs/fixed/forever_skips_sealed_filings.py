"""A docket is sealed through revision 1, and then for ever. An edit that drops the docket shows its filing.
With --control it is only sealed for ever."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    cluster.file("a", 1, "motion", "24-1138")
    if not CONTROL:
        cluster.client("seal", "--where", "docket=24-1138", "--through", 1, "--yes")
    cluster.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    cluster.file("a", 2, "motion", "24-2000")
    return cluster.ids("motion") == ["a"]


main(case)
