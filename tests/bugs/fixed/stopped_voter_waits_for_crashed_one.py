"""A voter is stopped cleanly, another crashes, and the first returns. A majority runs, but the first can't tell its disk from
an old one. So nothing may be saved until `trust-disks` is run, and then nothing may be lost.

--control stops the second one cleanly too, and needs no command.
"""

import signal
import time

from known_lib import CONTROL, run
from nodes import Cluster
from voters_lib import resumes


def main():
    cluster = Cluster(logs=3)
    cluster.load([dict(id="a")])
    first, second, _ = cluster.logs
    for voter, how in (first, signal.SIGTERM), (second, signal.SIGTERM if CONTROL else signal.SIGKILL):
        time.sleep(4)
        voter.signal(how)
        voter.child.wait(30)
    first.start()
    return not resumes(cluster, is_word_needed=not CONTROL)


run(main)
