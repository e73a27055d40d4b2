"""The engines' results as one Markdown table. A step that an engine did not finish shows as a dash."""

import statistics
from collections.abc import Callable
from typing import Any

from engines.base import Trial

Results = dict[str, Any]


def trials(results: Results, phase: str) -> list[Trial]:
    return [Trial(**figures) for figures in results[phase]]


def spread(values: list[float], digits: int) -> str:
    return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"


def joined(values: list[float], digits: int, separator: str = "; ") -> str:
    return separator.join(f"{value:.{digits}f}" for value in values)


def per_core(trial: Trial) -> str:
    return f"{trial.searches_per_second / trial.cores:.0f}" if trial.passed else "none"


def best(results: Results, phase: str) -> Trial:
    """The fastest that passed or, if none did, the last, which had the least traffic."""
    tried = trials(results, phase)
    passed = [trial for trial in tried if trial.passed]
    return max(passed, key=lambda trial: trial.searches_per_second, default=tried[-1])


ROWS: dict[str, Callable[[Results], str]] = {
    "Version": lambda r: r["version"],
    "CPU ms per search at rest": lambda r: spread(
        [trial.cpu_ms_per_search for trial in trials(r, "rest")], 2
    ),
    "Searches/s per core at rest": lambda r: per_core(best(r, "rest_ladder")),
    "p99 ms in its repeats": lambda r: joined([trial.p99_ms for trial in trials(r, "rest")], 0),
    "CPU ms, one at a time: plain; filtered": lambda r: joined(r["alone_cpu_ms"], 1),
    "Searches/s per core under writes": lambda r: per_core(best(r, "write_ladder")),
    "Its p99 ms": lambda r: f"{best(r, 'write_ladder').p99_ms:.0f}",
    "Its CPU ms per search, writes included": lambda r: f"{best(r, 'write_ladder').cpu_ms_per_search:.2f}",
    "CPU µs per write + upkeep": lambda r: joined([r["write_cpu_us"], r["upkeep_cpu_us"]], 0, " + "),
    "Load: s; CPU µs per document": lambda r: joined([r["load_seconds"], r["load_cpu_us"]], 0),
    "Disk bytes per document": lambda r: " + ".join(f"{size:.0f} {part}" for part, size in r["disk"].items()),
    "Keyword top 100 overlap": lambda r: f"{r['keyword']:.3f}",
    "Dense recall: plain; filtered": lambda r: joined(r["recall"], 3),
    "Its effort": lambda r: joined(r["effort"], 0),
    "Top 10 overlap": lambda r: f"{r['hits']:.3f}",
    "Writes applied": lambda r: "yes" if r["writes_applied"] else "NO",
}


def cell(row: Callable[[Results], str], results: Results) -> str:
    try:
        return row(results)
    except KeyError:
        return "-"


def table(engines: dict[str, Results]) -> str:
    lines = [["", *engines], ["---"] * (len(engines) + 1)]
    lines += [[name, *(cell(row, results) for results in engines.values())] for name, row in ROWS.items()]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
