"""A voter is stopped cleanly, another crashes, and the first returns. A majority runs, but nothing is saved.

--control stops the second one cleanly too.
"""

import signal
import time

from known_lib import CONTROL, run
from nodes import Cluster
from sealing_lib import wait_for


def main():
    cluster = Cluster(logs=3)
    cluster.write("keyword", [])
    first, second, _ = cluster.logs
    for voter, how in (first, signal.SIGTERM), (second, signal.SIGTERM if CONTROL else signal.SIGKILL):
        time.sleep(4)
        voter.signal(how)
        voter.child.wait(30)
    first.start()
    is_saved = wait_for(lambda: cluster.call("POST", "/v1/indexes/keyword/write", {"ops": []})[0] == 200, 25)
    assert first.child.poll() is None, "the voter did not start"
    return not is_saved


run(main)
