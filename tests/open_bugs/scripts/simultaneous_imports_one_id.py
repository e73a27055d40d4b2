"""Two imports of different files named motion.txt, started together. --control: one after the other."""

import os
import subprocess
import sys

from single import ENV, TIDEMARK, URL, WORK, finish, judge, stored, up

up()
lost = 0
for k in range(60):
    running = []
    for who in "AB":
        os.makedirs(f"{WORK}/{k}{who}")
        open(f"{WORK}/{k}{who}/motion{k}.txt", "w").write("the motion of " + who)
    for who in "AB":
        running.append(
            subprocess.Popen(
                [TIDEMARK, "import", f"{WORK}/{k}{who}", "--blank-vectors", "--url", URL],
                env=dict(ENV, TIDEMARK_CACHE=f"{WORK}/cache{who}"),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )
        if "--control" in sys.argv:
            running[-1].wait()
    codes = [p.wait() for p in running]
    if 0 not in codes:
        sys.exit(2)
    lost += judge(f"round {k}: exit codes", codes != [0, 0], (codes, stored(f"motion{k}.txt")["text"]))
finish("rounds of 60 in which both exit 0 and one text is gone", lost)
