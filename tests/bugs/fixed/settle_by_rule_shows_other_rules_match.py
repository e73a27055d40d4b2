"""A put matches two imported rules, and gets a doubt for one only. That rule is lifted, and `settle --rule` shows the other's match.
Control: the filing is there before the import, so each rule's sweep doubts it."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main


def case():
    old, new = Cluster(), Cluster()
    old.send(("other", 1, "motion", {"docket": "1", "party": "Roe"}))
    old.seal("docket=24-1138")
    old.seal("party=Doe")
    doc = ("a", 1, "secret", {"docket": "24-1138", "party": "Doe"})
    if CONTROL:
        new.everywhere(doc)
    carry_seals(old, new)
    if not CONTROL:
        new.everywhere(doc)
    doubts = new.doubts()["a"]["doubts"]
    print(doubts)
    rule = doubts[0]["rule"]
    old.client("seals", "lift", rule)
    carry_seals(old, new)
    new.client("seals", "settle", "--rule", rule, "--public", "--yes", check=False)
    new.client("seals", "rules")
    print("found:", new.ids("secret"))
    return new.ids("secret") == ["a"]


main(case)
