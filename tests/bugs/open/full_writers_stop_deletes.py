"""After a forced recovery, an index with 4,096 writers, which is the limit, refuses a delete. --control has 4,095 writers."""

import time
from concurrent.futures import ThreadPoolExecutor

from commands import tm, until
from known_lib import CONTROL, run
from nodes import Cluster, stamp


def main():
    c = Cluster(logs=3)
    c.load([dict(id="a")])

    def announce(number):
        c.write("keyword", [], writer=f"w{number}", complete_through=stamp(time.time()))

    def delete():
        body = {"ops": [{"op": "delete", "id": "a", "revision": 1}]}
        answer = c.call("POST", "/v1/indexes/keyword/write", body)
        return answer[0] not in (0, 503) and answer

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(announce, range(4095 if CONTROL else 4096)))
    time.sleep(1)
    for log in c.logs[1:]:
        log.kill()
    time.sleep(3)
    tm("admin", "force-recovery", "--accept-data-loss", "--join", c.logs[0].address)
    code, answer = until(delete, 30)
    print("the delete:", code, answer)
    assert code in (200, 413)
    return code == 413


run(main)
