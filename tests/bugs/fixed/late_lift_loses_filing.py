"""A public filing that comes between a lift and its import stays hidden. With --control the lift is imported first."""

from tools_lib import CONTROL, Cluster, carry_seals, is_taken, main, restored


def case():
    old = Cluster()
    old.file("other", 1, "order", "24-1")
    old.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    new = restored(old)
    new.client("staleness", "accept-backup")
    old.client("seals", "lift", old.must("GET", "/v1/seal-rules")["rules"][0]["id"])
    if CONTROL:
        carry_seals(old, new)
    assert all(is_taken(cluster, "a", 1, "motion", "24-1138") for cluster in (old, new))
    carry_seals(old, new)
    if new.doubts():
        new.release("a")
    is_taken(new, "a", 1, "motion", "24-1138")
    new.client("open")
    assert old.ids("motion") == ["a"]
    print("the new cluster has", new.read("a"))
    return new.ids("motion") != ["a"]


main(case)
