"""A filing moves to 24-CV-1138, and a rule for 24-cv-1138 refuses that put. Sealing that spelling too succeeds, and the filing's
earlier revision stays public. With --control there is no first rule."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    cluster.file("a", 1, "motion", "24-cv-2000")
    if not CONTROL:
        cluster.client("seal", "--where", "docket=24-cv-1138", "--forever", "--yes")
    moved = cluster.put("keyword", "a", 2, "motion", {"docket": "24-CV-1138"})
    code, answer = cluster.call("POST", "/v1/indexes/keyword/write", {"ops": [moved], "wait": "searchable"})
    assert code == 200 or answer["error"]["code"] == "values_in_doubt", answer
    cluster.client("seal", "--where", "docket=24-CV-1138", "--forever", "--yes")
    return cluster.ids("motion") == ["a"]


main(case)
