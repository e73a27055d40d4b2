"""A restored draft is put in doubt, and its public revision 2 is delivered and settled as public. A receipt that the old cluster
withheld then shows the draft. With --control nothing is settled."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    old = Cluster()
    old.file("a", 1, "informant", "24-1")
    receipt = {"receipt": old.must("POST", "/v1/search", {"text": "informant", "receipt": True})["receipt"]}
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    misfiled, redacted = ("a", 1, "informant", "24-CV-1138"), ("a", 2, "redacted", "24-2")
    old.seal("docket=24-cv-1138")
    old.everywhere(misfiled)
    old.send(("a", 1, "second draft", "24-1"))  # So the veil does not know its drafts.
    old.client("seals", "settle", "a", "--sealed")
    old.everywhere(redacted)
    assert not old.must("POST", "/v1/receipts/open", receipt)["hits"]
    new = restored(old, "--accept-missing-seals")
    new.client("seals", "import", "--audit-log", old.gateways[0].log, check=False)
    new.everywhere(misfiled)
    new.everywhere(redacted)
    new.client("staleness", "accept-backup")
    if not CONTROL and new.doubts():
        new.client("seals", "settle", "a", "--public")
    new.client("open")
    assert new.ids("redacted") == ["a"]
    return new.must("POST", "/v1/receipts/open", receipt)["hits"]


main(case)
