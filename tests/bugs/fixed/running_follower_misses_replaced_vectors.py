"""A follower runs while a draft is withheld, corrected and released, and no request names a past view. Then the cluster is lost.
The restored one shows the draft's vectors until the dense writer delivers. With --control the follower starts again before the loss."""

import subprocess
import time

from doubts_lib import Cluster
from nodes import BIN
from tools_lib import CONTROL, main, restored


def case():
    old = Cluster()
    backup = old.folder + "/backup"
    old.everywhere(("a", 1, "informant", "open"))
    old.admin("backup", "create", backup, quiet=True)
    with subprocess.Popen([BIN, "backup", "follow", backup, "--join", old.join]) as follower:
        try:
            time.sleep(3)
            old.seal("docket=24-7")
            old.send(("a", 1, "informant", "24-7"))
            old.everywhere(correction := ("a", 2, "redacted", "open"))
            old.release("a")
            time.sleep(3)
            assert follower.poll() is None
        finally:
            follower.terminate()
    if CONTROL:
        old.admin("backup", "follow", backup, "--once")
    new = restored(old, "--accept-missing-seals")
    new.client("open")
    assert new.text("a") is None
    new.send(correction)
    assert new.text("a") == "redacted"
    read = new.read("a", "dense")
    return "vector" in read and read["revision"] == 1


main(case)
