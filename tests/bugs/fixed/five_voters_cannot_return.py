"""Four of five voters are stopped cleanly, and the last two return. A majority runs, but the last was stopped with no majority
left to vouch for it. So nothing may be saved until `trust-disks` is run, and then nothing may be lost.

--control stops only three, and needs no command.
"""

import signal
import time

from known_lib import CONTROL, run
from nodes import Cluster
from voters_lib import resumes


def main():
    cluster = Cluster(logs=5)
    cluster.load([dict(id="a")])
    time.sleep(3)
    stopped = cluster.logs[: 3 if CONTROL else 4]
    for node in stopped:
        node.signal(signal.SIGTERM)
        node.child.wait(60)
        time.sleep(1)
    for node in stopped[2:]:
        node.start()
    return not resumes(cluster, is_word_needed=not CONTROL)


run(main)
