"""What the cases share that need one small cluster under `tidemark up`, from $TIDEMARK."""

import atexit
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

TIDEMARK = os.environ["TIDEMARK"]
WORK = tempfile.mkdtemp(prefix="case-")
ENV = dict(os.environ, TIDEMARK_CACHE=WORK + "/cache", RUST_BACKTRACE="0")
STARTED = []


@atexit.register
def clean_up():
    for process in STARTED:
        process.terminate()
    for process in STARTED:
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()
    shutil.rmtree(WORK, ignore_errors=True)


def free_port(taken=None):
    """Any free loopback port, or one within CASE_PORTS=LOW-HIGH."""
    if taken is None:
        taken = set()
    low, high = map(int, os.environ.get("CASE_PORTS", "0-0").split("-"))
    for port in range(low, high + 1):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            if probe.getsockname()[1] not in taken or not low:
                taken.add(probe.getsockname()[1])
                return probe.getsockname()[1]
    sys.exit("no free port")


def start(*arguments, env=ENV):
    log = open(f"{WORK}/{len(STARTED)}.log", "w")
    STARTED.append(subprocess.Popen([TIDEMARK, *arguments], env=env, stdout=log, stderr=log))
    return STARTED[-1]


def run(*arguments, env=ENV):
    return subprocess.run([TIDEMARK, *arguments], env=env, capture_output=True, text=True)


PORT = free_port()
URL = f"http://127.0.0.1:{PORT}"


def call(path, body=None):
    request = urllib.request.Request(URL + path, None if body is None else json.dumps(body).encode())
    try:
        with urllib.request.urlopen(request, timeout=70) as answer:
            return answer.status, json.loads(answer.read() if path != "/readyz" else "{}")
    except urllib.error.HTTPError as error:
        return error.code, json.loads(error.read() if path != "/readyz" else "{}")
    except OSError:
        return 0, {}


def becomes_ready(seconds, process=None):
    deadline = time.time() + seconds
    while time.time() < deadline and (process is None or process.poll() is None):
        if call("/readyz")[0] == 200:
            return True
        time.sleep(0.2)
    return False


def up(*options, partitions=1):
    process = start(
        "up",
        "--dir",
        WORK + "/data",
        "--http",
        f"127.0.0.1:{PORT}",
        "--partitions",
        str(partitions),
        "--replicas",
        "1",
        "--dense-dims",
        "2",
        "--token-dims",
        "2",
        *options,
    )
    assert becomes_ready(60, process), "the cluster did not start"


def put(filings, revision=1):
    """filings: {id: (text, fields)}, to all three indexes."""
    for index in ("keyword", "dense", "token"):
        ops = [
            dict(
                op="put",
                id=id,
                revision=revision,
                **{
                    "keyword": dict(text=text, fields=fields),
                    "dense": dict(vector=[1, 0]),
                    "token": dict(tokens=[[1, 0]]),
                }[index],
            )
            for id, (text, fields) in filings.items()
        ]
        status, answer = call(f"/v1/indexes/{index}/write", {"ops": ops, "wait": "searchable"})
        assert status == 200, answer


def found(text, **options):
    """The hits' ids in order, or None if the search was refused as bad input."""
    status, answer = call("/v1/search", dict(text=text, **options))
    assert status in (200, 400), answer
    return [hit["id"] for hit in answer["hits"]] if status == 200 else None


def import_file(name, content, *options):
    with open(f"{WORK}/{name}", "wb") as file:
        file.write(content if isinstance(content, bytes) else content.encode())
    return run("import", f"{WORK}/{name}", "--blank-vectors", "--url", URL, *options)


def stored(id):
    return call("/v1/indexes/keyword/read", {"ids": [id]})[1]["documents"][0]


def judge(what, is_right, got):
    print("ok   " if is_right else "WRONG", what, "->", got)
    return int(not is_right)


def finish(label, figure):
    print(f"{label}: {figure}")
    sys.exit(1 if figure else 0)
