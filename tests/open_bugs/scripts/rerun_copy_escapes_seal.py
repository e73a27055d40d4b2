"""What an interrupted restore copied from the old cluster escapes a later seal when the restore is run again.
--rule: the later seal is a rule, and the vectors are sealed. --control: the first run is paused, not killed, so there is one run."""

import signal
import subprocess
import sys
import time

import nodes
from commands import doc, listed, on, say, shown, tm, until
from known_lib import CONTROL, run


def main():
    old, new = nodes.Cluster(init=["--retention", "1s"]), nodes.Cluster()
    backup, is_rule = old.folder + "/b", "--rule" in sys.argv
    old.load([doc("f", 1, "A")] + [dict(id=f"bulk{n}", text="padding") for n in range(20000)])
    tm("backup", "create", backup, "--join", old.join)

    def start():
        return subprocess.Popen(
            [nodes.BIN, "restore", backup, "--join", new.join, "--seals-from", old.join],
            stdout=subprocess.DEVNULL,
        )

    restore = start()
    try:
        assert until(lambda: listed(new, "A"), 30, 0.002) and restore.poll() is None
        restore.send_signal(signal.SIGSTOP if CONTROL else signal.SIGKILL)
        old.load([doc("f", 2, "B")], ["keyword"])
        time.sleep(4)
        on(old, "seal", "--where", "docket=A", "--forever", "--yes")
        if not CONTROL:
            restore.wait()
            restore = start()
            until(lambda: listed(new, "B") or restore.poll() is not None, 30, 0.002)
            assert restore.poll() is None
            restore.send_signal(signal.SIGSTOP)  # stands for a long restore
        old.load([doc("f", 3, "C"), doc("sibling", 1, "B")], ["keyword"])
        time.sleep(4)
        on(old, "seal", "--where", "docket=B", *(["--forever"] if is_rule else ["--through", "2"]), "--yes")
        restore.send_signal(signal.SIGCONT)
        assert restore.wait(60) == 0
    finally:
        restore.kill()
    before = shown(new)
    say("after the restore. old:", shown(old), "new:", before)
    new.load([doc("f", 3, "C")], ["keyword"])
    new.load([doc("f", 1, "A")], ["dense", "token"])
    say("after the writers. old:", shown(old), "new:", shown(new))
    return ("f", 2, "B") in before or shown(old) != shown(new)


run(main)
