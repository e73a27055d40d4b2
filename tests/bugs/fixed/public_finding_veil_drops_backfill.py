"""Seals are moved after a whole release. The new cluster is filled with only_if_newer, and hides the very text that was released.
--control: the withheld edit is taken back after the release."""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main


def case():
    old, new, public = Cluster(), Cluster(), ("a", 1, "motion", "24-1")
    old.everywhere(public)
    old.seal("docket=24-cv-1138", quiet=True)
    old.send(("a", 1, "motion", "24-CV-1138"))
    if not CONTROL:
        old.send(public)
    old.release("a", "--whole")
    old.send(public)
    carry_seals(old, new)
    print(
        new.write("keyword", [new.put("keyword", "a", 1, "motion", {"docket": "24-1"})], only_if_newer=True)
    )
    return new.text("a") != "motion"


main(case)
