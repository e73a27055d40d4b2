"""A gateway's last log file is left out of an import. That succeeds, and the restored cluster shows a sealed filing.
With --control both files are given."""

import os

from tools_lib import CONTROL, Cluster, main, restored


def case():
    old = Cluster(prepare=lambda it: it.gateways[0].extra.extend(["--log-file", f"{it.folder}/last.log"]))
    first, last = f"{old.folder}/first.log", f"{old.folder}/last.log"
    for id in "a", "b":
        old.file(id, 1, "motion that names the informant", "24-2000")
    old.admin("backup", "create", old.folder + "/backup")
    old.client("seal", "a", "--through", 1, "--yes")
    os.rename(last, first)
    old.client("seal", "b", "--through", 1, "--yes")
    new = restored(old, "--accept-missing-seals")
    files = [first, last] if CONTROL else [first]
    if new.client("seals", "import", "--audit-log", *files, check=CONTROL).returncode:
        return False
    new.client("open")
    return "b" in new.ids("informant")


main(case)
