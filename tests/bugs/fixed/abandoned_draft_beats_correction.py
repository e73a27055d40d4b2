"""Writers abandon a draft without `stamp` and send its correction 25 to 300 ms later, while gateways and voters are
paused. An acknowledged correction loses. --control: nothing is paused. $RUN_SECONDS lengthens the run."""

import json
import os
import random
import signal
import socket
import sys
import threading
import time
from dataclasses import dataclass

import nodes

PATH = "/v1/indexes/keyword/write"
WRITERS = 12


@dataclass
class Pair:
    id: str
    gateways: tuple[int, int]
    gap: float
    stall: float
    sent: float
    refusals: int = 0


def send_head(gateway: int, id: str, text: str) -> tuple[socket.socket, bytes]:
    """Returns the connection, and the body that it has yet to carry."""
    body = json.dumps({"ops": [cluster.put("keyword", id, text=text)]}).encode()
    host, port = cluster.gateways[gateway].http.split(":")
    link = socket.create_connection((host, int(port)), timeout=30)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.sendall(f"POST {PATH} HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n".encode())
    return link, body


def finish_draft(link: socket.socket, body: bytes, stall: float) -> None:
    with link:
        time.sleep(stall)
        link.sendall(body)
        link.recv(1)


def correct(pair: Pair) -> None:
    """Takes a stamp only when an answer calls for one, and stops at the first plain 200."""
    correction = {"ops": [cluster.put("keyword", pair.id, text="corrected")]}
    while True:
        code, answer = cluster.call("POST", PATH, correction, pair.gateways[1])
        if code == 200 and not {"superseded", "unchecked"} & answer.keys():
            return
        pair.refusals += 1
        time.sleep(0.05)
        if code == 409 or (code == 200 and "lost" in answer):
            code, answer = cluster.call("POST", PATH, {"ops": []}, pair.gateways[1])
            if code == 200:
                correction["stamp"] = answer["commit"]


def write(writer: int) -> None:
    chance = random.Random(writer)
    while time.monotonic() < end:
        id = f"{writer}-{chance.getrandbits(48)}"
        gateways = (chance.randrange(2), chance.randrange(2))
        gap = chance.choice([0.025, 0.025, 0.05, 0.1, 0.3])
        stall = chance.choice([0, 0.03, 0.06, 0.15, 0.4])
        draft = threading.Thread(target=finish_draft, args=(*send_head(gateways[0], id, "draft"), stall))
        pair = Pair(id, gateways, gap, stall, time.monotonic())
        draft.start()
        drafts.append(draft)
        time.sleep(gap)
        correct(pair)
        pairs.append(pair)


def pause_nodes() -> None:
    chance = random.Random(0)
    while time.monotonic() < end:
        time.sleep(chance.uniform(0.1, 0.4))
        paused = chance.sample(cluster.gateways * 2 + cluster.logs, chance.choice([1, 1, 2]))
        began = time.monotonic()
        for node in paused:
            node.signal(signal.SIGSTOP)
        time.sleep(chance.choice([0.04, 0.07, 0.15, 0.3, 0.7]))
        for node in paused:
            node.signal(signal.SIGCONT)
        pauses.append((began, time.monotonic(), [node.name for node in paused]))


try:
    cluster = nodes.Cluster(logs=3, gateways=2)
except Exception as error:
    print(repr(error))
    sys.exit(2)
pairs: list[Pair] = []
drafts: list[threading.Thread] = []
pauses: list[tuple[float, float, list[str]]] = []
end = time.monotonic() + float(os.environ.get("RUN_SECONDS", 20))
writers = [threading.Thread(target=write, args=(writer,)) for writer in range(WRITERS)]
for thread in writers:
    thread.start()
if "--control" not in sys.argv:
    pause_nodes()
for thread in writers:
    thread.join()
for thread in drafts:
    thread.join()

session = cluster.write("keyword", [])["session"]
lost = 0
for first in range(0, len(pairs), 100):
    some = pairs[first : first + 100]
    read = {"ids": [pair.id for pair in some], "session": session}
    for pair, held in zip(
        some, cluster.must("POST", "/v1/indexes/keyword/read", read)["documents"], strict=True
    ):
        if held["text"] != "corrected":
            lost += 1
            near = [(began - pair.sent, ended - pair.sent, names) for began, ended, names in pauses]
            print(pair, [f"{names} {a:.3f} to {b:.3f}" for a, b, names in near if a < 0.5 and b > -0.1])
refused = sum(pair.refusals > 0 for pair in pairs)
print(f"{len(pairs)} pairs, {refused} corrections sent again, {lost} lost")
sys.exit(int(lost > 0))
