"""After a forced recovery, a writer delivers a revision that a past seal covered, and then its replacement. Once the
cluster is opened, an `at` from between the two shows that revision. --control: the search names no `at`.

A second cluster makes the seal, and stands for the commits that were lost.
"""

import time

from commands import cli, on, until
from known_lib import CONTROL, found, judge, run
from nodes import INDEXES, Cluster


def filing(id, docket, revision=1):
    return dict(id=id, revision=revision, fields={"docket": docket})


def main():
    lost = Cluster(init=("--retention", "1s"))
    first = [filing("moved", "D"), filing("stayed", "D")]
    replacement = [filing("moved", "E", 2)]
    lost.load(first)
    lost.load(replacement)
    time.sleep(8)
    lost.load([filing("public", "E")])
    on(lost, "seal", "--where", "docket=D", "--through", "1", "--yes")
    on(lost, "seals", "export", lost.folder + "/seals")

    cluster = Cluster(logs=3)
    cluster.load([filing("public", "E")])
    for node in cluster.logs[1:]:
        node.kill()
    recover = ("admin", "force-recovery", "--accept-data-loss", "--join", cluster.logs[0].address)
    assert until(lambda: cli(*recover)[0] == 0, 60)
    for index in INDEXES:
        cluster.write(index, [])
    on(cluster, "seals", "import", lost.folder + "/seals")
    cluster.load(first)
    between = {index: cluster.write(index, [])["commit"] for index in INDEXES}
    cluster.load(replacement)
    on(cluster, "open")
    assert until(lambda: found(cluster, "filing"), 30)
    shown = found(cluster, "filing", filter={"docket": "D"}, **({} if CONTROL else {"at": between}))
    return judge("the sealed docket is hidden", not shown, shown)


run(main)
