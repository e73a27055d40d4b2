"""Three writer processes feed the three indexes from one source, each at its own pace, while we search.

Start a cluster with `tidemark up --dir data`, then run this. The token fleet is 3 s slow, so the newest
filings are left out until it catches up, and each answer says so.
"""

import time
from datetime import UTC, datetime, timedelta
from multiprocessing import Process

import numpy as np

from tidemark import Client, Delete, Index, Op, Put, TooStale

FILINGS_A_SECOND = 200
SECONDS = 5
DELAYS: dict[Index, float] = {"keyword": 0.0, "dense": 0.3, "token": 3.0}


def event(number: int, revision: int, index: Index) -> Op:
    """The common source: mostly new filings, and now and then the sealing of an earlier one."""
    if number % 50 == 49:
        return Delete(f"example-{number - 20}", revision)
    id, random = f"example-{number}", np.random.default_rng(number)
    if index == "keyword":
        return Put(id, revision, text=f"Order {number} on qualified immunity", fields={"number": number})
    if index == "dense":
        return Put(id, revision, vector=random.normal(size=64))
    return Put(id, revision, tokens=random.normal(size=(8, 32)))


def fleet(index: Index, start: datetime) -> None:
    with Client() as client:
        writer = client.writer(index, f"example-{index}")
        for tenth in range(10 * SECONDS):
            # The source has this tenth of a second's events by `through`. This fleet sees them later.
            through = start + timedelta(seconds=(tenth + 1) / 10)
            time.sleep(max(0.0, (through - datetime.now(UTC)).total_seconds() + DELAYS[index]))
            numbers = range(tenth * FILINGS_A_SECOND // 10, (tenth + 1) * FILINGS_A_SECOND // 10)
            writer.write(
                (event(number, int(start.timestamp()), index) for number in numbers), complete_through=through
            )
        # A writer that stops without saying so would make its index look ever more stale.
        client.remove_writer(index, f"example-{index}")


def report(client: Client) -> None:
    page = client.search("qualified immunity", vector=np.ones(64), tokens=np.eye(4, 32), limit=3)
    stages = (
        f"{index} {stage.staleness_ms} ms, {stage.left_out} left out" for index, stage in page.stages.items()
    )
    print(f"{len(page.hits)} hits;", "; ".join(stages))
    try:
        client.search("qualified immunity", max_staleness_ms=2000)
    except TooStale as refusal:
        staleness_ms = refusal.stages["token"].staleness_ms
        print(f"  With a 2 s limit: refused, as the token stage is {staleness_ms} ms stale")


def main() -> None:
    with Client() as client:
        client.status()
        start = datetime.now(UTC)
        fleets = [Process(target=fleet, args=(index, start)) for index in DELAYS]
        for process in fleets:
            process.start()
        while any(process.is_alive() for process in fleets):
            time.sleep(1)
            report(client)
        if any(process.exitcode for process in fleets):
            raise SystemExit("a fleet failed")
        print("All three fleets have finished.")


if __name__ == "__main__":
    main()
