"""A seals import after a restore seals a revision that the restore had replaced. --control: it waits out the retention."""

import signal
import subprocess
import time

import nodes
from known_lib import CONTROL, found, judge, run
from lost_writes import command, until


def filing(id, revision, docket, text="filing"):
    return {"id": id, "revision": revision, "fields": {"docket": docket}, "text": text}


def url(cluster):
    return "--url", f"http://{cluster.gateways[0].http}"


def seal_during_restore(old, new, backup):
    """The signals only place the seal between the restore's puts and its last reading of the seals."""
    restore = subprocess.Popen([nodes.BIN, "restore", backup, "--join", new.join, "--seals-from", old.join])
    try:
        while not new.must("POST", "/v1/indexes/keyword/list", {"filter": {"docket": "B"}})["documents"]:
            assert restore.poll() is None, "the restore ended too soon"
        old.logs[0].signal(signal.SIGSTOP)
        time.sleep(4)
        restore.send_signal(signal.SIGSTOP)
        old.logs[0].signal(signal.SIGCONT)
        assert old.ready(60)
        command("seal", "--where", "docket=A", "--forever", *url(old))
        restore.send_signal(signal.SIGCONT)
        assert restore.wait(100) == 0
    finally:
        restore.kill()


def main():
    old, new = nodes.Cluster(init=["--retention", "1s"]), nodes.Cluster(init=["--retention", "15s"])
    backup, seals = f"{old.folder}/backup", f"{old.folder}/seals"
    old.load([filing("moved", 1, "A", "informant"), *(filing(f"other{n}", 1, "B") for n in range(3))])
    # So that the restore takes a moment.
    old.load([filing(f"bulk{n}", 1, "B") for n in range(60_000)], ["token"])
    command("backup", "create", backup, "--join", old.join)
    old.load([filing("moved", 2, "B", "redacted")], ["keyword"])
    time.sleep(5)
    seal_during_restore(old, new, backup)
    assert until(lambda: found(new, "redacted"), 10) == ["moved"]
    if CONTROL:
        time.sleep(25)
    command("seals", "export", seals, *url(old))
    command("seals", "import", seals, *url(new))
    time.sleep(2)
    assert found(old, "redacted") == ["moved"]
    hits = found(new, "redacted")
    assert hits is not None, "the search was refused"
    return judge("the new cluster still finds the public filing", hits == ["moved"], hits)


run(main)
