"""A writer takes its stamp, a piped import begins, and then the writer's correction is confirmed.
The import's later line replaces it, and nobody is told.

With --control the writer takes its stamp after the import has begun."""

import json
import subprocess

from commands import until
from tools_lib import CONTROL, NEW, Cluster, main


def case():
    cluster = Cluster()
    stamp = cluster.write("keyword", [])["commit"]
    pipe = subprocess.Popen([NEW, "import", "-", "--url", cluster.url], stdin=subprocess.PIPE, text=True)
    print(json.dumps({"id": "first", "text": "draft"}), file=pipe.stdin, flush=True)
    assert until(lambda: cluster.read("first").get("text"), 40)
    if CONTROL:
        stamp = cluster.write("keyword", [])["commit"]
    correction = cluster.put("keyword", "a", text="corrected")
    assert not cluster.write("keyword", [correction], stamp=stamp, wait="searchable")["superseded"]
    pipe.communicate(json.dumps({"id": "a", "text": "draft"}) + "\n")
    text = cluster.read("a", session=cluster.write("keyword", [])["session"])["text"]
    print(f"the index holds {text!r}, and the import exited with {pipe.returncode}")
    return text != "corrected"


main(case)
