"""Staleness is judged before slow work: a large read passes its limit, and an answer with a receipt understates it.

--control: a read of one id, and no receipts.
"""

import base64
import http.client
import json
import multiprocessing
import os
import random
import time
from datetime import datetime

import nodes
from known_lib import CONTROL, run

READ = "/v1/indexes/token/read"


def timed(address, path, body):
    """The status, when the first byte of the answer came, and the answer."""
    link = http.client.HTTPConnection(address, timeout=60)
    link.request("POST", path, json.dumps(body))
    reply = link.getresponse()
    came, text = time.time(), reply.read()
    link.close()
    return reply.status, came, text


def age_ms(came, stamp):
    return round((came - datetime.fromisoformat(stamp).timestamp()) * 1000)


def export(address, ids):
    for _ in range(60):
        timed(address, READ, {"ids": ids})


def thousand_tokens(draw):
    packed = base64.b64encode(bytes(byte % 127 for byte in draw.randbytes(32000))).decode()
    return {"int8": packed, "scales": nodes.pack([0.0031] * 1000)}


def count_late(errors_ms):
    return sum(error > 100 for error in errors_ms)


def main():
    draw, cores = random.Random(1), os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    c = nodes.Cluster(dims=(4, 32))
    os.sched_setaffinity(0, cores)
    address, ids = c.gateways[0].http, [f"d{n}" for n in range(300)]
    c.load([{"id": id, "fields": {"title": draw.randbytes(100).hex()}} for id in ids], ("keyword", "dense"))
    for first in range(0, 300, 30):
        lot = ids[first : first + 30]
        ops = [{"op": "put", "id": id, "revision": 1, "tokens": thousand_tokens(draw)} for id in lot]
        c.write("token", ops, wait="searchable")

    past = []
    for _ in range(8):
        code, came, text = timed(address, READ, {"ids": ids[:1] if CONTROL else ids, "max_staleness_ms": 300})
        if code == 200:
            past.append(age_ms(came, text[:200].decode().split('"commit_time":"')[1][:24]) - 300)
    print("read with a limit of 300 ms: ms past the limit at the first byte of each 200:", past)

    readers = [multiprocessing.Process(target=export, args=(address, ids), daemon=True) for _ in range(3)]
    for reader in readers:
        reader.start()
    time.sleep(1)
    hidden = {False: [], True: []}
    for n in range(40):
        receipt = n % 2 == 1 and not CONTROL
        query = {"text": "filing", "limit": 300, "timeout_ms": 20000, "receipt": receipt}
        code, came, text = timed(address, "/v1/search", query)
        if code == 200:
            answer = json.loads(text)
            hidden[receipt].append(age_ms(came, answer["oldest_commit_time"]) - answer["staleness_ms"])
        time.sleep(0.2)
    for reader in readers:
        reader.kill()
    print("beside three large readers, the true age at the first byte less staleness_ms:")
    print("  without a receipt", sorted(hidden[False]), "\n  with one", sorted(hidden[True]))
    assert hidden[not CONTROL], "no search was answered"
    return count_late(past) >= 3 or count_late(hidden[True]) >= 4 + count_late(hidden[False])


if __name__ == "__main__":
    run(main)
