"""A hold from before an import shows a revision that the imported seal covers. With --control the seal is repeated locally."""

from nodes import commits
from tools_lib import CONTROL, Cluster, carry_seals, main, shown, wait_for_expiry


def case():
    old, new = Cluster(), Cluster()
    for cluster in old, new:
        cluster.file("a", 1, "motion that names the informant", "24-1138")
        cluster.file("b", 1, "motion", "24-1138")
    hold, at = new.hold(), commits(old.must("POST", "/v1/search", {"text": "motion"}))
    for cluster in old, new:
        cluster.file("a", 2, "motion with the name removed", "24-2000")
    wait_for_expiry(old, at)
    for cluster in [old, new] if CONTROL else [old]:
        cluster.client("seal", "--where", "docket=24-1138", "--through", 1, "--yes")
    carry_seals(old, new)
    return bool(shown(new, "informant", at=hold["at"]))


main(case)
