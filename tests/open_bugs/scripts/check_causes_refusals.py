"""One of two gateways falls silent while `bench` and `check --shared` run. Are others' searches with a 5 s limit refused?"""

import atexit
import collections
import re
import signal
import subprocess
import time

import nodes
import views_lib
from views_lib import CONTROL


def main():
    c = nodes.Cluster(logs=1, partitions=1, replicas=1, gateways=2, dims=(64, 32))
    urls = ",".join(f"http://{g.http}" for g in c.gateways)

    def start(*words):
        child = subprocess.Popen(
            [nodes.BIN, *words, "--url", urls],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            cwd=c.folder,
        )
        atexit.register(child.kill)
        return child

    assert start("bench", "load", "--documents", "2000").wait(60) == 0
    bench = start(
        "bench",
        "run",
        "--searches",
        "50",
        "--writes",
        "100",
        "--writers",
        "2",
        "--seconds",
        "40",
        "--warm-up",
        "4",
        "--pagers",
        "0",
        "--checks",
        "2",
    )
    time.sleep(5)
    check = None if CONTROL else start("check", "--shared", "--duration", "35s", "--sessions", "2")
    named, answered = collections.Counter(), collections.Counter()

    def probe(phase, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            code, answer = c.search(gateway=1, text="filing", max_staleness_ms=5000)
            answered[phase, code if code == 200 else answer["error"]["code"]] += 1
            if code != 200 and answer["error"]["code"] == "too_stale":
                found = re.search(r'lacks the document "([a-z]*)', answer["error"]["message"])
                named[found[1] if found else answer["error"]["message"][:120]] += 1
            time.sleep(0.1)

    probe("before", 8)
    c.gateways[0].signal(signal.SIGSTOP)
    probe("silent", 20)
    c.gateways[0].signal(signal.SIGCONT)
    print(dict(answered), "; refusals by the start of the id that they name:", dict(named))
    print(
        *[
            line
            for line in bench.communicate(timeout=100)[0].splitlines()
            if "needless" in line or "true lag" in line.lower()
        ],
        sep="\n",
    )
    if check:
        check.communicate(timeout=100)
    return bool(named)


views_lib.run(main)
