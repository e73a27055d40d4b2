"""An import has saved a text, and its vectors land after a second import has begun. The second replaces the text, but its
vectors lose, so the new text has the old one's vectors.

With --control the first import's vectors land before the second begins."""

import json
import subprocess
import threading

from commands import until
from relay import relay
from tools_lib import CONTROL, NEW, Cluster, main

OLD_VECTOR, NEW_VECTOR, CORRECTED = [1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0]


def line(id, text, vector):
    return json.dumps({"id": id, "text": text, "vector": vector, "tokens": [vector]}) + "\n"


def axis(values):
    return values.index(max(values))


def case():
    cluster, may_land = Cluster(), threading.Event()

    def hold_vectors(path, body):
        if "keyword" not in path and b'"put"' in body and not CONTROL:
            may_land.wait()

    def start(url, lines):
        pipe = subprocess.Popen([NEW, "import", "-", "--url", url], stdin=subprocess.PIPE, text=True)
        pipe.stdin.write(lines)
        pipe.stdin.flush()
        return pipe

    def held(id):
        session = cluster.write("keyword", [])["session"]
        text, dense, token = (
            cluster.read(id, index, session=cluster.write(index, [], session=session)["session"])
            for index in ("keyword", "dense", "token")
        )
        return text["text"], axis(dense["vector"]), axis(token["tokens"][0])

    # The older import only corrects the vectors of "same", and that must stay.
    lines = line("changed", "draft", OLD_VECTOR) + line("same", "motion", CORRECTED)
    older = start(relay(cluster.gateways[0], hold_vectors), lines)
    older.stdin.close()
    assert until(lambda: cluster.read("same").get("text"), 40)
    assert not CONTROL or older.wait(60) == 0
    newer = start(cluster.url, line("first", "order", OLD_VECTOR))
    assert until(lambda: cluster.read("first", "token").get("tokens"), 40)
    may_land.set()
    assert older.wait(60) == 0
    lines = line("changed", "final", NEW_VECTOR) + line("same", "motion", OLD_VECTOR) * (not CONTROL)
    newer.communicate(lines)
    found = held("changed"), held("same")
    print(f"the texts and their vectors' axes are {found}, and the import exited with {newer.returncode}")
    return found != (("final", 1, 1), ("motion", 2, 2)) or (newer.returncode == 0) != CONTROL


main(case)
