"""Stores a cluster of release 0.5.0 that has every state of its seals, and records what that release shows.

    TIDEMARK=PROGRAM PYTHONPATH=tests/bugs/lib python THIS_FILE ARCHIVE.tar.zst

Each filing's id names its story. The `early-` ones pass through an erasure, a forced recovery and a split,
and the `late-` ones come after those. A text with the word "secret" is one that a seal covers.

| In the archive | What it is |
| --- | --- |
| `cluster.json`, and a folder for each node | The stopped cluster, in a refill |
| `backup-before`, `backup` | Backups from before the late seals, and from the end |
| `seals.jsonl`, `audit.log` | Its seals file, and its gateway's log |
| `record.json` | Every put in order, the receipts and holds, and what the release showed |
"""

import json
import shutil
import signal
import subprocess
import sys
import tarfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nodes
from commands import cli, tm, until, url
from nodes import INDEXES

HOST = "127.85.4.39"
TEN_YEARS = 315_000_000
FIRST_VECTOR, SECOND_VECTOR = [1.0, 0.0, 0.0, 0.0], [0.5, 0.5, 0.0, 0.0]

# Texts that one word rule or another reads differently, and searches that tell.
TEXTS = {
    "subsection": "The claim arises under § 10(a) of the Act and 42 U.S.C. § 1983(b)(2).",
    "no-subsection": "As we said in § 10, a State may regulate. Id., at 10, a State did.",
    "thousand": "The fine was $1,000 and costs.",
    "million": "The award was $1,000,000 and costs of $1,000.50.",
    "section": "Relief lies under § 54 of the code.",
    "hyphenated-section": "Relief lies under § 20-54 of the code, and §§ 1-5, 7-9.",
    "code": "Three judges sat under 28 U.S.C. § 380.",
    "code-reversed": "Three judges sat under U.S.C., Tit. 28, § 380.",
    "note": "See 8 U.S.C. § 1101 note.",
    "footnote": "The right to remain [FN1] silent is [[Page 81301]] well settled.",
    "bracket": "[T]he consti-\ntutional question is [a]ban-\ndoned.",
    "miranda": "384 U.S. 436 (1966) MIRANDA v. ARIZONA. "
    "*437 The warning must be given. *444 Custody decides.",
    "citing": "Under Miranda v. Arizona, 384 U.S. 436, 444 (1966), the warning must be given.",
}
QUERIES = [
    "§ 10(a)",
    '"$1,000"',
    "§ 54",
    "§ 20-54",
    "§ 3",
    "28 U.S.C. § 380",
    "§ 1101 note",
    '"remain silent"',
    "abandoned constitutional",
    "384 U.S. 436",
    "Miranda v. Arizona",
    "warning",
]


class Cluster(nodes.Cluster):
    """Named and laid out as `tidemark up` does it, so that the Rust tests can start it."""

    def __init__(self, logs: int = 1, free_shards: int = 0) -> None:
        def lay_out(_: object) -> None:
            self.shards += [nodes.Node("shard", "", self.folder) for _ in range(free_shards)]
            self.nodes = self.logs + self.shards + self.gateways
            for group in self.logs, self.shards, self.gateways:
                for number, node in enumerate(group, 1):
                    node.name = f"{node.role}-{number}"
                    node.data, node.log = f"{self.folder}/{node.name}", f"{self.folder}/{node.name}.log"
                    node.address = node.address.replace("127.0.0.1", HOST)
            self.join = ",".join(node.address for node in self.logs)

        super().__init__(logs=logs, init=("--retention", "5s"), prepare=lay_out)
        self.root = Path(self.folder)
        self.puts: list[dict[str, Any]] = []

    def client(self, *words: str | Path, may_fail: bool = False) -> str:
        status, said = cli(*map(str, words), *url(self))
        assert status == 0 or may_fail, (words, said)
        return str(said)

    def admin(self, *words: str | Path) -> None:
        tm(*map(str, words), "--join", self.join)

    def deliver(self, index: str, op: dict[str, Any]) -> None:
        self.puts.append({"index": index, "op": op})
        self.write(index, [op], stamp=self.write(index, [])["commit"], wait="searchable")

    def text(self, id: str, revision: int, word: str, docket: str) -> None:
        self.deliver("keyword", self.put("keyword", id, revision, f"motion {word}", {"docket": docket}))

    def vectors(self, id: str, revision: int, vector: list[float] = FIRST_VECTOR) -> None:
        self.deliver("dense", {"op": "put", "id": id, "revision": revision, "vector": vector})
        self.deliver("token", {"op": "put", "id": id, "revision": revision, "tokens": [vector]})

    def file(self, id: str, revision: int, word: str, docket: str) -> None:
        self.vectors(id, revision, FIRST_VECTOR if revision == 1 else SECOND_VECTOR)
        self.text(id, revision, word, docket)

    def seal(self, docket: str, *how: str) -> None:
        self.client("seal", "--where", f"docket={docket}", *(how or ["--forever"]), "--yes")

    def settle(self, finding: str, *ids: str) -> None:
        self.client("seals", "doubts")
        self.client("seals", "settle", *ids, finding)

    def session(self) -> str:
        session = "0.0.0"
        for index in INDEXES:
            session = self.write(index, [], session=session, wait="searchable")["session"]
        return session

    def find(self, text: str, **more: object) -> Any:
        return self.must("POST", "/v1/search", {"text": text, "limit": 200, "timeout_ms": 30_000, **more})

    def cite(self, text: str = "motion", **more: object) -> str:
        return str(self.find(text, session=self.session(), receipt=True, snippets=True, **more)["receipt"])

    def hold(self, label: str) -> Any:
        self.session()
        return self.must("POST", "/v1/holds", {"label": label, "ttl_seconds": TEN_YEARS})["at"]


def wait(what: str, test: Callable[[], object]) -> None:
    assert until(test, 120, 0.3), what


def file_before_the_seals(cluster: Cluster, age: str) -> None:
    for story in "plain", "edited", "moved-in":
        cluster.file(f"{age}-{story}", 1, "public", "open")
    cluster.file(f"{age}-edited", 2, "amended", "open")
    for story in "deleted", "redacted", *VEILED:
        cluster.file(f"{age}-{story}", 1, "secret", "open")
    for story, docket in {
        "swept": "own",
        "moved-out": "own",
        "ended": "ended",
        "ended-redacted": "ended",
        "traced": "traced",
        "traced-edited": "traced",
        "traced-redacted": "traced",
        "lifted": "lifted",
        "imported-match": "imported",
    }.items():
        cluster.file(f"{age}-{story}", 1, "secret", f"{age}-{docket}")


VEILED = [
    "veiled",
    "veiled-corrected",
    "veiled-new-vectors",
    "veiled-higher-text",
    "veiled-higher",
    "veiled-resent",
]


def seal_in_every_way(cluster: Cluster, age: str) -> None:
    own = f"{age}-own"
    cluster.client("seal", f"{age}-deleted", f"{age}-redacted", "--through", "1")
    cluster.file(f"{age}-redacted", 2, "public", "open")
    cluster.file(f"{age}-moved-out", 2, "public", "open")
    cluster.seal(own)

    for story in VEILED:
        cluster.text(f"{age}-{story}", 1, "secret", own)
    for story in "corrected", "new-vectors", "resent":
        cluster.text(f"{age}-veiled-{story}", 1, "public", "open")
    cluster.vectors(f"{age}-veiled-new-vectors", 1, SECOND_VECTOR)
    cluster.text(f"{age}-veiled-higher-text", 2, "public", "open")
    cluster.file(f"{age}-veiled-higher", 2, "public", "open")
    cluster.text(f"{age}-veiled-resent", 1, "secret", "open")

    cluster.file(f"{age}-moved-in", 2, "secret", own)
    for story in "quiet", "quiet-edited", "quiet-found-public":
        cluster.file(f"{age}-{story}", 1, "secret", own)
    for story in "doubted", "found-public-edited", "found-public-corrected", "found-sealed":
        cluster.file(f"{age}-{story}", 1, "secret", own.upper())
    cluster.file(f"{age}-found-public", 1, "public", own.upper())
    cluster.file(f"{age}-quiet-edited", 2, "secret", "open")
    cluster.text(f"{age}-found-public-corrected", 1, "public", "open")
    for story in "quiet-found-public", "found-public-edited":
        cluster.file(f"{age}-{story}", 2, "public", "open")
    public = "quiet-found-public", "found-public", "found-public-edited", "found-public-corrected"
    cluster.settle("--public", *(f"{age}-{story}" for story in public))
    cluster.settle("--sealed", f"{age}-found-sealed")

    for docket in "ended", "traced":
        cluster.seal(f"{age}-{docket}", "--through", "1")
        cluster.file(f"{age}-{docket}-redacted", 2, "public", "open")
    cluster.file(f"{age}-ended-latecomer", 1, "public", f"{age}-ended")
    cluster.seal(f"{age}-traced")
    cluster.file(f"{age}-traced-edited", 2, "secret", "open")

    cluster.seal(f"{age}-lifted")
    rules = cluster.must("GET", "/v1/seal-rules")["rules"]
    cluster.client("seals", "lift", next(it["id"] for it in rules if f"{age}-lifted" in json.dumps(it)))
    cluster.file(f"{age}-lifted-latecomer", 1, "public", f"{age}-lifted")
    import_seals(cluster, age)


def import_seals(cluster: Cluster, age: str) -> None:
    """It leaves the cluster in a refill."""
    other, docket = Cluster(), f"{age}-imported"
    other.seal(docket)
    for story in "imported-veil", "imported-veil-corrected":
        for each in other, cluster:
            each.file(f"{age}-{story}", 1, "secret", "open")
        other.text(f"{age}-{story}", 1, "secret", docket)
    for each in other, cluster:
        each.text(f"{age}-imported-veil-corrected", 1, "public", "open")
    other.client("seals", "export", other.root / "seals.jsonl")
    cluster.client("seals", "import", other.root / "seals.jsonl", may_fail=True)
    other.stop()
    cluster.file(f"{age}-refilled-match", 1, "secret", f"{age}-own")
    cluster.file(f"{age}-refilled-ended", 1, "secret", f"{age}-ended")


def force_recovery(cluster: Cluster) -> None:
    """The surviving log node lacks two veils and a correction, which the shard gives back."""
    *lost, survivor = cluster.logs
    for story in "handed-over", "handed-over-corrected":
        cluster.file(story, 1, "secret", "open")
    cluster.session()
    survivor.kill()
    for story in "handed-over", "handed-over-corrected":
        cluster.text(story, 1, "secret", "early-own")
    cluster.text("handed-over-corrected", 1, "public", "open")
    last = "last-before-the-recovery"
    cluster.file(last, 1, "public", "open")

    def is_saved() -> bool:
        try:
            return any(last.encode() in it.read_bytes() for it in cluster.root.glob("shard-*/**/*.segment"))
        except FileNotFoundError:
            return False

    wait("the shard saves the writes", is_saved)
    stop(cluster.gateways + cluster.shards)
    for node in lost:
        node.kill()
    for node in survivor, *cluster.shards, *cluster.gateways:
        node.start()
    recover = "admin", "force-recovery", "--accept-data-loss", "--join", survivor.address
    wait("the recovery is forced", lambda: cli(*recover)[0] == 0)
    for node in lost:
        shutil.rmtree(node.data)
        node.start()
    for words in ("seals", "confirm"), ("staleness", "accept-loss"), ("open",):
        until(lambda words=words: cli(*words, *url(cluster))[0] == 0, 30, 0.3) or cluster.client(*words)
    assert cluster.ready(120)


def stop(group: list[nodes.Node]) -> None:
    for node in group:
        node.signal(signal.SIGTERM)
        node.child.wait(60)


def view(cluster: Cluster, ids: list[str], at: dict[str, int] | None = None) -> dict[str, Any]:
    """What a search and the reads of each index show, now or under a hold."""
    session = cluster.session()

    def read(index: str) -> Any:
        pin = {"at": at[index]} if at else {"session": session}
        return cluster.must("POST", f"/v1/indexes/{index}/read", {"ids": ids, **pin})["documents"]

    hits = cluster.find("motion", **({"at": at} if at else {"session": session}))["hits"]
    return {"shown": sorted(hit["id"] for hit in hits), **{index: read(index) for index in INDEXES}}


def outcome(cluster: Cluster, ids: list[str], receipts: list[str]) -> dict[str, Any]:
    opened = [cluster.must("POST", "/v1/receipts/open", {"receipt": it})["hits"] for it in receipts]
    doubts = json.loads(cluster.client("seals", "doubts", "--json"))["filings"]
    return {**view(cluster, ids), "opened": opened, "doubts": sorted(str(it["id"]) for it in doubts)}


def readings(cluster: Cluster, **pin: object) -> dict[str, Any]:
    def answer(query: str) -> Any:
        found = cluster.find(query, ranking="legal", passages=1, **pin)
        return {"hits": found["hits"], "understood": found["understood"]}

    return {query: answer(query) for query in QUERIES}


def outcomes_elsewhere(old: Cluster, ids: list[str], receipts: list[str]) -> dict[str, Any]:
    def restored(backup: str, *options: str) -> Cluster:
        new = Cluster()
        new.admin("restore", old.root / backup, *options)
        return new

    last = restored("backup", "--accept-missing-seals")
    followed = restored("backup-before", "--seals-from", old.join)
    audited = restored("backup-before", "--accept-missing-seals")
    audited.client("seals", "import", "--audit-log", old.root / "audit.log", may_fail=True)
    imported = Cluster()
    imported.client("seals", "import", old.root / "seals.jsonl", may_fail=True)
    for put in old.puts:
        imported.deliver(put["index"], put["op"])
    for new in last, followed, audited, imported:
        new.client("open")
    return {
        "restored": outcome(last, ids, receipts),
        "restored with the cluster's seals": outcome(followed, ids, receipts),
        "restored with the audit log": outcome(audited, ids, receipts),
        "imported": outcome(imported, ids, []),
    }


def live(cluster: Cluster) -> tuple[list[str], dict[str, Any]]:
    """Returns the receipts and holds that were taken on the way."""
    for id, text in TEXTS.items():
        title = "Miranda v. Arizona" if id == "miranda" else f"In re {id}"
        fields = {"title": title, **({"citation": "384 U.S. 436"} if id == "miranda" else {})}
        cluster.vectors(id, 1)
        cluster.deliver("keyword", cluster.put("keyword", id, 1, text, fields))
    file_before_the_seals(cluster, "early")
    receipts = [cluster.cite()]
    seal_in_every_way(cluster, "early")
    cluster.client("seals", "caught-up")
    cluster.client("erase", "--wait")
    receipts.append(cluster.cite())
    holds = {"before the recovery": cluster.hold("before the recovery")}
    force_recovery(cluster)
    cluster.admin("admin", "split", "--by", "2", "--wait")
    # Commits enough for Raft to save the state that has the early rules. Only its log has the late ones.
    snapshot = cluster.root / "log-1/raft/keyword/snapshot"
    while not snapshot.exists():
        cluster.write("keyword", [{"op": "delete", "id": "never-put", "revision": 1}])

    file_before_the_seals(cluster, "late")
    receipts.append(cluster.cite())
    holds["before the late seals"] = cluster.hold("before the late seals")
    cluster.admin("backup", "create", cluster.root / "backup-before")
    seal_in_every_way(cluster, "late")
    cluster.client("seals", "refill")
    receipts += [cluster.cite(), cluster.cite('§ 54 OR "$1,000" OR § 10(a)', passages=1)]
    holds["last"] = cluster.hold("last")
    cluster.admin("backup", "create", cluster.root / "backup")
    cluster.client("seals", "export", cluster.root / "seals.jsonl")
    return receipts, holds


def store(cluster: Cluster, record: dict[str, Any], archive: str) -> None:
    stop(cluster.gateways + cluster.shards + cluster.logs)
    (cluster.root / "record.json").write_text(json.dumps(record))
    settings = {"partitions": 1, "replicas": 1, "dense_dims": 4, "token_dims": 4, "retention_ms": 5000}
    layout = {
        "version": 2,
        "created": True,
        "settings": {**settings, "lag_bound_ms": 10_000, "models": None, "token_bits": 8},
        "nodes": [{"name": it.name, "role": it.role, "address": it.address} for it in cluster.nodes],
    }
    (cluster.root / "cluster.json").write_text(json.dumps(layout, indent=2))

    files = [it for it in sorted(cluster.root.rglob("*")) if it.is_file()]
    logs = {Path(node.log) for node in cluster.nodes}
    with tarfile.open(cluster.root / "all.tar", "w") as tar:
        for path in files:
            if path not in logs:
                tar.add(path, path.relative_to(cluster.root))
    subprocess.run(["zstd", "-19", "--long=27", cluster.root / "all.tar", "-o", archive], check=True)


def main(archive: str) -> None:
    cluster = Cluster(logs=3, free_shards=2)
    receipts, holds = live(cluster)
    stop(cluster.gateways)
    shutil.copy(cluster.gateways[0].log, cluster.root / "audit.log")
    cluster.gateways[0].start()
    assert cluster.ready(120)

    ids = sorted({put["op"]["id"] for put in cluster.puts})
    record = {
        "puts": cluster.puts,
        "receipts": receipts,
        "rules": cluster.must("GET", "/v1/seal-rules")["rules"],
        "holds": {
            label: {"at": at, **view(cluster, ids, at), "readings": readings(cluster, at=at)}
            for label, at in holds.items()
        },
        "readings": readings(cluster, session=cluster.session()),
        "outcomes": {"stored": outcome(cluster, ids, receipts), **outcomes_elsewhere(cluster, ids, receipts)},
    }
    store(cluster, record, archive)


if __name__ == "__main__":
    main(sys.argv[1])
