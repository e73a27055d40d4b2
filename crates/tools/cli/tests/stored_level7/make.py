"""Stores a cluster of release 0.6.0, with its holds, rules, receipts, backup and seals file.

    TIDEMARK=PROGRAM PYTHONPATH=tests/bugs/lib:crates/tools/cli/tests python THIS_FILE ARCHIVE.tar.zst

Each filing's id names its story. `record.json` has the holds and receipts, and what the release showed.
"""

import json
import sys
from typing import Any

from stored_veils import make as earlier
from stored_veils.make import SECOND_VECTOR, TEXTS, Cluster, store, view

earlier.HOST = "127.85.4.41"
DRAFT = 'The Court held that "Custody decides." Miranda v. Arizona, 384 U.S. 436, 444 (1966).'


def settle(cluster: Cluster, *words: str) -> None:
    cluster.client("seals", "withheld")
    cluster.client("seals", "settle", *words)


def file_all(cluster: Cluster, age: str) -> None:
    for story in "plain", "edited", "corrected", "patched", "deleted", "redacted":
        cluster.file(f"{age}-{story}", 1, "draft", "open")
    for story in "withheld", "released", "released-edit", "settled":
        cluster.file(f"{age}-{story}", 1, "draft", f"{age}-own")
    for story in "lifted", "through":
        cluster.file(f"{age}-{story}", 1, "draft", f"{age}-{story}")


def change_all(cluster: Cluster, age: str) -> None:
    cluster.file(f"{age}-edited", 2, "amended", "open")
    cluster.text(f"{age}-corrected", 1, "corrected", "open")
    cluster.vectors(f"{age}-corrected", 1, SECOND_VECTOR)
    patch = {"op": "patch", "id": f"{age}-patched", "revision": 1, "set": {"matter": "M-7"}}
    cluster.deliver("keyword", patch)
    cluster.client("seal", f"{age}-deleted", f"{age}-redacted", "--through", "1")
    cluster.file(f"{age}-redacted", 2, "public", "open")

    cluster.seal(f"{age}-own")
    cluster.file(f"{age}-latecomer", 1, "draft", f"{age}-OWN")
    cluster.file(f"{age}-released-edit", 2, "public", "open")
    settle(cluster, f"{age}-released", f"{age}-released-edit", "--public")
    settle(cluster, f"{age}-settled", "--sealed")
    cluster.seal(f"{age}-through", "--through", "1")
    cluster.file(f"{age}-through", 2, "public", f"{age}-through")
    cluster.seal(f"{age}-lifted")
    rules = cluster.must("GET", "/v1/seal-rules")["rules"]
    cluster.client("seals", "lift", next(it["id"] for it in rules if f"{age}-lifted" in json.dumps(it)))


def cite(cluster: Cluster) -> list[str]:
    asked = {"session": cluster.session(), "receipt": True, "timeout_ms": 30_000}
    return [
        cluster.cite(),
        cluster.cite("Miranda v. Arizona", ranking="legal", passages=1),
        cluster.must("POST", "/v1/search", {"cites": "miranda", **asked})["receipt"],
        cluster.must("POST", "/v1/search", {"like": "early-plain", **asked})["receipt"],
        cluster.must("POST", "/v1/check", {"text": DRAFT, **asked})["receipt"],
    ]


def outcome(cluster: Cluster, ids: list[str], receipts: list[str]) -> dict[str, Any]:
    opened = [cluster.must("POST", "/v1/receipts/open", {"receipt": it}) for it in receipts]
    withheld = json.loads(cluster.client("seals", "withheld", "--json"))["filings"]
    return {
        "view": view(cluster, ids),
        "opened": [{key: it.get(key) for key in ("hits", "withheld", "citations")} for it in opened],
        "withheld": sorted(it["id"] for it in withheld),
    }


def main(archive: str) -> None:
    cluster = Cluster(logs=3)
    for id in "miranda", "citing":
        fields = {"title": "Miranda v. Arizona", "citation": "384 U.S. 436"} if id == "miranda" else {}
        cluster.vectors(id, 1)
        cluster.deliver("keyword", cluster.put("keyword", id, 1, TEXTS[id], fields))
    file_all(cluster, "early")
    receipts = cite(cluster)
    change_all(cluster, "early")
    cluster.client("erase", "--wait", "--keep-withheld", "--yes")
    # Commits enough for Raft to save the state that has the early rules. Only its log has the late ones.
    while not (cluster.root / "log-1/raft/keyword/snapshot").exists():
        cluster.write("keyword", [{"op": "delete", "id": "never-put", "revision": 1}])

    file_all(cluster, "late")
    receipts += cite(cluster)
    holds = [cluster.hold("before the late changes")]
    cluster.admin("backup", "create", cluster.root / "backup")
    change_all(cluster, "late")
    receipts += cite(cluster)
    holds.append(cluster.hold("last"))
    cluster.admin("backup", "follow", cluster.root / "backup", "--once")
    cluster.client("seals", "export", cluster.root / "seals.jsonl")

    ids = sorted({put["op"]["id"] for put in cluster.puts})
    restored = Cluster()
    restored.admin("restore", cluster.root / "backup", "--accept-missing-seals")
    restored.client("open")
    record = {
        "ids": ids,
        "puts": cluster.puts,
        "receipts": receipts,
        "rules": cluster.must("GET", "/v1/seal-rules")["rules"],
        "holds": [{"at": at, "view": view(cluster, ids, at)} for at in holds],
        "stored": outcome(cluster, ids, receipts),
        "restored": outcome(restored, ids, receipts),
    }
    store(cluster, record, archive)


main(sys.argv[1])
