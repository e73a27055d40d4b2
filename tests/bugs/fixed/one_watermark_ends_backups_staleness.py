"""An index had no watermarks. After a restore, one writer's first makes it look fresh, though another's edit is still lost.
With --control the other writer had sent one before the backup."""

import time

from sealing_lib import wait_for
from tools_lib import CONTROL, Cluster, main, restored, shown

LIMIT_SECONDS = 10


def case():
    old = Cluster()
    old.file("a", 1, "draft", "24-2000")
    if CONTROL:
        old.watermark(writer="editor")
    old.admin("backup", "create", old.folder + "/backup")
    old.file("a", 2, "correction", "24-2000")
    new = restored(old)
    new.client("open")
    time.sleep(LIMIT_SECONDS)
    new.watermark(writer="other")
    assert new.ids("draft") == ["a"]
    return wait_for(lambda: shown(new, "draft", max_staleness_ms=LIMIT_SECONDS * 1000), 8, pause=1)


main(case)
