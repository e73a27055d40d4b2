"""The admin's step after a forced recovery or `restore --accept-missing-seals`."""

import subprocess
import time

import nodes


def open_cluster(cluster, seconds=60):
    end = time.monotonic() + seconds
    while True:
        done = subprocess.run(
            [nodes.BIN, "open", "--url", "http://" + cluster.gateways[0].http],
            capture_output=True,
            text=True,
            timeout=90,
        )
        if done.returncode == 0:
            return
        assert time.monotonic() < end, done.stderr
        time.sleep(0.5)
