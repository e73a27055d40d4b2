"""After a forced recovery has lost a rule, the follower takes it out of the backup, though it keeps the deletes.
--control: the surviving log node had both."""

import shutil

from doubts_lib import Cluster
from sealing_lib import wait_for
from tools_lib import CONTROL, main, restored, shown


def case():
    old = Cluster(logs=3, replicas=2)
    (*lost, survivor), (witness, peer) = old.logs, old.shards
    backup = old.folder + "/backup"
    old.everywhere(("sealed", 1, "filing", "1"), ("open", 1, "filing", "1"))
    old.admin("backup", "create", backup, quiet=True)
    if not CONTROL:
        survivor.kill(), peer.kill()
    old.write("keyword", [{"op": "delete", "id": "sealed", "revision": 1}])
    old.seal("docket=24-1")
    old.admin("backup", "follow", backup, "--once")

    for node in old.logs + old.shards:
        node.kill()
    for node in *lost, witness:
        shutil.rmtree(node.data)
    survivor.start(), peer.start()
    old.join = survivor.address
    recover = ("admin", "force-recovery", "--accept-data-loss", "--without", witness.address)
    assert wait_for(lambda: old.admin(*recover, check=False).returncode == 0, 60)
    assert wait_for(lambda: old.admin("backup", "follow", backup, "--once", check=False).returncode == 0, 60)

    new = restored(old, "--accept-missing-seals")
    new.everywhere(("later", 1, "filing", "24-1"))
    new.open()
    return shown(new, "filing") != ["open"]


main(case)
