"""A short filing with a query's other words ranks above a long one with its citation. --control: it lacks those words."""

import nodes
from known_lib import CONTROL, found, judge, run


def main():
    cluster = nodes.Cluster()
    others = [
        {"id": f"other-{n}", "text": f"See 410 U.S. {n}. " + "Costs are taxed. " * 9} for n in range(20)
    ]
    cites = {"id": "cites", "text": "See 410 U.S. 113. " + "The rest is about costs. " * 60}
    words = {"id": "words", "text": "nothing" if CONTROL else "abortion privacy " * 3}
    cluster.load([*others, cites, words])
    hits = found(cluster, "abortion privacy 410 U.S. 113", ranking="legal")
    return judge("the filing with the citation comes first", hits[0] == "cites", hits)


run(main)
