"""After a second restore, a receipt from the first cluster, whose clock was behind, shows a revision whose seal was lost
and not repeated. --control: right clocks."""

import time

import nodes
from known_lib import judge, run
from two_clocks import cite, file, hits, on, skewed, tidemark


def main() -> int:
    first, second, third = nodes.Cluster(prepare=skewed(-600)), nodes.Cluster(), nodes.Cluster()
    tidemark("backup", "create", f"{first.folder}/backup", "--join", first.join)
    tidemark("restore", f"{first.folder}/backup", "--join", second.join, "--seals-from", first.join)
    tidemark("backup", "create", f"{second.folder}/backup", "--join", second.join)
    time.sleep(1)
    for cluster in (first, second):
        file(cluster, "redacted", 1, "A")
    receipt = cite(first)
    on(second, "seal", "redacted", "--through", "1")
    tidemark("restore", f"{second.folder}/backup", "--join", third.join, "--accept-missing-seals")
    file(third, "redacted", 2, "A")
    on(third, "open")
    shown = hits(third, receipt)
    return judge("the receipt withholds a revision that this cluster never had", not shown, shown)


run(main)
