"""After a restore, an import of audit logs lacks the log of the gateway that took a seal. It succeeds, and the sealed filing
is shown once the cluster is opened. With --control it gets both logs."""

from tools_lib import CONTROL, Cluster, main, restored, run, shown


def case():
    old = Cluster(gateways=2)
    old.file("a", 1, "motion to dismiss", "24-1")
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    first, second = old.gateways
    first.child.terminate()
    first.child.wait(60)
    run("seal", "a", "--forever", "--url", "http://" + second.http)
    second.child.terminate()
    second.child.wait(60)

    new = restored(old, "--accept-missing-seals")
    logs = [first.log, second.log] if CONTROL else [first.log]
    if new.client("seals", "import", "--audit-log", *logs, check=False).returncode != 0:
        return False
    new.open()
    new.ids("motion")
    return shown(new, "motion") == ["a"]


main(case)
