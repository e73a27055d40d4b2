"""Filings arrive in a rule's docket. They are hidden and listed, and are erased once an admin finds them sealed. One that then
turns out to have left the docket is listed again under its next revision, and can be shown."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    c, ids = Cluster(), ["next", "stays"]
    c.seal("docket=D")
    for revision in (1, 2):
        assert [
            put["id"] for put in c.everywhere(*[(id, revision, "secret", "D") for id in ids])["withheld"]
        ] == ids
    assert sorted(c.doubts()) == ids and "vector" not in c.read("stays", "dense")
    assert c.client("erase", "--wait", "--yes", check=False).returncode
    c.settle("--all", "--sealed")
    c.client("erase", "--wait", "--yes")
    assert not c.read("stays", "dense").get("revision") and not c.doubts()

    c.lift_all()
    answer = c.everywhere(("next", 3, "public", "E"))
    assert not c.ids("public")
    if [put["id"] for put in answer.get("withheld", [])] != ["next"] or list(c.doubts()) != ["next"]:
        return True
    c.release("--all")
    return c.ids("public") != ["next"] or c.ids("secret")


main(case)
