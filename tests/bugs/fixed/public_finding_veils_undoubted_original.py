"""A public filing is cited and backed up. An edit of its docket is withheld, taken back and released whole. The receipt and the
restore must keep the original. With --control the edit is taken back after the release."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    old, original = Cluster(), ("a", 1, "motion", "24-1")
    old.everywhere(original)
    old.seal("docket=24-cv-1138", quiet=True)
    receipt = {"receipt": old.must("POST", "/v1/search", {"text": "motion", "receipt": True})["receipt"]}
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.send(("a", 1, "motion", "24-CV-1138"))
    if not CONTROL:
        old.send(original)
    old.release("a", "--whole")
    if CONTROL:
        old.send(original)
    assert old.ids("motion") == ["a"]
    opened = old.must("POST", "/v1/receipts/open", receipt)
    print("receipt:", len(opened["hits"]), "hits; withheld", opened["withheld"])
    new = restored(old)
    new.client("staleness", "accept-backup", quiet=True)
    if new.doubts():
        new.release("a", "--whole")
    print("restored:", got := new.ids("motion"), new.read("a"), new.doubts())
    return not opened["hits"] or not got


main(case)
