"""A second run of a restore copies a public revision, and seals it under a rule that the old cluster lifted while that run was verifying the backup.
--control: the rule is lifted just before the second run."""

import glob
import json
import os
import signal
import subprocess
import time

import nodes
from commands import doc, listed, on, say, shown, tm, until
from known_lib import CONTROL, run


def main():
    old, new = nodes.Cluster(init=["--retention", "1s"]), nodes.Cluster()
    backup = old.folder + "/b"
    old.load(
        [doc("f", 1, "A")]
        + [dict(id=f"bulk{n}", text="padding " + os.urandom(200).hex()) for n in range(20000)]
    )
    rule = json.loads(on(old, "seal", "--where", "docket=B", "--forever", "--yes", "--json"))["rule"]["id"]
    tm("backup", "create", backup, "--join", old.join)

    def start():
        return subprocess.Popen(
            [nodes.BIN, "restore", backup, "--join", new.join, "--seals-from", old.join],
            stdout=subprocess.DEVNULL,
        )

    def files():
        return [open(f, "rb").read() for f in glob.glob(backup + "/*/seals")]

    def publish():
        on(old, "seals", "lift", rule)
        old.load([doc("f", 3, "B")], ["keyword"])

    restore = start()
    try:
        assert until(lambda: listed(new, "A"), 30, 0.002) and restore.poll() is None
        restore.kill()
        restore.wait()
        old.load([doc("f", 2, "C")], ["keyword"])
        time.sleep(4)
        on(old, "seal", "--where", "docket=A", "--forever", "--yes")
        if CONTROL:
            publish()
        before, restore = files(), start()
        if not CONTROL:
            assert until(lambda: files() != before, 30, 0.001)  # it has read the old cluster's seals
            restore.send_signal(signal.SIGSTOP)  # stands for a long check of the backup's files
            assert listed(new, "A")
            publish()
            restore.send_signal(signal.SIGCONT)
        assert restore.wait(60) == 0
    finally:
        restore.kill()
    say("rules:", [r["filter"] for r in new.must("GET", "/v1/seal-rules")["rules"]])
    new.load([doc("f", 3, "B")], ["keyword"])
    new.load([doc("f", 1, "A")], ["dense", "token"])
    say("after the writers. old:", shown(old), "new:", shown(new))
    return shown(old) != shown(new)


run(main)
