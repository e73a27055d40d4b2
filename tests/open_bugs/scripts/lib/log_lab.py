"""Separate nodes in a network namespace of the script's own, with cuts between chosen nodes, and a checked load."""

import atexit
import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BIN, INDEXES = os.environ["TIDEMARK"], ("keyword", "dense", "token")
_ports = iter(range(int(os.environ.get("PORT_BASE", 7900)), 65535))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
T0 = time.monotonic()


def now():
    return time.monotonic() - T0


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def give_up(why):
    say("SET-UP FAILED:", why)
    sys.exit(2)


def isolate():
    """Runs the script again in a new network namespace, so that its firewall rules touch nothing else."""
    if not os.environ.get("LOG_LAB_INSIDE"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            give_up("needs `unshare -n`")
        os.execvpe(
            "unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "LOG_LAB_INSIDE": "1"}
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Node:
    def __init__(self, cluster, role, name, *extra):
        self.cluster, self.role, self.name, self.extra = cluster, role, name, list(extra)
        self.data, self.log, self.port = (
            f"{cluster.folder}/{name}",
            f"{cluster.folder}/{name}.log",
            next(_ports),
        )
        self.address, self.child, self.mounted = f"127.0.0.1:{self.port}", None, False
        self.http = f"127.0.0.1:{next(_ports)}" if role == "gateway" else None

    def start(self):
        group = (
            {"group": 20000 + self.port} if os.environ.get("LOG_LAB_INSIDE") else {}
        )  # what the cuts go by
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(
                [
                    BIN,
                    "node",
                    "--role",
                    self.role,
                    "--data",
                    self.data,
                    "--listen",
                    f"127.0.0.1:{self.port}",
                    "--join",
                    self.cluster.join,
                    *["--http", self.http] * bool(self.http),
                    *self.extra,
                ],
                stdout=log,
                stderr=log,
                **group,
            )
        return self

    def kill(self, number=signal.SIGKILL):
        if self.child:
            self.child.send_signal(number)
            self.child.wait()
            self.child = None

    def signal(self, number):
        self.child.send_signal(number)

    def small_disk(self, megabytes):
        os.makedirs(self.data, exist_ok=True)
        if subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", self.data]
        ).returncode:
            give_up("needs to mount a tmpfs")
        self.mounted = True

    def behind_proxy(self, inward=True):
        """Advertises a proxy, which passes at most `self.rate` bytes a second towards the node, or else from it."""
        server, self.rate, free_at = socket.create_server(("127.0.0.1", next(_ports))), None, [0]
        self.address = f"127.0.0.1:{server.getsockname()[1]}"
        self.extra += ["--advertise", self.address]

        def pump(source, sink, is_limited):
            with contextlib.suppress(OSError):
                while data := source.recv(32768):
                    if is_limited and self.rate:
                        free_at[0] = max(free_at[0], now() - 0.05) + len(data) / self.rate
                        time.sleep(max(0, free_at[0] - now()))
                    sink.sendall(data)
            for end in (source, sink):
                with contextlib.suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

        def serve():
            while True:
                outer = server.accept()[0]
                try:
                    inner = socket.create_connection(("127.0.0.1", self.port))
                except OSError:
                    outer.close()
                    continue
                for ends in ((outer, inner, inward), (inner, outer, not inward)):
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=pump, args=ends, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()

    def empty(self):
        for name in os.listdir(self.data):
            path = f"{self.data}/{name}"
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)

    def __repr__(self):
        return self.name


class Cluster:
    def __init__(
        self,
        logs=3,
        spares=0,
        partitions=1,
        replicas=2,
        shards=None,
        gateways=1,
        init=(),
        prepare=lambda cluster: None,
    ):
        self.folder, self.local, self.nodes = tempfile.mkdtemp(prefix="case-"), threading.local(), []
        self.logs, self.shards, self.gateways = [], [], []
        atexit.register(self.stop)
        for role, count in {
            "log": logs + spares,
            "shard": shards or partitions * replicas,
            "gateway": gateways,
        }.items():
            for _ in range(count):
                self.add(role)
        self.join = ",".join(n.address for n in self.logs[:logs])
        prepare(self)
        for node in self.nodes:
            node.start()
        if subprocess.run(
            [
                BIN,
                "init",
                "--join",
                self.join,
                "--partitions",
                str(partitions),
                "--replicas",
                str(replicas),
                "--dense-dims",
                "4",
                "--token-dims",
                "4",
                "--timeout",
                "60s",
                *init,
            ],
            stdout=subprocess.DEVNULL,
        ).returncode or not self.ready(60):
            give_up("the cluster did not start")

    def add(self, role, *extra):
        peers = getattr(self, role + "s")
        peers.append(Node(self, role, f"{role}{len(peers)}", *extra))
        self.nodes.append(peers[-1])
        return peers[-1]

    def stop(self):
        for node in self.nodes:
            node.kill()
            if node.mounted:
                subprocess.run(["umount", node.data])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def at(self, address):
        return next(n for n in self.nodes if n.address == address)

    def admin(self, *words, join=None, timeout=20):
        join = join or ",".join(n.address for n in self.logs if n.child)
        done = subprocess.run(
            [BIN, "admin", *words, "--join", join, "--timeout", f"{timeout}s"], capture_output=True, text=True
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def cut(self, pairs):
        """Drops what the first of each pair sends on its connections to the second. No pairs heals all."""
        assert os.environ.get("LOG_LAB_INSIDE")
        rules = "".join(f"  meta skgid {20000 + a.port} tcp dport {b.port} drop\n" for a, b in pairs)
        text = f"flush ruleset\ntable inet cuts {{\n chain out {{\n  type filter hook output priority 0;\n{rules} }}\n}}\n"
        if subprocess.run(["nft", "-f", "-"], input=text, text=True).returncode:
            give_up("needs nft")

    def sever(self, these, those):
        self.cut([pair for a in these for b in those if a is not b for pair in ((a, b), (b, a))])

    def status(self, gateway=0):
        code, status = self.call("GET", "/v1/status", gateway=gateway)
        return status if code == 200 else {"nodes": [], "indexes": {}}

    def states(self, gateway=0):
        return {self.at(n["address"]): n for n in self.status(gateway)["nodes"]}

    def show(self, gateway=0):
        def mark(s):
            return (
                "*" * s["voter"]
                + (f"/p{s['partition']}" if s["partition"] is not None else "")
                + "/draining" * s["draining"]
                + "/drained" * s["drained"]
            )

        return " ".join(f"{n}{mark(s)}:{s['state']}" for n, s in self.states(gateway).items())

    def leaders(self, gateway=0):
        return {i: s["leader"] and self.at(s["leader"]) for i, s in self.status(gateway)["indexes"].items()}

    def ready(self, seconds):
        def is_ready():
            states = self.states()
            return all(states.get(n, {}).get("state") == "ready" for n in self.nodes if n.child) and all(
                self.call("GET", "/readyz", gateway=g)[0] == 200
                for g, n in enumerate(self.gateways)
                if n.child
            )

        return until(is_ready, seconds)

    def call(self, method, path, body=None, gateway=0, timeout=40):
        """(status, answer); status 0 if there was no answer."""
        links = self.local.__dict__.setdefault("links", {})
        link, used = links.pop(gateway, (None, 0))
        if not link or now() - used > 10:
            link = http.client.HTTPConnection(self.gateways[gateway].http, timeout=timeout)
        try:
            link.request(method, path, None if body is None else json.dumps(body))
            reply = link.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, {"error": {"code": "no answer", "message": repr(error)}}
        links[gateway] = link, now()
        return reply.status, json.loads(text) if text[:1] == "{" else text

    def write(self, index, ops, gateway=0, **more):
        return self.call("POST", f"/v1/indexes/{index}/write", {"ops": ops, **more}, gateway)

    def search(self, gateway=0, **query):
        return self.call("POST", "/v1/search", query, gateway)

    def file(self, id, revision=1, text="filing"):
        for index in INDEXES:
            if not until(
                lambda: self.write(index, [put(index, id, revision, text)], wait="searchable")[0] == 200, 30
            ):
                give_up(f"could not write {id}")


def put(index, id, revision=1, text="filing"):
    content = {
        "keyword": {"text": text},
        "dense": {"vector": [1, 0, 0, 0]},
        "token": {"tokens": [[1, 0, 0, 0]]},
    }[index]
    return {"op": "put", "id": id, "revision": revision, **content}


def until(test, seconds):
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(0.2)
    return result


class Load:
    """One writer for each index and gateway, each with ids of its own, and a searcher on each gateway."""

    def __init__(self, cluster, pause=0.03, text_bytes=100):
        self.cluster, self.pause, self.text_bytes, self.done = cluster, pause, text_bytes, False
        self.events, self.wrong, self.saved, self.sealed = [], [], {}, {}
        jobs = [(self.writer, (i, g)) for i in INDEXES for g in range(len(cluster.gateways))]
        jobs += [(self.searcher, (g,)) for g in range(len(cluster.gateways))]
        for n in range(20):
            cluster.file(f"fixed-{n}", text="anchor")
        self.threads = [threading.Thread(target=job, args=args, daemon=True) for job, args in jobs]
        [thread.start() for thread in self.threads]

    def note(self, kind, began, code, answer):
        self.events.append((kind, began, now(), code, None if code == 200 else str(answer)[:260]))

    def fault(self, *words):
        say("WRONG:", *words)
        self.wrong.append(words)

    def writer(self, index, gateway):
        saved, revision, last = self.saved.setdefault((index, gateway), {}), 0, (0, "")
        while not self.done:
            revision += 1
            ids = [f"{index}-{gateway}-{revision}-{n}" for n in range(3)]
            text = "filing " + os.urandom(self.text_bytes // 2).hex(" ", 8)
            ops = [put(index, id, 1, text) for id in ids]
            victim = random.choice(list(saved)[-50:]) if saved and revision % 3 == 0 else None
            ops += [{"op": "delete", "id": victim, "revision": 1}] * bool(victim)
            began = now()
            code, answer = self.cluster.write(index, ops, gateway)
            self.note(f"write {index} g{gateway}", began, code, answer)
            if code == 200:
                if answer["commit"] <= last[0] or answer["commit_time"] < last[1]:
                    self.fault("commit went back", index, last, answer)
                last = answer["commit"], answer["commit_time"]
                saved.update(dict.fromkeys(ids, True))
            elif 400 <= code < 500:
                saved.update(dict.fromkeys(ids, False))
            if victim and (code == 200 or saved[victim]) and not 400 <= code < 500:
                saved[victim] = False if code == 200 else None
            if code == 200 and revision % 10 == 0:
                self.check(
                    index,
                    gateway,
                    list(saved)[-60:],
                    answer["session"],
                    random.randrange(len(self.cluster.gateways)),
                )
            time.sleep(self.pause)

    def check(self, index, owner, ids, session, gateway):
        code, answer = self.cluster.call(
            "POST", f"/v1/indexes/{index}/read", {"ids": ids, "session": session}, gateway
        )
        if 400 <= code < 500 and code != 429:
            self.fault("read refused", index, session, answer)
        for document in answer["documents"] if code == 200 else []:
            wanted = self.saved[index, owner][document["id"]]
            shown = any(document.get(key) for key in ("text", "vector", "tokens"))
            if wanted is not None and shown != wanted:
                self.fault("lost" if wanted else "shown", index, document, session)
        return code == 200

    def searcher(self, gateway):
        session = "0.0.0"
        while not self.done:
            began = now()
            code, answer = self.cluster.search(
                gateway, text="anchor", vector=[1, 0, 0, 0], limit=100, session=session
            )
            self.note(f"search g{gateway}", began, code, answer)
            if code == 200:
                session = answer["session"]
                if len(answer["hits"]) != 20:
                    self.fault("hits", len(answer["hits"]))
            time.sleep(0.05)

    def report(self, since):
        """For each kind of call: the longest time without a success, how many failed, and the last error."""
        end, result = now(), {}
        for kind in sorted({event[0] for event in self.events}):
            events = [event for event in self.events if event[0] == kind and event[2] >= since]
            times = [since] + [event[2] for event in events if event[3] == 200] + [end]
            errors = [event[4] for event in events if event[3] != 200]
            result[kind] = (
                round(max(b - a for a, b in itertools.pairwise(times)), 1),
                len(errors),
                errors[-1] if errors else None,
            )
        return result

    def summary(self, since, over=2.0):
        report = self.report(since)
        odd = {kind: row for kind, row in report.items() if row[0] > over or row[1]}
        return f"longest gap {max(row[0] for row in report.values())} s" + "".join(
            f"\n      {kind}: {row}" for kind, row in odd.items()
        )

    def audit(self):
        self.done, count = True, 0
        [thread.join() for thread in self.threads]
        for (index, owner), saved in self.saved.items():
            code, answer = self.cluster.write(index, [put(index, "last")], wait="searchable")
            ids = list(saved)
            for first in range(0, len(ids), 1000):
                if code != 200 or not until(
                    lambda: self.check(index, owner, ids[first : first + 1000], answer["session"], 0), 10
                ):
                    return self.fault("the audit got no answer", index, answer)
            count += len(ids)
        say("audited", count, "ids;", len(self.wrong), "wrong")


def lost_after(cluster, disturb, seconds=6):
    """Seals 200 filings and puts new ones, one at a time, around `disturb`. Returns the acknowledged ones that did not hold."""
    for index in INDEXES:
        ops = [
            put(index, f"{kind}-{n}", text="secret")
            for n in range(200)
            for kind in ("old", "new")
            if kind == "old" or index != "keyword"
        ]
        if not until(lambda: cluster.write(index, ops, wait="searchable")[0] == 200, 30):
            give_up("could not write")
    fault, acknowledged = threading.Thread(target=disturb), []
    fault.start()
    for n in range(200):
        code, answer = cluster.write(
            "keyword",
            [{"op": "delete", "id": f"old-{n}", "revision": 1}, put("keyword", f"new-{n}", text="secret")],
        )
        acknowledged += [n] * (code == 200)
        time.sleep(seconds / 200)
    fault.join()
    time.sleep(3)

    def search():
        return (lambda code, answer: code == 200 and answer)(*cluster.search(text="secret", limit=1000))

    answer = until(search, 20)
    if not answer:
        say("searches are refused:", cluster.search(text="secret"))
        return None
    hits = {hit["id"] for hit in answer["hits"]}
    shown, lost = (
        [n for n in acknowledged if f"old-{n}" in hits],
        [n for n in acknowledged if f"new-{n}" not in hits],
    )
    say(
        f"{len(acknowledged)} batches got 200. A search then shows {len(shown)} of their sealed filings, and lacks {len(lost)} of their puts"
    )
    return shown + lost
