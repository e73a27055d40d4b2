"""A public filing is put again unchanged, so a held search with `since` does not list it. A seal then veils its earlier draft,
and the same held search lists it. A delete of that draft takes it off again. With --control the draft is in another docket."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    cluster.file("a", 1, "draft motion", "24-2" if CONTROL else "24-1138")
    cluster.file("a", 2, "motion", "24-1")
    since = cluster.must("POST", "/v1/search", {"text": "motion"})["session"]
    cluster.file("a", 2, "motion", "24-1")
    at = cluster.hold()["at"]
    lists = [cluster.ids("motion", since=since, at=at)]
    cluster.client("seal", "--where", "docket=24-1138", "--forever", "--yes", quiet=True)
    lists.append(cluster.ids("motion", since=since, at=at))
    cluster.client("seal", "a", "--through", "1", check=False, quiet=True)
    lists.append(cluster.ids("motion", since=since, at=at))
    assert cluster.ids("motion", at=at) == ["a"]
    print("at first, after the veil, and after the draft's delete:", *lists)
    return any(ids != lists[0] for ids in lists)


main(case)
