"""A patch changes only a field, and `encode` makes the filing's vectors again. With --control there is no patch."""

import json
import os
import tempfile
from pathlib import Path

from sealing_lib import stamped
from tools_lib import CONTROL, Cluster, main

MODEL = Path(__file__).resolve().parents[3] / "crates/tools/encoder/tests/models/sentence"


def case():
    cluster = Cluster(dims=None, init=["--models", str(MODEL)])

    def encode():
        return json.loads(cluster.client("encode", "--threads", "1", "--json").stdout)["encoded"]

    cluster.file("a", 1, "water rights", "24-1", indexes=["keyword"])
    assert encode() == 1
    if not CONTROL:
        patch = {"op": "patch", "id": "a", "revision": 1, "set": {"court": "ca1"}}
        stamped(cluster, "keyword", [patch])
        assert cluster.read("a")["fields"]["court"] == "ca1"
    return encode() > 0


with tempfile.TemporaryDirectory() as cache:
    os.environ["TIDEMARK_CACHE"] = cache
    main(case)
