"""Runs every scenario, side by side on clusters of their own, and proves that the checks can fail."""

import argparse
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import DISK_FAULTS, FAULTS, NETWORK_FAULTS, PROCESS_FAULTS
from nodes import PORTS
from starving import STARVING_FAULTS
from zones import ZONE_FAULTS

TINY = "--documents=2000 --changes=30 --analysts=3"
SMALL = "--documents=4000 --changes=50 --analysts=4"
# Enough in each partition, also after a split, for a trained codebook and approximate dense searches.
LARGE = "--documents=70000 --changes=200 --analysts=4"
ERASING = "--erase-after=30"
RARE_FAULTS = [fault for fault in FAULTS if fault not in DISK_FAULTS + PROCESS_FAULTS + NETWORK_FAULTS]
SCENARIOS = {
    "processes": f"{LARGE} --once --faults {' '.join(PROCESS_FAULTS + NETWORK_FAULTS + DISK_FAULTS)} rot",
    "disks": f"{SMALL} {ERASING} --once --faults {' '.join([*DISK_FAULTS, *RARE_FAULTS])} "
    "old empty betray_old betray_empty kill_all",
    "five-voters": f"{SMALL} --logs=5 --shards=9 --seconds=330",
    "zones": f"{SMALL} {ERASING} --spare-logs=3 --once --faults {' '.join(ZONE_FAULTS)} zone_empty",
    "five-zoned": f"{SMALL} --logs=5 --once --faults {' '.join(ZONE_FAULTS)} zone_empty",
    "split": f"{LARGE} --held=60 --in-order "
    "--faults kill cut pause split old empty zone_old cut_many kill_many",
    "split-twice": f"{SMALL} {ERASING} --partitions=1 --in-order "
    "--faults split_cancel split_without_zone old split zone_old",
    "upgrade": f"{LARGE} --in-order --faults upgrade zone_old kill_many",
    "proof-upgrade": f"{TINY} --in-order --faults upgrade_calm",
    "proof": f"{TINY} --in-order --faults split zone_empty",
    "proof-erasing": f"{TINY} --erase-after=10 --seconds=40 --faults kill pause",
    "slow": f"{LARGE} --copies --once --faults {' '.join(STARVING_FAULTS * 2)} old empty kill_many",
}


def play(name: str, place: int, options: argparse.Namespace) -> bool:
    here = Path(__file__).parent
    folder = options.folder / name
    words = [
        *SCENARIOS[name].split(),
        "--gateways=3",
        "--clerks",
        "--followers",
        f"--seed={options.seed + place}",
    ]
    words += [f"--first-port={options.first_port + place * PORTS}"] if options.first_port else []
    words += [f"--faketime={options.faketime}"] if options.faketime and name == "five-voters" else []
    words += [f"--next-binary={options.next_binary}"] if "upgrade" in name else []
    steps = [[here / "faults.py", options.binary, folder, *words]]
    if name.startswith("proof"):
        only = {"proof": "", "proof-erasing": "erased", "proof-upgrade": "upgrade"}[name]
        steps.append([here / "prove.py", folder / "history.jsonl.gz", f"--only={only}"])
    began = time.monotonic()
    report = folder.with_suffix(".txt")
    with report.open("w") as file:
        runs = (subprocess.run([sys.executable, *step], stdout=file, stderr=file) for step in steps)
        passed = all(run.returncode == 0 for run in runs)
    last_line = report.read_text().splitlines()[-1]
    print(
        f"{name:14} {'ok' if passed else 'FAILED':6} {time.monotonic() - began:4.0f} s  {last_line:.200}",
        flush=True,
    )
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the tidemark program")
    parser.add_argument("folder", type=Path, help="a new folder, for each scenario's data and report")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="a fresh one by default")
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--first-port", type=int, help=f"of {PORTS} a scenario; any free ones by default")
    parser.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, to make clocks wrong")
    parser.add_argument("--next-binary", help="what the upgrades go to; without it they are left out")
    options = parser.parse_args()
    options.only = [name for name in options.only if options.next_binary or "upgrade" not in name]
    options.folder.mkdir(parents=True)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    print(f"--seed={options.seed}", flush=True)
    with ThreadPoolExecutor(len(SCENARIOS)) as pool:
        tasks = [pool.submit(play, name, list(SCENARIOS).index(name), options) for name in options.only]
    raise SystemExit(not all(task.result() for task in tasks))


if __name__ == "__main__":
    main()
