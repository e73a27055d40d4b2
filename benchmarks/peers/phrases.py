"""Times OpenSearch's phrase and interval queries beside Tidemark's keyword stage, on the same real text.

    phrases.py OPINIONS FOLDER

FOLDER holds what the workload crate's `dump_wordings` example wrote. TIDEMARK names the binary, and
OPENSEARCH_PREFIX the conda environment. Both servers are asked one search at a time over HTTP. Their CPU is
given in all, and net of that for as many searches that find nothing, which leaves out HTTP and idling.
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import psutil

from dataset import CANDIDATES, HITS
from engines import opensearch
from engines.base import free_port
from engines.server import Connections, start_server

Json = dict[str, object]
ROUNDS = 3
# Time for Tidemark to train its codebook after the load.
SETTLING_SECONDS = 30
# Roots get lists of their own, without which an interval query refuses one that has many words.
TEXT = {"type": "text", "analyzer": "whitespace", "index_prefixes": {"min_chars": 4, "max_chars": 19}}


@dataclass(frozen=True)
class Search:
    # Each chain is a side, a distance, a side and so on. A side is phrases parted by " | ".
    chains: list[list[str]]
    optional: list[str]
    excluded: list[str]

    def for_tidemark(self) -> Json:
        def written(place: int, part: str) -> str:
            return (
                f"/{part}"
                if place % 2
                else "(" + " OR ".join(f'"{phrase}"' for phrase in part.split(" | ")) + ")"
            )

        chains = [" ".join(written(place, part) for place, part in enumerate(chain)) for chain in self.chains]
        text = " ".join(
            [f"({' AND '.join(chains)})", *self.optional, *(f"NOT {word}" for word in self.excluded)]
        )
        return {"text": text, "limit": HITS, "candidates": CANDIDATES}

    def for_opensearch(self) -> Json:
        clauses = {
            "must": [chain_query(chain) for chain in self.chains],
            "should": [phrase_query(word) for word in self.optional],
            "must_not": [phrase_query(word) for word in self.excluded],
        }
        page = {"from": CANDIDATES - HITS, "size": HITS, "track_total_hits": False, "stored_fields": "_none_"}
        return {"query": {"bool": clauses}, **page}


Engine = tuple[psutil.Process, Callable[[Search], object]]
FINDS_NOTHING = Search([["qqzx qqzy"]], [], [])


def phrase_query(phrase: str) -> Json:
    return {"prefix": {"text": phrase[:-1]}} if phrase.endswith("!") else {"match_phrase": {"text": phrase}}


def chain_query(chain: list[str]) -> Json:
    def side(words: str) -> Json:
        rules = [
            {"prefix": {"prefix": word[:-1]}} if word.endswith("!") else {"match": {"query": word}}
            for word in words.split(" | ")
        ]
        return {"any_of": {"intervals": rules}}

    if len(chain) == 1:
        return {"bool": {"should": [phrase_query(phrase) for phrase in chain[0].split(" | ")]}}
    rule = side(chain[0])
    for distance, words in zip(chain[1::2], chain[2::2], strict=True):
        rule = {"all_of": {"intervals": [rule, side(words)], "max_gaps": int(distance) - 1}}
    return {"intervals": {"text": rule}}


def read_searches(path: Path) -> dict[str, list[Search]]:
    searches = defaultdict(list)
    for line in path.read_text().splitlines():
        kind, required, optional, excluded = line.split("\t")
        chains = [chain.split(" / ") for chain in required.split(" & ")]
        searches[kind].append(Search(chains, optional.split(), excluded.split()))
    return searches


def load_opensearch(http: Connections, texts: list[str]) -> None:
    mappings = {"_source": {"enabled": False}, "properties": {"text": TEXT}}
    http.call("PUT", "/documents", {"settings": opensearch.INDEX["settings"], "mappings": mappings})

    def send(first: int) -> None:
        lines = (
            '{"index":{}}\n' + json.dumps({"text": text}) + "\n"
            for text in texts[first:][: opensearch.LOAD_BATCH]
        )
        if http.call("POST", "/documents/_bulk?filter_path=errors", "".join(lines).encode())["errors"]:
            raise RuntimeError("OpenSearch refused part of a batch")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(send, range(0, len(texts), opensearch.LOAD_BATCH)))
    http.call("POST", "/documents/_forcemerge?max_num_segments=5")
    http.call("POST", "/documents/_refresh")


def cpu_ms_each(server: psutil.Process, ask: Callable[[Search], object], searches: list[Search]) -> float:
    def used() -> float:
        return float(
            sum(sum(process.cpu_times()[:2]) for process in [server, *server.children(recursive=True)])
        )

    before = used()
    for search in searches:
        ask(search)
    return 1000 * (used() - before) / len(searches)


def print_table(engines: list[Engine], searches: dict[str, list[Search]]) -> None:
    print(
        "| Kind | Tidemark, CPU ms | Net | OpenSearch | Net | Ratio of net medians |"
        + "\n"
        + "| --- " * 6
        + "|"
    )
    for kind, all_of_kind in searches.items():
        whole: list[list[float]] = [[] for _ in engines]
        net: list[list[float]] = [[] for _ in engines]
        for first in range(ROUNDS + 1):
            # Each round has searches of its own. The first only warms the engines up.
            share = all_of_kind[first :: ROUNDS + 1]
            for place, (server, ask) in enumerate(engines):
                cpu, idle = (
                    cpu_ms_each(server, ask, share),
                    cpu_ms_each(server, ask, [FINDS_NOTHING] * len(share)),
                )
                if first > 0:
                    whole[place].append(cpu)
                    net[place].append(cpu - idle)
        ranges = [f"{min(ms):.2f} to {max(ms):.2f}" for ms in (whole[0], net[0], whole[1], net[1])]
        ratio = statistics.median(net[0]) / statistics.median(net[1])
        print(f"| {kind} | {' | '.join(ranges)} | {ratio:.2f} |", flush=True)


def main(opinions: str, folder: Path) -> None:
    texts, searches = (
        (folder / "documents.txt").read_text().splitlines(),
        read_searches(folder / "searches.tsv"),
    )
    binary, port = os.environ["TIDEMARK"], free_port()
    (folder / "opensearch").mkdir()
    peer, peer_http = opensearch.start(folder / "opensearch", sorted(os.sched_getaffinity(0)))
    try:
        up = [
            binary,
            "up",
            f"--dir={folder / 'tidemark'}",
            f"--http=127.0.0.1:{port}",
            "--partitions=1",
            "--replicas=1",
        ]
        own, own_http = (
            start_server(partial(psutil.Popen, up), folder / "tidemark.log", "is ready"),
            Connections(port),
        )
        try:
            load = [binary, "bench", "load", f"--url=http://127.0.0.1:{port}", f"--opinions={opinions}"]
            subprocess.run([*load, f"--documents={len(texts)}"], check=True)
            load_opensearch(peer_http, texts)
            time.sleep(SETTLING_SECONDS)
            engines: list[Engine] = [
                (own, lambda search: own_http.call("POST", "/v1/search", search.for_tidemark())),
                (peer, lambda search: peer_http.call("POST", "/documents/_search", search.for_opensearch())),
            ]
            print_table(engines, searches)
        finally:
            own.terminate()
            own.wait()
    finally:
        peer.terminate()
        peer.wait()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
