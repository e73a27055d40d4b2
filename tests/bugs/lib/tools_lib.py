"""What the scripts on backups, moves and upgrades share."""

import json
import os
import signal
import subprocess
import sys
import time
import traceback

import nodes
from nodes import INDEXES

NEW, CONTROL = os.environ["TIDEMARK"], "--control" in sys.argv


def run(*words, program=NEW, check=True, quiet=False):
    done = subprocess.run(
        [program, *map(str, words)], capture_output=True, text=True, timeout=200, stdin=subprocess.DEVNULL
    )
    if not quiet:
        print(
            "$ tidemark",
            *words[:2],
            "-> exit",
            done.returncode,
            (done.stdout + done.stderr).strip()[:900],
            flush=True,
        )
    assert not check or done.returncode == 0, (words, done.stdout, done.stderr)
    return done


class Cluster(nodes.Cluster):
    def __init__(self, program=NEW, **options):
        self.program = nodes.BIN = program
        super().__init__(**options)
        self.url = "http://" + self.gateways[0].http

    def client(self, *words, **options):
        return run(*words, "--url", self.url, program=self.program, **options)

    def admin(self, *words, **options):
        return run(*words, "--join", self.join, program=self.program, **options)

    def shut_down(self):
        for node in self.gateways + self.shards + self.logs:
            node.signal(signal.SIGTERM)
            node.child.wait(60)

    def upgrade(self, program=NEW):
        """As docs/operations.md says."""
        self.shut_down()
        self.program = nodes.BIN = program
        for node in self.nodes:
            node.start()
        assert self.ready(90), "the upgraded cluster did not start"

    def file(self, id, revision, text, docket, indexes=INDEXES, **more):
        """Puts one filing, with a stamp if the version has stamps. Returns the keyword index's answer."""
        answers = {}
        for index in indexes:
            stamp = {"stamp": self.write(index, [])["commit"]} if self.program == NEW else {}
            op = self.put(index, id, revision, text, {"docket": docket})
            answers[index] = self.write(index, [op], wait="searchable", **stamp, **more)
        return answers.get("keyword")

    def watermark(self, at=None, writer="w"):
        for index in INDEXES:
            self.write(
                index, [], writer=writer, complete_through=nodes.stamp(at or time.time()), clock_lead_ms=0
            )

    def ids(self, text, **more):
        return sorted(
            hit["id"]
            for hit in self.must("POST", "/v1/search", {"text": text, "limit": 100, **more}, seconds=20)[
                "hits"
            ]
        )

    def read(self, id, index="keyword", **more):
        return self.must("POST", f"/v1/indexes/{index}/read", {"ids": [id], **more}, seconds=20)["documents"][
            0
        ]

    def doubts(self):
        """The withheld filings, by id."""
        listed = json.loads(self.client("seals", "withheld", "--json", quiet=True).stdout)
        return {filing["id"]: filing for filing in listed["filings"]}

    def settle(self, *words, **options):
        """Lists the withheld filings, and decides as the words say."""
        self.doubts()
        return self.client("seals", "settle", *words, "--yes", **options)

    def release(self, *words, **options):
        return self.settle(*words, "--public", **options)

    def lift_all(self):
        for rule in self.must("GET", "/v1/seal-rules")["rules"]:
            self.client("seals", "lift", rule["id"], quiet=True)

    def hold(self):
        return self.must("POST", "/v1/holds", {"label": "brief", "ttl_seconds": 3600})


def main(case):
    """Exits with 1 if `case` returns true, with 0 if not, and with 2 if its set-up fails."""
    try:
        shown = case()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if shown else "OK")
    sys.exit(1 if shown else 0)


def restored(old, *options):
    """A new cluster from the old one's backup, which is made now unless there is one."""
    if not os.path.exists(old.folder + "/backup"):
        old.admin("backup", "create", old.folder + "/backup", quiet=True)
    new = type(old)()
    new.admin("restore", old.folder + "/backup", *(options or ("--seals-from", old.join)), quiet=True)
    return new


def carry_seals(source, target):
    file = f"{source.folder}/seals-{time.monotonic_ns()}.jsonl"
    source.client("seals", "export", file)
    target.client("seals", "import", file)


def is_taken(cluster, id, revision, text, docket, **more):
    """Puts a filing as a writer does that does not wait. Returns whether the keyword index confirmed it without a remark."""
    for index in ("dense", "token"):
        cluster.write(index, [cluster.put(index, id, revision)], wait="searchable")
    body = {
        "ops": [cluster.put("keyword", id, revision, text, {"docket": docket})],
        "stamp": cluster.write("keyword", [])["commit"],
        **more,
    }
    code, answer = cluster.call("POST", "/v1/indexes/keyword/write", body)
    print("put of", id, revision, docket, "->", code, answer)
    cluster.write("keyword", [], wait="searchable")
    return code == 200 and not answer.get("superseded")


def shown(cluster, text, **more):
    """The ids that a search finds, or none if it is refused."""
    code, answer = cluster.search(text=text, **more)
    ids = sorted(hit["id"] for hit in answer["hits"]) if code == 200 else []
    print("search for", text, "->", code, ids)
    return ids


def wait_for_expiry(cluster, at):
    """Waits until these commits can't be read, which takes about 60 s."""
    for _ in range(120):
        if cluster.search(text="motion", at=at)[0] == 410:
            return time.sleep(3)
        time.sleep(1)
    raise AssertionError("the commits did not expire")
