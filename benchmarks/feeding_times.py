"""Times patches through HTTP, Python and the command line, standard input, and `tidemark encode --follow`.

    pip install ./python
    python3 benchmarks/feeding_times.py target/release/tidemark opinions.jsonl --models default

It starts clusters of its own. The opinions are JSON Lines with `id` and plain `text`.
Each figure is the median of three runs, with the worst in brackets.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx

from tidemark import Client, Patch, Put

ADDRESS = "127.0.0.1:7400"
VALUES = itertools.count()


@contextmanager
def running(*command: str | Path, until: str) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            assert process.stdout and any(until in line for line in process.stdout)
            yield
        finally:
            process.terminate()


def report(name: str, work: Callable[[], object], runs: int = 3) -> None:
    times = []
    for _ in range(runs):
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    print(f"{name:<60} {statistics.median(times):7.3f} s ({max(times):.3f})", flush=True)


def patches(program: Path, ids: list[str]) -> None:
    def ops() -> list[dict[str, object]]:
        value = next(VALUES)
        return [{"id": id, "revision": 1, "set": {"status": value}} for id in ids]

    def by_http() -> None:
        def write(body: object) -> int:
            return int(http.post("/v1/indexes/keyword/write", json=body).raise_for_status().json()["commit"])

        changes, stamp = ops(), write({"ops": []})
        for at in range(0, len(changes), 1000):
            write({"ops": [{"op": "patch", **op} for op in changes[at : at + 1000]], "stamp": stamp})

    def by_command() -> None:
        lines = "\n".join(map(json.dumps, ops())).encode()
        subprocess.run([program, "patch", "--from", "-"], input=lines, check=True, capture_output=True)

    def by_python() -> None:
        value = next(VALUES)
        client.patch(Patch(id, 1, set={"status": value}) for id in ids)

    def by_puts() -> None:
        held = [it for at in range(0, len(ids), 1000) for it in client.read("keyword", ids[at : at + 1000])]
        fields = {"status": next(VALUES)}
        client.writer("keyword").write(Put(it.id, 1, text=it.text, fields=fields) for it in held)

    with httpx.Client(base_url=f"http://{ADDRESS}", timeout=60) as http, Client() as client:
        ways = {"HTTP": by_http, "the command": by_command, "Python": by_python, "reads and puts": by_puts}
        for name, way in ways.items():
            report(f"Change a field of {len(ids)}, by {name}", way)


def imports(program: Path, folder: Path, lines: list[bytes]) -> None:
    file = folder / "filings.jsonl"
    file.write_bytes(b"".join(lines))

    def run(source: str | Path, piped: bytes | None = None) -> None:
        subprocess.run(
            [program, "import", source, "--blank-vectors"], input=piped, check=True, capture_output=True
        )

    size = f"{len(lines)}, {file.stat().st_size / 1e6:.2f} MB"
    report(f"Import {size}, from a file", lambda: run(file))
    report(f"Import {size}, from a pipe", lambda: run("-", file.read_bytes()))


def following(texts: list[str]) -> None:
    def feed(texts: list[str]) -> None:
        ids = [f"fed-{next(VALUES)}" for _ in texts]
        client.write("keyword", [Put(id, 1, text=text) for id, text in zip(ids, texts, strict=True)])
        while client.missing("dense", limit=1) or client.missing("token", limit=1):
            time.sleep(0.01)

    with Client() as client:
        report("From a put of one sentence until it is searchable", lambda: feed([texts[0][:200]]), runs=9)
        report(f"The same for {len(texts)}, {sum(map(len, texts)) / 1e6:.2f} MB", lambda: feed(texts))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("opinions", type=Path)
    parser.add_argument("--models", help="also time a follower with these")
    parser.add_argument("--threads", default="4", help="of the follower")
    args = parser.parse_args()
    lines = args.opinions.read_bytes().splitlines(keepends=True)
    rows = list(map(json.loads, lines))
    os.environ["TIDEMARK_URL"] = f"http://{ADDRESS}"
    with tempfile.TemporaryDirectory() as folder:
        up = [args.program, "up", "--http", ADDRESS, "--replicas", "1", "--dir"]
        with running(*up, f"{folder}/plain", until="is ready"):
            for count in (1, len(rows)):
                imports(args.program, Path(folder), lines[:count])
                patches(args.program, [row["id"] for row in rows[:count]])
        if args.models:
            follow = [args.program, "encode", "--follow", "--threads", args.threads]
            with (
                running(*up, f"{folder}/models", "--models", args.models, until="is ready"),
                running(*follow, "--bookmark", f"{folder}/bookmark", until="Up to date"),
            ):
                following([row["text"] for row in rows[:40]])


if __name__ == "__main__":
    main()
