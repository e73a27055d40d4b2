"""Measures nDCG@10 on SciFact: BM25 alone, the three stages, and an exact float pipeline with the same model.

    pip install sentence-transformers
    python benchmarks/scifact.py target/release/tidemark SCIFACT_FOLDER

The folder holds BEIR's corpus.jsonl.gz, queries.jsonl and qrels.tsv. The first two figures come from a real
cluster, through `tidemark import` and text-only searches. The float pipeline shares no code with Tidemark.
Fails unless the three stages beat BM25 and come within 0.01 of the float pipeline.
"""

import argparse
import gzip
import itertools
import json
import math
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

MODEL = "sentence-transformers/all-MiniLM-L6-v2"
CANDIDATES = 100
TOKEN_DIMS = 128

Floats = NDArray[np.float32]
Rankings = list[list[str]]


def ndcg_at_10(rankings: Rankings, relevant: list[set[str]]) -> float:
    def gain(ranks: list[int]) -> float:
        return sum(1 / math.log2(rank + 2) for rank in ranks if rank < 10)

    found = [
        [rank for rank, id in enumerate(ids) if id in wanted]
        for ids, wanted in zip(rankings, relevant, strict=True)
    ]
    return float(
        np.mean(
            [
                gain(ranks) / gain(list(range(len(wanted))))
                for ranks, wanted in zip(found, relevant, strict=True)
            ]
        )
    )


@contextmanager
def cluster(program: str) -> Iterator[str]:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "up", "--dir", folder, "--http", address, "--models", "default"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                assert up.stdout and "ready" in up.stdout.readline(), "the cluster did not start"
                yield f"http://{address}"
            finally:
                up.terminate()


def search(url: str, texts: list[str], keyword_only: bool) -> Rankings:
    rankings, seconds = [], []
    for text in texts:
        body = {"text": text, "syntax": "plain", "keyword_only": keyword_only, "timeout_ms": 60_000}
        started = time.monotonic()
        with urllib.request.urlopen(f"{url}/v1/search", json.dumps(body).encode()) as answer:
            rankings.append([hit["id"] for hit in json.load(answer)["hits"]])
        seconds.append(time.monotonic() - started)
    median, p99 = np.percentile(seconds, [50, 99]) * 1000
    print(f"Searches with keyword_only={keyword_only}: median {median:.0f} ms, p99 {p99:.0f} ms", flush=True)
    return rankings


@cache
def reference_model() -> Any:
    import torch
    from sentence_transformers import SentenceTransformer

    torch.set_num_threads(1)
    torch.set_grad_enabled(False)
    return SentenceTransformer(MODEL, device="cpu")


def unit(rows: Floats) -> Floats:
    lengths: Floats = np.linalg.norm(rows, axis=-1, keepdims=True)
    return rows / lengths


def encode(text: str) -> tuple[NDArray[np.int64], Floats]:
    """The word pieces and the model's output for each, over windows of equal length."""
    import torch

    model = reference_model()
    tokenizer = model.tokenizer
    ids = tokenizer(text, add_special_tokens=False, verbose=False)["input_ids"]
    count = max(1, math.ceil(len(ids) / (model.max_seq_length - 2)))
    cuts = [number * len(ids) // count for number in range(count + 1)]
    windows = [
        [tokenizer.cls_token_id, *ids[a:b], tokenizer.sep_token_id] for a, b in itertools.pairwise(cuts)
    ]
    rows = [model[0].auto_model(torch.tensor([window])).last_hidden_state[0].numpy() for window in windows]
    return np.concatenate(windows), np.concatenate(rows)


def encode_query(text: str) -> tuple[Floats, Floats]:
    _, rows = encode(text)
    return unit(rows.mean(0)), unit(rows[:, :TOKEN_DIMS])


def encode_document(text: str) -> tuple[Floats, Floats]:
    pieces, rows = encode(text)
    membership = (np.unique(pieces)[:, None] == pieces).astype(np.float32)
    return unit(rows.mean(0)), unit(membership @ unit(rows[:, :TOKEN_DIMS]))


def bm25_candidates(documents: list[str], queries: list[str]) -> list[NDArray[np.int64]]:
    postings: dict[str, list[tuple[int, int]]] = defaultdict(list)
    counts = [Counter(re.findall(r"\w+", text.lower())) for text in documents]
    for number, words in enumerate(counts):
        for word, count in words.items():
            postings[word].append((number, count))
    lengths = np.array([words.total() for words in counts])
    damping = 1.2 * (0.25 + 0.75 * lengths / lengths.mean())
    best = []
    for query in queries:
        scores = np.zeros(len(documents))
        for word in filter(postings.__contains__, re.findall(r"\w+", query.lower())):
            numbers, tf = np.array(postings[word]).T
            idf = math.log(1 + (len(documents) - len(numbers) + 0.5) / (len(numbers) + 0.5))
            scores[numbers] += idf * tf / (tf + damping[numbers])
        best.append(np.argsort(-scores)[:CANDIDATES])
    return best


def float_pipeline(corpus: dict[str, str], queries: list[str], cores: int) -> Rankings:
    ids, texts = list(corpus), list(corpus.values())
    with ProcessPoolExecutor(cores) as pool:
        documents = list(pool.map(encode_document, texts, chunksize=16))
        encoded_queries = list(pool.map(encode_query, queries, chunksize=16))
    vectors = np.array([vector for vector, _ in documents])
    rankings = []
    for (vector, tokens), by_keyword in zip(encoded_queries, bm25_candidates(texts, queries), strict=True):
        candidates = np.union1d(by_keyword, np.argsort(-(vectors @ vector))[:CANDIDATES])
        scores = [(documents[number][1] @ tokens.T).max(0).sum() for number in candidates]
        rankings.append([ids[number] for number in candidates[np.argsort(scores)[::-1]]])
    return rankings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--cores", type=int, default=8)
    args = parser.parse_args()

    corpus_file = args.folder / "corpus.jsonl.gz"
    with gzip.open(corpus_file) as lines:
        corpus = {row["_id"]: f"{row['title']} {row['text']}" for row in map(json.loads, lines)}
    queries = [json.loads(line) for line in (args.folder / "queries.jsonl").read_text().splitlines()]
    judgments = [line.split() for line in (args.folder / "qrels.tsv").read_text().splitlines()[1:]]
    relevant = [{document for id, document, _ in judgments if id == query["_id"]} for query in queries]
    texts = [query["text"] for query in queries]

    with cluster(args.program) as url:
        options = ["--url", url, "--text-column", "title,text", "--threads", str(args.cores)]
        subprocess.run([args.program, "import", corpus_file, *options], check=True)
        bm25 = ndcg_at_10(search(url, texts, keyword_only=True), relevant)
        stages = ndcg_at_10(search(url, texts, keyword_only=False), relevant)
    print(f"BM25 alone      {bm25:.4f}\nThree stages    {stages:.4f}", flush=True)
    exact = ndcg_at_10(float_pipeline(corpus, texts, args.cores), relevant)
    print(f"Float pipeline  {exact:.4f}")
    if stages <= bm25 or abs(stages - exact) > 0.01:
        sys.exit("the three stages miss their mark")


if __name__ == "__main__":
    main()
