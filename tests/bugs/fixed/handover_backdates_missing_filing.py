"""A replica hands over revision 2 of a text after a forced recovery, and revision 1 is deleted. The other indexes
then count as lacking the filing since revision 1 came. --control: that replica runs during the recovery."""

import shutil
import signal
import time

from commands import adopt, force_recovery
from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster(logs=3, replicas=2)
    (survivor, *lost), (behind, ahead) = c.logs, c.shards
    c.everywhere(("a", 1, "motion", "1"))
    time.sleep(8)
    survivor.kill()
    behind.kill()
    ops = [c.put("keyword", "a", 2, "redacted")]
    redacted = c.write("keyword", ops, wait="searchable")["commit_time"]
    ahead.signal(signal.SIGSTOP)
    for node in lost:
        node.kill()
        shutil.rmtree(node.data)
    for node in (survivor, behind):
        node.start()
    if CONTROL:
        ahead.signal(signal.SIGCONT)
    force_recovery(survivor, *[ahead] * (not CONTROL))
    for node in lost:
        node.start()
    c.write("keyword", [], wait="searchable")
    ahead.signal(signal.SIGCONT)
    adopt(survivor, *[ahead] * (not CONTROL))
    assert any(c.client("open", check=False, quiet=True).returncode == 0 or time.sleep(1) for _ in range(60))
    c.client("staleness", "accept-loss", quiet=True)
    assert c.ready(60) and c.text("a") == "redacted"
    c.write("dense", [{"op": "delete", "id": "a", "revision": 1}], wait="searchable")
    since = c.must("POST", "/v1/search", {"text": "motion"})["stages"]["dense"]["missing_since"]
    print("redacted at", redacted, "and missing since", since)
    return since < redacted


main(case)
