"""E6: once a dead replica has been forgotten, `erase --wait` waits for ever instead of failing after a minute. --control: it is not forgotten."""

import subprocess
import sys
import time

import nodes

try:
    c = nodes.Cluster(replicas=2, init=("--retention", "5s"))
    c.load([dict(id=f"f{n}") for n in range(100)])
    c.shards[1].kill()
    time.sleep(7)
    c.write("keyword", [c.put("keyword", "later"), dict(op="delete", id="f1", revision=1)])
    if "--control" not in sys.argv:
        c.must("DELETE", f"/v1/nodes/{c.shards[1].address}")
    began = time.time()
    done = subprocess.run(
        [nodes.BIN, "erase", "--wait", "--yes", "--timeout", "170s", "--url", "http://" + c.gateways[0].http],
        capture_output=True,
        text=True,
    )
except Exception as error:
    print("set-up failed:", repr(error))
    sys.exit(2)
print(f"exit {done.returncode} after {time.time() - began:.0f} s:", done.stderr[-650:])
sys.exit(1 if time.time() - began >= 170 else 0)
