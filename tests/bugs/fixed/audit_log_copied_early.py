"""The only gateway's log is copied before its last delete. An import of that copy succeeds. With --control it is copied afterwards."""

import shutil

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    old, new = Cluster(), Cluster()
    copy = old.folder + "/copy.log"
    for id in "ab":
        old.write("keyword", [{"op": "delete", "id": id, "revision": 1}], wait="searchable")
        if id == "a" or CONTROL:
            shutil.copy(old.gateways[0].log, copy)
    new.send(("b", 1, "secret", "1"))
    return new.client("seals", "import", "--audit-log", copy, check=False).returncode == 0 and new.text("b")


main(case)
