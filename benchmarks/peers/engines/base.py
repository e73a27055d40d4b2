"""What the comparison needs from an engine."""

import socket
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

import psutil

from dataset import Dataset, Item

P99_LIMIT_MS = 200
# A server has finished its background work once it uses under this many cores for this long.
# Tidemark's five idle processes use about 0.3.
QUIET_CORES = 0.4
QUIET_SECONDS = 10
MAX_SETTLING_SECONDS = 300


@dataclass(frozen=True)
class Setup:
    data: Dataset
    folder: Path
    cores: list[int]
    # Where the traffic for a server comes from. An embedded engine has none.
    client_cores: list[int]


@dataclass(frozen=True)
class Trial:
    """Some seconds of traffic at fixed rates."""

    searches_per_second: float
    writes_per_second: float
    cores: int
    cores_used: float
    # Infinite if over 1% of the searches were missed.
    p99_ms: float
    writes_kept_up: bool

    @property
    def passed(self) -> bool:
        return self.p99_ms < P99_LIMIT_MS and self.writes_kept_up

    @property
    def cpu_ms_per_search(self) -> float:
        return 1000 * self.cores_used / self.searches_per_second


class Engine(ABC):
    version: str
    whole_job = True
    # The settings of the dense search to choose from, cheapest first. Empty if it has none.
    efforts: tuple[int, ...] = ()

    def __init__(self, setup: Setup) -> None:
        self.setup = setup
        self.process = psutil.Process()
        self.cores = len(setup.cores)
        # By whether the search has a filter.
        self.effort = {False: 0, True: 0}

    @abstractmethod
    def load(self) -> float:
        """Loads and indexes the documents. Returns how many of its seconds it only waited to see quiet."""

    @abstractmethod
    def keyword(self, search: Item) -> list[int]:
        """The keyword stage's candidates."""

    def dense(self, search: Item) -> list[int]:
        """The dense stage's candidates, if the engine does the whole job."""
        raise NotImplementedError

    @abstractmethod
    def hits(self, search: Item) -> list[int]:
        """The answer to the search that is timed."""

    @abstractmethod
    def trial(self, searches: float, writes: int, seconds: int) -> Trial:
        """Offers so many searches and writes a second."""

    @abstractmethod
    def writes_were_applied(self) -> bool: ...

    def upkeep(self) -> None:  # noqa: B027
        """Indexes and compacts recent writes, if the engine does not do so by itself."""

    def close(self) -> None:
        """Stops the server, if there is one."""
        if self.process != psutil.Process():
            self.process.terminate()
            self.process.wait()

    def cpu_seconds(self) -> float:
        family = [self.process, *self.process.children(recursive=True)]
        return float(sum(sum(process.cpu_times()[:2]) for process in family))

    def disk_bytes(self) -> dict[str, int]:
        """By part of the engine."""
        return {"index": allocated_bytes(self.setup.folder / "data")}

    def settle(self) -> float:
        """Waits for background work to end, and returns how long it then waited to be sure."""
        readings = [self.cpu_seconds()]
        for _ in range(MAX_SETTLING_SECONDS):
            time.sleep(1)
            readings = [*readings[-QUIET_SECONDS:], self.cpu_seconds()]
            if len(readings) > QUIET_SECONDS and readings[-1] - readings[0] < QUIET_CORES * QUIET_SECONDS:
                return QUIET_SECONDS
        return 0


def allocated_bytes(folder: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in folder.rglob("*"))


def pinned(cores: list[int], *command: str | Path) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])
