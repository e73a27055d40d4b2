"""A filing was in a docket by mistake, left it before the seal, and is released. After a forced recovery its writer delivers it
again, and it is still shown. Any later restart of its shard then withholds it. With --control there was no recovery."""

import shutil
import time

from doubts_lib import Cluster
from tools_lib import CONTROL, main, run, shown


def recover(c):
    for log in c.logs[1:]:
        log.kill()
        shutil.rmtree(log.data)
    time.sleep(3)
    run("admin", "force-recovery", "--accept-data-loss", "--join", c.logs[0].address, quiet=True)
    for log in c.logs[1:]:
        log.start()
    time.sleep(8)
    c.client("open", check=False, quiet=True)
    assert c.ready(60)


def case():
    c, public = Cluster(logs=3), ("a", 2, "motion", "open")
    for filing in (("a", 1, "motion", "D"), public):
        c.everywhere(filing)
    c.seal("docket=D")
    c.release("a")
    if not CONTROL:
        recover(c)
    assert not c.everywhere(public)
    assert shown(c, "motion")
    c.shards[0].kill()
    c.shards[0].start()
    time.sleep(3)
    assert c.ready(60)
    print("in doubt:", sorted(c.doubts()))
    return not c.ids("motion")


main(case)
