"""After a forced recovery, searches at once show a filing whose seal was confirmed. --control: the survivor has the seal."""

import time

import nodes
from commands import force_recovery, forget, start_spare, until
from known_lib import CONTROL, found, judge, run


def main():
    cluster = nodes.Cluster(logs=3, replicas=2)
    cluster.load([{"id": "sealed"}, {"id": "open"}])
    start_spare(cluster)
    spare, survivor = cluster.nodes[-1], cluster.logs[2]

    def seal():
        return cluster.write("keyword", [{"op": "delete", "id": "sealed", "revision": 1}])

    saved = CONTROL and seal()
    time.sleep(7)
    for node in [*cluster.shards, survivor]:
        node.kill()
    time.sleep(3)
    saved = saved or seal()
    for node in cluster.nodes:
        node.kill()
    for node in [survivor, *cluster.shards, *cluster.gateways]:
        node.start()
    time.sleep(3)
    force_recovery(survivor, spare)
    forget(spare, survivor.address)

    def is_shown(**options):
        return "sealed" in (found(cluster, "filing", **options) or [])

    ways = [{}, {"max_staleness_ms": 2000}, {"session": saved["session"]}]
    leaks = until(lambda: [options for options in ways if is_shown(**options)], 40)
    return judge("the searches that show the sealed filing", not leaks, leaks)


run(main)
