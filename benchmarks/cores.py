"""Says where a shard's cores go, on its own machine: `python3 benchmarks/cores.py PID [SECONDS]`.

A shard's meters count only the time that it was given. Run this on each shard while searches are shed.
Where `idle` is low the machine is full, and the other columns say of what. Such a machine sets the rate for
the other partitions too. `wanted` is the share of the cores for which the shard had a runnable thread: if
that is near 100% and `idle` is high, the kernel has put two of its threads on one core.
"""

import os
import sys
import time
from pathlib import Path

WINDOW_SECONDS = 5


def stat_fields(folder: Path) -> list[str]:
    """Those after the name, which may have spaces."""
    return (folder / "stat").read_text().rsplit(")", 1)[1].split()


def ticks(process: Path, cores: set[int]) -> dict[str, int]:
    names = {f"cpu{core}" for core in cores}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    sums = [sum(int(line[column]) for line in lines if line[0] in names) for column in range(1, 9)]
    user, nice, system, idle, waiting, hard, soft, stolen = sums
    own = sum(map(int, stat_fields(process)[11:13]))
    others = user + nice + system - own
    return {"own": own, "others": others, "interrupts": hard + soft, "stolen": stolen, "idle": idle + waiting}


def runnable_threads(process: Path) -> int:
    count = 0
    for thread in (process / "task").iterdir():
        try:
            count += stat_fields(thread)[0] == "R"
        except OSError:
            continue  # The thread has ended.
    return count


def main() -> None:
    pid, seconds = int(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 30
    process, cores = Path(f"/proc/{pid}"), os.sched_getaffinity(pid)
    for _ in range(max(1, seconds // WINDOW_SECONDS)):
        before, end, wanted = ticks(process, cores), time.monotonic() + WINDOW_SECONDS, []
        while time.monotonic() < end:
            wanted.append(min(runnable_threads(process) / len(cores), 1.0))
            time.sleep(0.05)
        spent = {name: count - before[name] for name, count in ticks(process, cores).items()}
        shares = {name: count / sum(spent.values()) for name, count in spent.items()}
        shares["wanted"] = sum(wanted) / len(wanted)
        print("  ".join(f"{name} {share:4.0%}" for name, share in shares.items()), flush=True)


if __name__ == "__main__":
    main()
