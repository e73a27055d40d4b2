"""A rule that comes by `seals import` leaves a filing in doubt public, and nothing names it. With --control the docket is spelled plainly."""

from tools_lib import CONTROL, Cluster, carry_seals, main


def case():
    old, new = Cluster(), Cluster()
    old.client("seal", "--where", "docket=24-cv-1138", "--forever", "--yes")
    new.file("a", 1, "motion", "24-cv-1138" if CONTROL else "24\u2013cv\u20131138")
    new.watermark()
    carry_seals(old, new)
    return new.ids("motion") == ["a"] or "a" not in new.doubts()


main(case)
