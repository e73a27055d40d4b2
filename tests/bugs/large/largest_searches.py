"""128 clients send each kind of search, at its largest lawful size, to two million filings in one partition.

No node may die or pass the memory that a shard is sized for, and a search for one word must be answered within a
second of the clients' last deadline. Arguments choose kinds.
A client that is refused for overload sends its search again, for the first $INSIST_SECONDS.
"""

import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from known_lib import run
from nodes import Cluster, Node, pack

FILINGS = int(os.environ.get("FILINGS", 2_000_000))
TIMEOUT_MS = int(os.environ.get("TIMEOUT_MS", 5000))
CLIENTS = int(os.environ.get("CLIENTS", 128))
INSIST_SECONDS = float(os.environ.get("INSIST_SECONDS", 5))
DIMS, BATCH = 16, 5000
CAP_MB = 3500 + 650 * FILINGS // 10**6
WORDS = [
    "".join(letters) for letters in itertools.product("bcdfghjklm", "aeiou", "npqrtvwxyz", "aeiou", "bkmpz")
]
random.Random(0).shuffle(WORDS)
WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))


def load(cluster: Cluster, first: int) -> None:
    draw = random.Random(first)

    def filing(number: int) -> dict[str, Any]:
        words = draw.choices(WORDS, cum_weights=WEIGHTS, k=44)
        fields = {
            "title": f"United States v. {' '.join(words[40:]).title()}",
            "citation": [f"{number // 2000 + 1} F.3d {number % 2000 + 1}", f"{number % 32 + 1} U.S. 1"],
            "docket": f"{number % 25}-cv-{number // 2:07}",
            "serial": str(draw.randrange(10**12)),
            "court": f"c{number % 100}",
            "filed": f"{1950 + number % 75}-{1 + number % 12:02}-{1 + number % 28:02}",
        }
        text = f"The filing {' '.join(words[:40])}. See {number % 32 + 1} U.S. 1."
        vector = pack([draw.gauss(0, 0.25) for _ in range(DIMS)])
        return {"id": f"f{number}", "text": text, "fields": fields, "vector": vector}

    cluster.load([filing(number) for number in range(first, min(first + BATCH, FILINGS))])


def kinds() -> dict[str, dict[str, Any]]:
    draw = random.Random(1)
    vector = pack([draw.gauss(0, 1) for _ in range(DIMS)])
    tokens = pack([draw.gauss(0, 1) for _ in range(4 * 256)])
    words = " ".join(WORDS[:1024])
    pairs = [f'"{a} {b}"' for a, b in itertools.product(WORDS[:23], repeat=2)]
    roots = sorted({word[:2] + "!" for word in WORDS})[:32]
    dockets = {"docket": [f"{n % 25}-cv-{n // 2:07}" for n in range(0, 1_000_000, 100)]}
    ranges = {"$any": [{"serial": {"gte": str(n * 10**9)}} for n in range(255)]}
    unique = ["serial", "title", "citation", "docket"]
    every = {"text": "filing", "total": True}
    legal = {"ranking": "legal"}
    return {
        "words": {"text": words, "plurals": True},
        "phrases": {"text": " OR ".join(pairs[:512])},
        "roots": {"text": " /s ".join(roots)},
        "connectors": {"text": " OR ".join(f"({root} /3 {WORDS[0]})" for root in roots), "total": True},
        "passages": {"text": words, "passages": 10, "elsewhere": True, "receipt": True},
        "dense": {"vector": vector},
        "exact": {"vector": vector, "exact": True},
        "hybrid": {"text": words, "vector": vector, "tokens": tokens},
        "values": {"text": "filing", "vector": vector, "filter": dockets},
        "excluded": {"text": "filing", "filter": {"$not": dockets}},
        "ranges": {"text": "filing", "vector": vector, "filter": ranges},
        "fields": {"text": " ".join(f"title:({' OR '.join(pairs[n::16][:30])})" for n in range(16))},
        "facets": every | {"facets": [*unique, "court", "filed", *WORDS[:10]]},
        "sort": every | {"sort": {"title": "desc"}},
        "collapse": every | {"sort": {"title": "asc"}, "collapse": unique},
        "folded": every | {"collapse": unique, "folded": True},
        "since": {"text": words, "since": "1.1.1", "collapse": "docket"} | legal,
        "name": {"text": f"United States v. {WORDS[0].title()}"} | legal,
        "citations": {"text": " ".join(f"{n + 1} U.S. 1;" for n in range(32)), "total": True} | legal,
        "all": {
            "text": words,
            "filter": ranges,
            "facets": unique,
            "sort": {"serial": "asc"},
            "collapse": unique,
        },
    }


def anonymous_mb(node: Node) -> int:
    try:
        return int(Path(f"/proc/{node.child.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1000
    except (OSError, IndexError):
        return 0


def enforce_cap(cluster: Cluster, peaks: Counter[str]) -> None:
    """Kills a node that passes the cap, as a container would."""
    while True:
        for node in cluster.nodes:
            taken = anonymous_mb(node)
            peaks[node.role] = max(peaks[node.role], taken)
            if taken > CAP_MB:
                node.child.kill()
        time.sleep(0.02)


def rush(cluster: Cluster, query: dict[str, Any]) -> tuple[Counter[int], float]:
    """The answers' statuses, and how long after the last answer or deadline a search for one word was answered."""
    body = json.dumps({"limit": 1000, "candidates": 2000, "timeout_ms": TIMEOUT_MS} | query).encode()
    sent: list[float] = []
    last_try = time.monotonic() + INSIST_SECONDS

    def send() -> int:
        link = http.client.HTTPConnection(cluster.gateways[0].http, timeout=TIMEOUT_MS / 1000 + 60)
        try:
            link.request("POST", "/v1/search", body)
            sent.append(time.monotonic())
            reply = link.getresponse()
            said = reply.read()
            assert reply.status in (200, 429, 503), said
            return reply.status
        finally:
            link.close()

    def insist() -> int:
        while (status := send()) == 429 and time.monotonic() < last_try:
            time.sleep(0.1)
        return status

    def is_past_deadlines() -> bool:
        return len(sent) >= CLIENTS and time.monotonic() > sent[-1] + TIMEOUT_MS / 1000

    with ThreadPoolExecutor(CLIENTS) as pool:
        answers = [pool.submit(insist) for _ in range(CLIENTS)]
        while not all(answer.done() for answer in answers) and not is_past_deadlines():
            time.sleep(0.005)
        start = time.monotonic()
        while cluster.search(text=WORDS[500])[0] != 200 and time.monotonic() < start + 60:
            time.sleep(0.02)
        wait = time.monotonic() - start
        return Counter(answer.result() for answer in answers), wait


def main() -> bool:
    cluster = Cluster(dims=(DIMS, 4))
    peaks: Counter[str] = Counter()
    threading.Thread(target=enforce_cap, args=(cluster, peaks), daemon=True).start()
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda first: load(cluster, first), range(0, FILINGS, BATCH)))
    print(f"{FILINGS} filings; cap {CAP_MB} MB; peaks {dict(peaks)}", flush=True)
    has_failed = False
    for name, query in kinds().items():
        if name in (sys.argv[1:] or [name]):
            peaks.clear()
            began = time.monotonic()
            statuses, wait = rush(cluster, query)
            took = time.monotonic() - began
            dead = [node.name for node in cluster.nodes if node.child.poll() is not None]
            print(
                f"{name}: {dict(statuses)} in {took:.1f} s; one word in {wait:.2f} s; MB {dict(peaks)}",
                end="; ",
            )
            print(f"load {os.getloadavg()[0]:.0f}; dead {dead}", flush=True)
            if dead:
                return True
            has_failed |= wait > 1
            time.sleep(2)
    return has_failed


if __name__ == "__main__":
    run(main)
