"""A rule that comes by `seals import` leaves a filing in doubt public, and nothing names it. With --control the docket is spelled plainly."""

from tools_lib import CONTROL, Cluster, carry_seals, main


def case():
    old, new = Cluster(), Cluster()
    old.client("seal", "--where", "docket=24-cv-1138", "--forever", "--yes")
    for c in old, new:
        print(c.file("a", 1, "motion", "24-cv-1138" if CONTROL else "24\u2013cv\u20131138"))
        c.watermark()
    ok = carry_seals(old, new)
    print(old.ids("motion"), new.search(text="motion"))
    return ok and new.ids("motion") == ["a"]


main(case)
