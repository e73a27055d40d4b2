"""On a link with a round trip of 0.7 s, a correction is imported two seconds after its draft was confirmed. It is reported
as lost to that draft. With --control the link is fast."""

import json
import time

from relay import relay
from tools_lib import CONTROL, Cluster, main, run


def case():
    cluster = Cluster()

    def travel(*_):
        time.sleep(0 if CONTROL else 0.35)

    url, file = relay(cluster.gateways[0], travel, travel), f"{cluster.folder}/a.jsonl"
    with open(file, "w") as lines:
        json.dump({"id": "a", "text": "corrected"}, lines)
    cluster.file("a", 1, "draft", "24-1")
    time.sleep(2)
    done = run("import", file, "--url", url, check=False)
    return done.returncode != 0 or cluster.read("a")["text"] != "corrected"


main(case)
