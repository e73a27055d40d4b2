"""A gateway is paused while it tests a put of revision 1 against a rule. Public revision 2 is confirmed through another gateway.
The first wakes, and destroys the filing. It must be shown after a release. --control pauses it before the put reaches it.
The shard's apply delay only widens the window in which the first gateway waits for its look-up."""

import signal
import threading
import time

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c = Cluster(gateways=2, prepare=lambda c: c.shards[0].extra.extend(["--apply-delay", "keyword=400ms"]))
    c.seal("docket=24-1138")
    for n in range(8):
        id = f"motion-{n}"
        old = {
            "ops": [c.put("keyword", id, 1, fields={"docket": "24-1138"})],
            "stamp": c.write("keyword", [])["commit"],
        }
        sender = threading.Thread(
            target=c.must, args=("POST", "/v1/indexes/keyword/write", old, 1), daemon=True
        )
        try:
            if CONTROL:
                c.gateways[1].signal(signal.SIGSTOP)
            sender.start()
            time.sleep(0.1 + 0.03 * n)
            c.gateways[1].signal(signal.SIGSTOP)
            c.send((id, 2, "public", "open"))
        finally:
            c.gateways[1].signal(signal.SIGCONT)
            sender.join(60)
        c.release(id, check=False)
        if c.text(id) != "public":
            return True
    return False


main(case)
