import glob, json, os, shutil, subprocess, sys, time, traceback
import nodes
from nodes import Cluster, INDEXES

CONTROL = "--control" in sys.argv
say = lambda *a: print(time.strftime("%T"), *a, flush=True)


def cli(*arguments, check=True):
    done = subprocess.run(
        [nodes.BIN, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=200,
        stdin=subprocess.DEVNULL,
    )
    say(
        "$ tidemark",
        *arguments,
        f"-> {done.returncode}\n   ",
        (done.stdout + done.stderr).strip().replace("\n", "\n    "),
    )
    assert not check or done.returncode == 0
    return done


url = lambda c: ("--url", "http://" + c.gateways[0].http)
doc = lambda id, revision=1, docket="A": {"id": id, "revision": revision, "fields": {"docket": docket}}


def shown(c):
    time.sleep(1)
    return sorted(h["id"] for h in c.must("POST", "/v1/search", {"text": "filing", "limit": 1000})["hits"])


def until(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if test():
            return True
        time.sleep(0.3)


def status(c):
    return c.must("GET", "/v1/status")


def is_ready(c, node):
    return any(n["address"] == node.address and n["state"] == "ready" for n in status(c)["nodes"])


def tail(node, n=4):
    say(node.name, "".join(open(node.log).readlines()[-n:]))


def put(c, documents):
    for index in INDEXES:
        c.write(index, [c.put(index, **d) for d in documents])


def add(c, role, name, *extra):
    node = nodes.Node(role, name, c.folder)
    node.join = c.join
    node.extra = list(extra)
    c.nodes.append(node)
    node.start()
    return node


def reopen(c):
    for index in INDEXES:
        c.write(index, [])
    for command in (("seals", "confirm"), ("staleness", "accept-loss"), ("open",)):
        cli(*command, *url(c), check=False)


def lose_with_majority(c, witness, writes):
    """log2 and the other shards miss `writes`. Then log0 and log1 are lost, and a recovery is forced while the witness is down."""
    time.sleep(2)
    others = [s for s in c.shards if s is not witness]
    for node in [c.logs[2], *others]:
        node.kill()
    writes()
    time.sleep(12)  # the witness saves them
    for node in (c.logs[0], c.logs[1], witness, c.gateways[0]):
        node.kill()
    for node in c.logs[:2]:
        shutil.rmtree(node.data)
    for node in [c.logs[2], *others, c.gateways[0]]:
        node.start()
    time.sleep(3)
    cli("admin", "force-recovery", "--accept-data-loss", "--join", c.logs[2].address)
    for node in c.logs[:2]:
        node.start()
    assert until(lambda: all(is_ready(c, s) for s in others), 60)


def run(main):
    try:
        bug = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if bug else "ok")
    sys.exit(1 if bug else 0)


def main():
    """The replica with the last copy returns after a spare has taken its place, while another partition is short. Control: none is short."""
    c = Cluster(logs=3, partitions=2, replicas=2)
    witness = c.shards[0]
    spare = add(c, "shard", "spare", "--spare")
    assert c.ready(30)
    part = lambda node: next(n.get("partition") for n in status(c)["nodes"] if n["address"] == node.address)
    other = next(s for s in c.shards if part(s) != part(witness))
    c.load([doc("other")] + [{**doc(f"bulk{n}"), "text": f"padding {n}"} for n in range(60000)])
    lose_with_majority(c, witness, lambda: put(c, [doc(f"new{n}") for n in range(20)]))
    reopen(c)
    assert until(lambda: part(spare) == part(witness) and is_ready(c, spare), 70)
    if not CONTROL:
        other.kill()
    time.sleep(36)
    say("before", shown(c), "partition", part(witness))
    witness.start()
    assert until(lambda: is_ready(c, witness), 60)
    time.sleep(15)
    tail(witness, 12)
    hits = shown(c)
    say("after", hits, "partition", part(witness), os.listdir(witness.data))
    return hits == ["other"]


run(main)
