"""Tidemark with one partition and one replica. `tidemark bench` sends it the same generated traffic."""

import json
import math
import os
import subprocess
import time
from datetime import UTC, date, datetime, timedelta
from functools import partial

import psutil

from dataset import CANDIDATES, Item
from engines.base import Engine, Setup, Trial, allocated_bytes, free_port, pinned
from engines.peer import WRITE_LIMIT_SECONDS
from engines.server import Connections, start_server

FIRST_DAY = date(1977, 1, 1)
START_DELAY_SECONDS = 2
WARM_UP_SECONDS = 2


class Tidemark(Engine):
    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.binary, self.port = os.environ["TIDEMARK"], free_port()
        self.version = subprocess.check_output([self.binary, "--version"], text=True).split()[1]
        options = [f"--dir={setup.folder / 'data'}", f"--http=127.0.0.1:{self.port}"]
        command = pinned(setup.cores, self.binary, "up", *options, "--partitions=1", "--replicas=1")
        self.process = start_server(partial(psutil.Popen, command), setup.folder / "server.log", "is ready")
        self.http = Connections(self.port)

    def bench(self, *arguments: str) -> list[str]:
        return [self.binary, "bench", *arguments, f"--url=http://127.0.0.1:{self.port}"]

    def load(self) -> float:
        subprocess.run(self.bench("load", f"--documents={self.setup.data.size}"), check=True)
        return self.settle()

    def keyword(self, search: Item) -> list[int]:
        return self.ask(search, text=search.text, limit=CANDIDATES)

    def dense(self, search: Item) -> list[int]:
        return self.ask(search, vector=search.vector.tolist(), limit=CANDIDATES)

    def hits(self, search: Item) -> list[int]:
        return self.ask(
            search, text=search.text, vector=search.vector.tolist(), tokens=search.tokens.tolist()
        )

    def ask(self, search: Item, **request: object) -> list[int]:
        if search.court is not None:
            request["filter"] = {"court": f"c{search.court}"}
        if search.days is not None:
            first, last = (str(FIRST_DAY + timedelta(day)) for day in search.days)
            request["filter"] = {"filed": {"gte": first, "lte": last}}
        ids = [hit["id"] for hit in self.http.call("POST", "/v1/search", request)["hits"]]
        # The benchmark's own ledger is a document too.
        return [int(name[1:]) for name in ids if name.startswith("d")]

    def run(self, searches: float, writes: int, seconds: int, *more: str) -> list[str]:
        rates = [f"--searches={max(1, round(searches))}", f"--writes={writes}", f"--seconds={seconds}"]
        return self.bench("run", *rates, f"--warm-up={WARM_UP_SECONDS}", "--pagers=0", *more)

    def trial(self, searches: float, writes: int, seconds: int) -> Trial:
        # The gateway would close it while it idles. The next call opens another.
        self.http.connection.close()
        start, report = math.ceil(time.time()) + START_DELAY_SECONDS, self.setup.folder / "report.json"
        start_at = f"--start-at={datetime.fromtimestamp(start, UTC).isoformat()}"
        command = self.run(searches, writes, seconds, start_at, "--checks=0", f"--json={report}")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            time.sleep(start + WARM_UP_SECONDS - time.time())
            cpu = self.cpu_seconds()
            time.sleep(seconds)
            cpu = self.cpu_seconds() - cpu
        if bench.returncode:
            raise subprocess.CalledProcessError(bench.returncode, command)
        figures = json.loads(report.read_text())["overall"]
        waits = [*figures["acknowledged"].values(), *figures["searchable"].values()]
        return Trial(
            searches_per_second=figures["answered_rate"],
            writes_per_second=writes,
            cores=self.cores,
            cores_used=cpu / seconds,
            p99_ms=figures["searches"]["p99_ms"] or math.inf,
            writes_kept_up=not writes
            or all((wait["p99_ms"] or math.inf) < 1000 * WRITE_LIMIT_SECONDS for wait in waits),
        )

    def writes_were_applied(self) -> bool:
        """One more short run, whose answers are compared with brute force over all that was written."""
        return subprocess.run(self.run(200, 1000, 5, "--checks=20")).returncode == 0

    def disk_bytes(self) -> dict[str, int]:
        data = self.setup.folder / "data"
        index = allocated_bytes(data / "shard-1")
        return {"index": index, "logs": allocated_bytes(data) - index}
