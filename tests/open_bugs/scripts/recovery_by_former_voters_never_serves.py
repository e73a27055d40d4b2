"""All present voters are lost for good. The survivors are former voters, now spares, and are in every node's --join. force-recovery
names them, as the runbook says, and exits 0; but no node finds the new leader. --control: one present voter survives, and is named."""

import atexit
import os
import sys
import time

from log_lab import Cluster, give_up, say, until

sys.excepthook = lambda *e: (sys.__excepthook__(*e), atexit._run_exitfuncs(), os._exit(2))
CONTROL = "--control" in sys.argv
c = Cluster(logs=3, spares=3)


def voters():
    return {n for n, s in c.states().items() if s["voter"]}


for n in c.logs[:3]:
    c.admin("drain", n.address)
    if not until(lambda: len(v := voters()) == 3 and n not in v, 60):
        give_up("the voter was not replaced")
for n in c.logs[:3]:
    c.admin("undrain", n.address)
time.sleep(3)
c.file("late")
time.sleep(3)
say(c.show())
for n in c.logs[3 + CONTROL :]:
    n.kill()
time.sleep(3)
code, text = c.admin("force-recovery", "--accept-data-loss", join=c.logs[3].address if CONTROL else c.join)
say("force-recovery:", code, text)


def writes():
    return c.write("keyword", [{"op": "delete", "id": "x", "revision": 1}])[0] == 200


works = until(writes, 60)
say("takes a delete:", works, c.show())
if not works:
    say("again:", c.admin("force-recovery", "--accept-data-loss", join=c.join))
    say(open(c.gateways[0].log).read().splitlines()[-1][:400])
    for n in [n for n in c.nodes if n.child]:
        n.kill()
        n.start()
    say("after a restart of every node, takes a delete:", until(writes, 30), c.show())
sys.exit(0 if works else 1)
