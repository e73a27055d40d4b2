"""Elapsed ms of three searches through HTTP, the CLI and Python: median (range) of 21, after one more."""

import gzip
import http.client
import json
import os
import re
import statistics
import subprocess
import sys
import timeit

from tidemark import Client

with gzip.open(sys.argv[1], "rt") as opinions:
    texts = (re.findall("[a-z]{4,}", json.loads(line)["text"].lower()) for line in opinions)
    long_text = " ".join(next(words for words in texts if len(words) >= 200)[:200])
connection = http.client.HTTPConnection(os.environ["TIDEMARK_URL"].removeprefix("http://"))
client = Client()


def measure(request: dict, options: list[str]) -> None:
    def over_http() -> bytes:
        connection.request("POST", "/v1/search", json.dumps(request), {"content-type": "application/json"})
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return response.read()

    def with_cli() -> None:
        command = [os.environ["TIDEMARK"], "search", "--json", request["text"], *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    answer = json.loads(over_http())
    print(len(answer["hits"]), "hits, total", answer.get("total"), end=": ")
    for call in (over_http, with_cli, lambda: client.search(**request)):
        times = [1000 * seconds for seconds in timeit.repeat(call, number=1, repeat=22)[1:]]
        print(f"{statistics.median(times):.1f} ({min(times):.1f}-{max(times):.1f})", end=" | ")
    print(flush=True)


measure({"text": "qualified immunity", "snippets": True}, [])
measure(
    {"text": long_text, "snippets": True, "limit": 1000, "candidates": 1000},
    ["--limit=1000", "--candidates=1000"],
)
measure({"text": "the", "snippets": True, "total": True, "facets": ["court"]}, ["--total", "--facet=court"])
