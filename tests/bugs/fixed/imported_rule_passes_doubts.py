"""A rule that comes by `seals import` leaves a filing in doubt public, and nothing names it. With --control the docket is spelled plainly."""

import re

from tools_lib import CONTROL, Cluster, main


def case():
    old, new = Cluster(), Cluster()
    old.client("seal", "--where", "docket=24-cv-1138", "--forever", "--yes")
    new.file("a", 1, "motion", "24-cv-1138" if CONTROL else "24\u2013cv\u20131138")
    new.watermark()
    old.client("seals", "export", old.folder + "/seals.jsonl")
    done = new.client("seals", "import", old.folder + "/seals.jsonl", check=False)
    assert done.returncode == 1 and "a" in re.findall(r"^ (\S+) ", done.stderr, re.M), "it names no filing"
    return new.ids("motion") == ["a"]


main(case)
