"""Times OpenSearch's phrase and interval queries beside Tidemark's keyword stage, on the same real text.

    phrases.py OPINIONS FOLDER

FOLDER holds what the workload crate's `dump_wordings` example wrote. TIDEMARK names the binary, and
OPENSEARCH_PREFIX the conda environment. Both servers are asked one search at a time over HTTP. Each one's own
count of the time that it spent in its index is given, and then the CPU of the whole server.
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


@dataclass(frozen=True)
class Engine:
    server: psutil.Process
    ask: Callable[[Search], object]
    # The time that it has spent finding and ranking matches.
    index_seconds: Callable[[], float]

    def used_seconds(self) -> tuple[float, float]:
        processes = [self.server, *self.server.children(recursive=True)]
        return self.index_seconds(), sum(sum(process.cpu_times()[:2]) for process in processes)

    def ms_each(self, searches: list[Search]) -> list[float]:
        """In the index, and in the whole server."""
        before = self.used_seconds()
        for search in searches:
            self.ask(search)
        return [
            1000 * (end - start) / len(searches)
            for start, end in zip(before, self.used_seconds(), strict=True)
        ]


def tidemark_index_seconds(http: Connections) -> float:
    nodes = http.call("GET", "/v1/usage")["nodes"]
    return float(sum(node["work_seconds"].get(work, 0) for node in nodes for work in ("prepare", "keyword")))


def opensearch_index_seconds(http: Connections) -> float:
    total = http.call("GET", "/documents/_stats/search")["_all"]["total"]
    return float(total["search"]["query_time_in_millis"]) / 1000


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


def print_table(engines: list[Engine], searches: dict[str, list[Search]]) -> None:
    print("| Kind | Index: Tidemark, ms | OpenSearch | Ratio | Server: Tidemark | OpenSearch | Ratio |")
    print("| --- " * 7 + "|")
    # Each round has searches of its own. The first, of every kind, only warms the engines up.
    for all_of_kind in searches.values():
        for engine in engines:
            engine.ms_each(all_of_kind[:: ROUNDS + 1])
    for kind, all_of_kind in searches.items():
        shares = [all_of_kind[first :: ROUNDS + 1] for first in range(1, ROUNDS + 1)]
        rounds = [[engine.ms_each(share) for engine in engines] for share in shares]
        cells = [kind]
        for measure in range(2):
            own, peer = ([each[place][measure] for each in rounds] for place in range(2))
            cells += [f"{min(ms):.2f} to {max(ms):.2f}" for ms in (own, peer)]
            cells.append(f"{statistics.median(own) / statistics.median(peer):.2f}")
        print(f"| {' | '.join(cells)} |", flush=True)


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
            engines = [
                Engine(
                    own,
                    lambda search: own_http.call("POST", "/v1/search", search.for_tidemark()),
                    partial(tidemark_index_seconds, own_http),
                ),
                Engine(
                    peer,
                    lambda search: peer_http.call("POST", "/documents/_search", search.for_opensearch()),
                    partial(opensearch_index_seconds, peer_http),
                ),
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
