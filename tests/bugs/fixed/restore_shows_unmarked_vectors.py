"""After the backup two drafts are withheld and corrected. One correction has its own vectors, and the other is released whole.
A restore must not show the first draft's, and must keep those that the other uses. With --control the dense writer delivers first."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    old = Cluster()
    ids = ("own", "kept")
    old.everywhere(*[(id, 1, "informant", "open") for id in ids])
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    old.seal("docket=24-7")
    old.send(*[(id, 1, "informant", "24-7") for id in ids])
    own, kept = [(id, 2, "redacted", "open") for id in ids]
    old.everywhere(own)
    old.send(kept)
    old.release("own")
    old.release("kept", "--whole")
    old.admin("backup", "follow", old.folder + "/backup", "--once")
    new = restored(old, "--accept-missing-seals")
    new.client("open")
    if CONTROL:
        new.send(own, index="dense")
    new.send(own, kept)
    assert "kept" in shown(new, "redacted")
    read = new.read("own", "dense")
    return "vector" in read and read["revision"] == 1


main(case)
