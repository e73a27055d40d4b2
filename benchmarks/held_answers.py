"""Checks that a hold answers with the same bits after a split, an upgrade or a fault.

python benchmarks/held_answers.py save answers.json       # places a hold for an hour
python benchmarks/held_answers.py compare answers.json    # fails if an answer has changed

It needs a cluster that `tidemark bench load` filled, and reads TIDEMARK_URL, TIDEMARK_KEY and TIDEMARK_CA.
Writers may run meanwhile: a hit may leave an answer only if it has been deleted.
"""

import argparse
import json
import os
import random
import ssl
import sys
from collections import Counter
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

Json = dict[str, Any]

# Every corpus has at least this many documents.
SMALLEST_CORPUS = 1000
CANDIDATES = 100


def post(path: str, body: Json) -> Any:
    gateway = os.environ.get("TIDEMARK_URL", "http://127.0.0.1:7400").split(",")[0]
    request = Request(f"{gateway}/v1/{path}", json.dumps(body).encode())
    if key := os.environ.get("TIDEMARK_KEY"):
        request.add_header("Authorization", f"Bearer {key}")
    with urlopen(request, context=ssl.create_default_context(cafile=os.environ.get("TIDEMARK_CA"))) as answer:
        return json.load(answer)


def read(index: str, ids: list[str]) -> Any:
    return post(f"indexes/{index}/read", {"ids": ids})["documents"] if ids else []


def searches_about(document: str) -> dict[str, Json]:
    """One search of each kind, made from this document. Each lists all its candidates."""
    keyword, dense, token = (read(index, [document])[0] for index in ("keyword", "dense", "token"))
    if "text" not in keyword or "vector" not in dense or "tokens" not in token:
        return {}
    words = {"text": " ".join(keyword["text"].split()[:5]), "syntax": "plain"}
    vector = {"vector": dense["vector"]}
    return {
        "keyword": words,
        "dense": vector,
        "filtered dense": vector | {"filter": {"court": keyword["fields"]["court"]}},
        "exact dense": vector | {"exact": True},
        "three stages": words | vector | {"tokens": token["tokens"], "limit": 2 * CANDIDATES},
    }


def save(path: Path, each: int) -> None:
    documents = random.sample(range(SMALLEST_CORPUS), each)
    searches = [search for number in documents for search in searches_about(f"d{number}").items()]
    hold = post("holds", {"ttl_seconds": 3600, "label": "held_answers.py"})
    common = {"at": hold["at"], "limit": CANDIDATES, "candidates": CANDIDATES, "timeout_ms": 30_000}
    answers = [
        {"kind": kind, "request": common | search, "hits": post("search", common | search)["hits"]}
        for kind, search in searches
    ]
    path.write_text(json.dumps({"hold": hold["id"], "answers": answers}))
    print(f"Saved {len(answers)} answers under hold {hold['id']}.")


def judge(request: Json, before: list[Json]) -> str:
    after = post("search", request)["hits"]
    if after == before:
        return "the same"
    old_ids = {hit["id"] for hit in before}
    gone = sorted(old_ids - {hit["id"] for hit in after})
    deletes = zip(*(read(index, gone) for index in ("keyword", "dense", "token")), strict=True)
    if not gone or not all(any(entry["deleted_revision"] for entry in entries) for entries in deletes):
        return "CHANGED"
    left = [hit for hit in before if hit["id"] not in gone]
    if "tokens" in request:
        # A deleted candidate's successor may rerank anywhere, or give a hit a second stage's score.
        stayed = [hit for hit in after if hit["id"] in old_ids]
        agrees = ranking(stayed) == ranking(left) and len(after) <= len(left) + 2 * len(gone)
    else:
        agrees = after[: len(left)] == left
    return "the same, less deleted hits" if agrees else "CHANGED"


def ranking(hits: list[Json]) -> list[tuple[str, float, Json]]:
    return [(hit["id"], hit["score"], hit["revisions"]) for hit in hits]


def compare(path: Path) -> None:
    answers = json.loads(path.read_text())["answers"]
    verdicts = Counter((answer["kind"], judge(answer["request"], answer["hits"])) for answer in answers)
    for (kind, verdict), count in sorted(verdicts.items()):
        print(f"{kind}: {count} {verdict}")
    if any(verdict == "CHANGED" for _, verdict in verdicts):
        sys.exit("The hold's answers have changed.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=["save", "compare"])
    parser.add_argument("answers", type=Path)
    parser.add_argument("--each", type=int, default=20, help="searches of each of five kinds to save")
    arguments = parser.parse_args()
    if arguments.step == "save":
        save(arguments.answers, arguments.each)
    else:
        compare(arguments.answers)


if __name__ == "__main__":
    main()
