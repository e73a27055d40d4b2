"""A gateway is killed while deletes are in flight. They are saved and in force, but no node's log names them. --control stops it with SIGTERM."""

import itertools
import re
import signal
import sys
import threading
import time
import traceback


def main():
    import nodes

    c, sent, numbers = nodes.Cluster(logs=3, gateways=2), [], itertools.count()

    def deleter():
        while True:
            sent.append(id := f"filing-{next(numbers)}")
            if (
                c.call(
                    "POST", "/v1/indexes/keyword/write", {"ops": [{"op": "delete", "id": id, "revision": 1}]}
                )[0]
                != 200
            ):
                return

    for _ in range(5):
        threads = [threading.Thread(target=deleter) for _ in range(8)]
        [t.start() for t in threads]
        time.sleep(0.5)
        c.gateways[0].signal(signal.SIGTERM if "--control" in sys.argv else signal.SIGKILL)
        c.gateways[0].child.wait()
        [t.join() for t in threads]
        c.gateways[0].start()
        assert c.ready(30)
    time.sleep(1)
    saved = [
        d["id"]
        for n in range(0, len(sent), 1000)
        for d in c.must("POST", "/v1/indexes/keyword/read", {"ids": sent[n : n + 1000]}, gateway=1)[
            "documents"
        ]
        if d["deleted_revision"]
    ]
    logged = set(re.findall(r"filing-\d+", "".join(open(n.log).read() for n in c.nodes)))
    assert len(saved) > 100
    lost = [id for id in saved if id not in logged]
    print(f"{len(saved)} deletes are in force; {len(lost)} of them are in no node's log: {lost[:5]}")
    return 1 if lost else 0


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
