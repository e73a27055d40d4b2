"""After a move, a rule is made again on the new cluster. A lift that is imported later neither ends it nor names it, so a public
filing is hidden. With --control the rule is not made again."""

from tools_lib import CONTROL, Cluster, carry_seals, main, restored

SEAL = ("seal", "--where", "docket=24-1138", "--forever", "--yes")


def case():
    old = Cluster()
    old.file("first", 1, "motion", "24-1138")
    old.client(*SEAL)
    new = restored(old)
    carry_seals(old, new)
    if not CONTROL:
        new.client(*SEAL)
    old.client("seals", "lift", old.must("GET", "/v1/seal-rules")["rules"][0]["id"])
    old.client("seals", "export", old.folder + "/lift.jsonl")
    done = new.client("seals", "import", old.folder + "/lift.jsonl")
    for rule in new.must("GET", "/v1/seal-rules")["rules"]:
        if CONTROL or rule["id"] not in done.stdout + done.stderr:
            return True
        # An operator who overlooks that loses nothing, and the writer is told.
        if "withheld" not in new.file("meanwhile", 1, "order", "24-1138"):
            return True
        new.client("seals", "lift", rule["id"])
        new.release("meanwhile")
        if new.ids("order") != ["meanwhile"]:
            return True
        carry_seals(old, new)
    new.client("staleness", "accept-backup")
    new.client("open")
    for cluster in old, new:
        cluster.file("later", 1, "public", "24-1138")
    assert old.ids("public") == ["later"]
    print(new.read("later"))
    return new.ids("public") != ["later"]


main(case)
