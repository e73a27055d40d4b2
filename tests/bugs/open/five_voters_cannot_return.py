"""Four of five voters are stopped cleanly, and the last two return. A majority runs, but nothing is saved.

--control stops only three.
"""

import signal
import time

from known_lib import CONTROL, run
from nodes import Cluster
from sealing_lib import wait_for


def main():
    cluster = Cluster(logs=5)
    cluster.write("keyword", [])
    time.sleep(3)
    stopped = cluster.logs[: 3 if CONTROL else 4]
    for node in stopped:
        node.signal(signal.SIGTERM)
        node.child.wait(60)
        time.sleep(1)
    for node in stopped[2:]:
        node.start()
    return not wait_for(lambda: cluster.call("POST", "/v1/indexes/keyword/write", {"ops": []})[0] == 200, 25)


run(main)
