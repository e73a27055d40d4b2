"""A rule withholds revision 1, and the redaction, revision 2, is released. "Destroying a docket" says `settle --rule RULE --sealed`.
That exits 0 with "Settled 0 filings" and no warning, and leaves the draft unsealed: a later --whole shows it again, here in a
cluster restored from a followed backup. Control: the draft is sealed by id."""

from tools_lib import CONTROL, Cluster, main, restored


def case():
    c = Cluster()
    c.file("a", 1, "motion informant", "24-1138")
    c.admin("backup", "create", c.folder + "/backup", quiet=True)
    c.client("seal", "--where", "docket=24-1138", "--forever", "--yes", quiet=True)
    rule = c.must("GET", "/v1/seal-rules")["rules"][0]["id"]
    c.file("a", 2, "motion redacted", "24-1138")
    c.release("a")
    if CONTROL:
        c.client("seal", "a", "--through", "1")
    elif c.settle("--rule", rule, "--sealed", check=False).returncode:
        return False
    print("deleted_revision:", c.read("a")["deleted_revision"])
    c.client("seals", "lift", rule, quiet=True)
    c.release("a", "--whole", check=False)
    found = restored(c).ids("informant")
    print("the draft is found in:", found)
    return bool(found)


main(case)
