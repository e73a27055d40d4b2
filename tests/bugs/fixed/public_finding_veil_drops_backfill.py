"""Seals are moved after a public finding. The new cluster is filled with only_if_newer, and veils the very text found public.
--control: the doubted edit is taken back after the finding."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main


def case():
    old, new, public = Cluster(), Cluster(), ("a", 1, "motion", "24-1")
    old.everywhere(public)
    old.seal("docket=24-cv-1138", quiet=True)
    old.send(("a", 1, "motion", "24-CV-1138"))
    if not CONTROL:
        old.send(public)
    old.client("seals", "settle", "a", "--public")
    old.send(public)
    assert carry_seals(old, new)
    print(
        new.write("keyword", [new.put("keyword", "a", 1, "motion", {"docket": "24-1"})], only_if_newer=True)
    )
    return new.text("a") is None and not new.doubts()


main(case)
