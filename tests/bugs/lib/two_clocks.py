"""What the scripts share in which two clusters' clocks disagree. They need libfaketime."""

import glob
import os
import subprocess
from collections.abc import Callable
from unittest import mock

import nodes
from known_lib import CONTROL


def skewed(seconds: int) -> Callable[[nodes.Cluster], None]:
    """For `Cluster(prepare=…)`: sets its log nodes' clocks ahead, unless this is the control."""
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert library, "libfaketime is not installed"
    faked = {
        "LD_PRELOAD": library[0],
        "FAKETIME": f"{seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }

    def prepare(cluster: nodes.Cluster) -> None:
        for log in [] if CONTROL else cluster.logs:
            log.start = mock.patch.dict(os.environ, faked)(log.start)

    return prepare


def tidemark(*words: str) -> None:
    subprocess.run([nodes.BIN, *words], check=True, timeout=100, stdin=subprocess.DEVNULL)


def on(cluster: nodes.Cluster, *words: str) -> None:
    tidemark(*words, "--url", f"http://{cluster.gateways[0].http}")


def file(cluster: nodes.Cluster, id: str, revision: int, docket: str) -> None:
    cluster.load([{"id": id, "revision": revision, "fields": {"docket": docket}}])


def cite(cluster: nodes.Cluster) -> str:
    answer = cluster.must("POST", "/v1/search", {"text": "filing", "receipt": True})
    assert answer["hits"], answer
    return answer["receipt"]


def hits(cluster: nodes.Cluster, receipt: str) -> list[dict]:
    return cluster.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]
