"""`import --blank-vectors`, while a fleet writes the filings' real vectors. --control: the fleet ends first."""

import json
import sys
import threading
import time

from single import URL, WORK, call, finish, run, up

up()
DATA, ids = WORK + "/filings.jsonl", [f"filing-{number}" for number in range(2000)]
with open(DATA, "w") as file:
    file.writelines(json.dumps(dict(id=id, text=f"{id} is so ordered. " * 700)) + "\n" for id in ids)
acked = []


def fleet():
    """Small batches at a steady pace, over the ids in an order of its own."""
    order = sorted(ids, key=lambda id: id[::-1])
    for at in range(0, len(order), 20):
        part = order[at : at + 20]
        if (
            call(
                "/v1/indexes/dense/write",
                {"ops": [dict(op="put", id=id, revision=1, vector=[1, 0]) for id in part]},
            )[0]
            == 200
        ):
            acked.extend(part)
        time.sleep(0.01)


thread = threading.Thread(target=fleet)
thread.start()
if "--control" in sys.argv:
    thread.join()
r = run("import", DATA, "--blank-vectors", "--url", URL)
thread.join()
print("exit", r.returncode, r.stdout, r.stderr)
status, answer = call("/v1/indexes/dense/write", {"ops": [], "wait": "searchable"})
if r.returncode or status != 200 or not acked:
    sys.exit(2)
held = [
    d
    for at in range(0, len(acked), 500)
    for d in call("/v1/indexes/dense/read", dict(ids=acked[at : at + 500], session=answer["session"]))[1][
        "documents"
    ]
]
finish(f"of {len(acked)} acknowledged real vectors, now zeros", sum(not any(d["vector"]) for d in held))
