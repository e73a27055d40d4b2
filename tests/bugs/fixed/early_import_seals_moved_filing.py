"""Rules are imported before the writers have delivered an edit of a filing's fields, and the sweep seals its vectors.

--control: the edit is delivered to all three indexes.
"""

import subprocess
import time

import nodes
from known_lib import CONTROL, found, judge, run


def main():
    old, new = nodes.Cluster(init=("--retention", "1s")), nodes.Cluster()
    first = [{"id": "moved", "revision": 1, "fields": {"docket": "sealed"}}]
    edit = [{"id": "moved", "revision": 2, "fields": {"docket": "open"}}]
    edited = nodes.INDEXES if CONTROL else ["keyword"]
    old.load(first)
    new.load(first)
    old.load(edit, edited)
    time.sleep(5)

    file = f"{old.folder}/seals.jsonl"
    for cluster, *arguments in [
        (old, "seal", "--where", "docket=sealed", "--forever", "--yes"),
        (old, "seals", "export", file),
    ]:
        subprocess.run([nodes.BIN, *arguments, "--url", f"http://{cluster.gateways[0].http}"], check=True)
    url = ["--url", f"http://{new.gateways[0].http}"]
    imported = subprocess.run([nodes.BIN, "seals", "import", file, *url], capture_output=True, text=True)
    assert imported.returncode == 1 and "moved" in imported.stderr, imported
    new.load(edit, edited)
    subprocess.run([nodes.BIN, "seals", "settle", "moved", "--public", *url], check=True)
    time.sleep(1)
    hits = [found(cluster, "filing") for cluster in (old, new)]
    return judge("both clusters show the filing", hits == [["moved"]] * 2, hits)


run(main)
