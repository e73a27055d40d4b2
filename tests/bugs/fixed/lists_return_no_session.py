"""`list`, `missing` and the list of holds return no session, so a later search can be older than what they showed.
With --control the calls are a search and a read."""

from tools_lib import CONTROL, Cluster, main

LISTS = [
    ("POST", "/v1/indexes/keyword/list", {"filter": {"docket": "24-1"}}),
    ("GET", "/v1/indexes/dense/missing", None),
    ("GET", "/v1/holds", None),
]
OTHERS = [("POST", "/v1/search", {"text": "motion"}), ("POST", "/v1/indexes/keyword/read", {"ids": ["a"]})]


def case():
    cluster = Cluster()
    cluster.file("a", 1, "motion", "24-1", indexes=["keyword"])
    cluster.hold()
    without = [call[1] for call in (OTHERS if CONTROL else LISTS) if "session" not in cluster.must(*call)]
    print("answers with no session:", without)
    return bool(without)


main(case)
