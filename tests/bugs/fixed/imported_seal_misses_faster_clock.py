"""An imported seal by filter does not bind an earlier receipt of a cluster whose clock is ahead. --control: right clocks."""

import time

import nodes
from known_lib import judge, run
from two_clocks import cite, file, hits, on, skewed

BRIEF = ("--retention", "1s")


def main() -> int:
    old, new = nodes.Cluster(init=BRIEF), nodes.Cluster(init=BRIEF, prepare=skewed(600))
    for cluster in (old, new):
        file(cluster, "moved", 1, "A")
    receipt = cite(new)
    for cluster in (old, new):
        file(cluster, "moved", 2, "B")
        file(cluster, "other", 1, "A")
    time.sleep(5)
    on(old, "seal", "--where", "docket=A", "--through", "1")
    on(old, "seals", "export", f"{old.folder}/seals")
    on(new, "seals", "import", f"{old.folder}/seals")
    shown = hits(new, receipt)
    return judge("the receipt withholds the revision that was in the docket", not shown, shown)


run(main)
