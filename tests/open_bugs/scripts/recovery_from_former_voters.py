"""Two of three voters are down. force-recovery is given the cluster's first --join list, whose nodes are now spares. It exits 0
with a log from the spares' old files, though it reached the surviving voter. The cluster stays down, and the right command is refused.
--control gives the right command only. --return: instead of the right command, the two voters come back, and later one is drained."""

import atexit
import contextlib
import os
import subprocess
import sys
import time

from log_lab import BIN, INDEXES, Cluster, give_up, put, say, until

sys.excepthook = lambda *e: (sys.__excepthook__(*e), atexit._run_exitfuncs(), os._exit(2))
c = Cluster(logs=3, spares=3)


def voters():
    return {n for n, s in c.states().items() if s["voter"]}


def aside():
    return [n for n in c.logs[3:] if "set aside" in open(n.log).read()]


c.file("early", text="secret")
for n in c.logs[:3]:
    c.admin("drain", n.address)
    if not until(lambda: len(v := voters()) == 3 and n not in v, 60):
        give_up("the voter was not replaced")
for n in c.logs[:3]:
    c.admin("undrain", n.address)
time.sleep(3)
want = [f"late-{n}" for n in range(5)]
for id in want:
    c.file(id, text="secret")
if c.write("keyword", [{"op": "delete", "id": "early", "revision": 1}], wait="searchable")[0] != 200:
    give_up("no seal")
time.sleep(3)
say(c.show())
a, b, survivor = voters()
a.kill()
b.kill()
time.sleep(3)


def recover(join):
    return c.admin("force-recovery", "--accept-data-loss", join=join, timeout=20)


if "--control" not in sys.argv:
    say("force-recovery --join FIRST_THREE:", recover(c.join))
    time.sleep(10)
    say(c.show(), "search:", c.search(text="secret")[0], "set aside:", aside())
if "--return" in sys.argv:
    a.start()
    b.start()
    time.sleep(8)
    say("the voters are back:", c.show(), "search:", c.search(text="secret")[0], "set aside:", aside())
    if all(c.write(i, [put(i, "new", text="secret")])[0] == 200 for i in INDEXES):
        want.append("new")
        say("`new` is acknowledged")
    say("drain", a, c.admin("drain", a.address, join=survivor.address))
    time.sleep(12)
else:
    say(f"force-recovery --join {survivor} (the survivor):", recover(survivor.address))
    time.sleep(3)


def opened():
    return subprocess.run(
        [BIN, "open", "--url", "http://" + c.gateways[0].http], capture_output=True, text=True, timeout=15
    )


with contextlib.suppress(subprocess.TimeoutExpired):
    r = opened()
    say("open:", r.returncode, r.stdout, r.stderr[:200])
answer = until(lambda: (r := c.search(text="secret", limit=100))[0] == 200 and r, 15) or c.search(
    text="secret"
)
hits = sorted(h["id"] for h in answer[1].get("hits", []))
say(c.show(), "present voters that set their logs aside:", aside(), hits if answer[0] == 200 else answer)
sys.exit(0 if hits == want else 1)
