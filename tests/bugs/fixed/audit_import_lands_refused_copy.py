"""Two batches come after their `land_within`, so the log refuses them for good: a delete of "a", and a draft of "b" in a sealed
docket. A public revision of "b" is then confirmed. An import of the audit log deletes "a", and "b" for ever.
With --control the late batches are not sent."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    cluster.client("seal", "--where", "docket=24-1138", "--forever", "--yes", quiet=True)
    for id in "ab":
        cluster.file(id, 1, "motion", "24-1")
    before = cluster.write("keyword", [])
    bound = {"stamp": before["commit"], "session": before["session"], "land_within": 2}
    for _ in range(3):
        cluster.write("keyword", [])
    late = (
        {"op": "delete", "id": "a", "revision": 1},
        cluster.put("keyword", "b", 2, "draft", {"docket": "24-1138"}),
    )
    for op in () if CONTROL else late:
        assert cluster.call("POST", "/v1/indexes/keyword/write", {"ops": [op], **bound})[0] == 503
    assert cluster.file("b", 3, "motion", "24-1")["superseded"] == []
    assert cluster.ids("motion") == ["a", "b"]
    cluster.client("seals", "import", "--audit-log", cluster.gateways[0].log)
    cluster.write("keyword", [], wait="searchable")
    print(cluster.read("a"), cluster.read("b"))
    return cluster.ids("motion") != ["a", "b"]


main(case)
