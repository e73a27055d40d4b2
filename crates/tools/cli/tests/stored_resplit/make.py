"""Stores a cluster of 0.3.0 whose two replicas stopped at different points of 0.5.0's resplit.

    TIDEMARK=PROGRAM_OF_0.3.0 PYTHONPATH=tests/bugs/lib python THIS_FILE PROGRAM_OF_0.5.0 ARCHIVE.tar.zst

`shard-1` has been through the whole resplit, and `shard-2` through a part. `record.json` has the
holds from before, during and after it, each with the puts that it sees.
"""

import json
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path
from typing import Any

import nodes
from commands import until

HOST = "127.85.4.40"
FILINGS = 12_000
# One generation of rules or another splits each of these differently.
TEXTS = [
    "qualified immu\ufffenity barred the suit",
    "immunity1 arises under § 10(a) of the Act",
    "as we said in § 10, a State has immunity",
    "the fine was $1,000, not $1,000,000",
    "see 18 U.S.C. (Supp. V) § 1001 and §§ 1981-1988",
]


def lay_out(cluster: nodes.Cluster) -> None:
    """Names the nodes as `tidemark up` does, so that the Rust tests can start them."""
    for group in cluster.logs, cluster.shards, cluster.gateways:
        for number, node in enumerate(group, 1):
            node.name = f"{node.role}-{number}"
            node.data, node.log = f"{cluster.folder}/{node.name}", f"{cluster.folder}/{node.name}.log"
            node.address = node.address.replace("127.0.0.1", HOST)
    cluster.join = ",".join(node.address for node in cluster.logs)


def stop(group: list[nodes.Node]) -> None:
    for node in group:
        node.signal(signal.SIGTERM)
        node.child.wait()


def main(later_program: str, archive: str) -> None:
    cluster = nodes.Cluster(replicas=2, init=("--retention", "5s"), prepare=lay_out)
    root, first, second = Path(cluster.folder), *cluster.shards
    filings: dict[int, dict[str, Any]] = {}
    holds = []

    def put(numbers: range, revision: int) -> None:
        for number in numbers:
            text = TEXTS[(number + revision) % len(TEXTS)] + " costs" * (number % 7)
            filings[number] = cluster.put("keyword", f"f{number}", revision, text)
        cluster.write("keyword", [filings[number] for number in numbers], wait="searchable")

    def hold() -> None:
        at = cluster.must("POST", "/v1/holds", {"ttl_seconds": 315_000_000})["at"]
        holds.append({"at": at, "puts": list(filings.values())})

    def left() -> int:
        return int(cluster.must("GET", "/v1/status")["documents_to_resplit"])

    cluster.load([{"id": f"f{number}"} for number in range(FILINGS)], ("dense", "token"))
    put(range(FILINGS // 2), 1)
    put(range(FILINGS // 2, FILINGS), 1)
    hold()
    put(range(0, FILINGS, 9), 2)
    time.sleep(45)
    stop(cluster.gateways + cluster.shards + cluster.logs)

    nodes.BIN = later_program
    # Lag slows the resplit down, so that a checkpoint falls within it.
    second.extra = ["--apply-delay", "keyword=3s"]
    for node in [*cluster.logs, *cluster.gateways, second]:
        node.start()
    assert until(lambda: 0 < left() < FILINGS * 2 // 3, 120, 0.1)
    hold()
    time.sleep(7)
    assert left() > 0
    stop([second])
    first.start()
    put(range(0, FILINGS, 11), 3)
    assert until(lambda: left() == 0, 60, 0.3)
    hold()
    time.sleep(45)
    stop([*cluster.gateways, first, *cluster.logs])

    (root / "record.json").write_text(json.dumps(holds))
    settings = {"partitions": 1, "replicas": 2, "dense_dims": 4, "token_dims": 4, "retention_ms": 5000}
    layout = {
        "version": 2,
        "created": True,
        "settings": {**settings, "lag_bound_ms": 10_000, "models": None, "token_bits": 8},
        "nodes": [{"name": it.name, "role": it.role, "address": it.address} for it in cluster.nodes],
    }
    (root / "cluster.json").write_text(json.dumps(layout, indent=2))
    files = [
        it for it in sorted(root.rglob("*")) if (it.is_file() and it.parent != root) or it.suffix == ".json"
    ]
    with tarfile.open(root / "all.tar", "w") as tar:
        for path in files:
            tar.add(path, path.relative_to(root))
    subprocess.run(["zstd", "-19", "--long=27", root / "all.tar", "-o", archive], check=True)


main(*sys.argv[1:])
