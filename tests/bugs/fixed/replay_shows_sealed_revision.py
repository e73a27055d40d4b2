"""After a move, a writer without watermarks delivers a sealed revision again, and it is shown. With --control it sends one."""

import time

from nodes import commits, stamp
from tools_lib import CONTROL, Cluster, carry_seals, is_taken, main, shown, wait_for_expiry


def case():
    old, new, began = Cluster(), Cluster(), time.time()
    old.file("a", 1, "motion that names the informant", "24-1138")
    old.file("b", 1, "motion", "24-1138")
    at = commits(old.must("POST", "/v1/search", {"text": "motion"}))
    old.file("a", 2, "motion with the name removed", "24-2000")
    wait_for_expiry(old, at)
    old.client("seal", "--where", "docket=24-1138", "--through", 1, "--yes")
    carry_seals(old, new)
    time.sleep(1)
    new.watermark(writer="live-feed")
    time.sleep(1)
    watermark = {"writer": "backfill", "complete_through": stamp(began)} if CONTROL else {}
    is_taken(new, "a", 1, "motion that names the informant", "24-1138", **watermark)
    return bool(shown(new, "informant"))


main(case)
