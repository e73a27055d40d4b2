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
    """The replica that has a lost filing stays down until writers have filled the log. Control: it returns before they start."""
    import base64

    if not os.environ.get("OWN_MOUNTS"):  # small disks, in a mount namespace of this script's own
        if subprocess.run(["unshare", "-m", "true"]).returncode:
            print("needs root, to mount small disks")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

    def prepare(c):
        for log in c.logs:
            os.mkdir(log.data)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "small", log.data], check=True)
            log.data += "/data"

    c = Cluster(logs=3, replicas=2, prepare=prepare)
    witness, peer = c.shards
    c.load([doc("other")])
    lose_with_majority(c, witness, lambda: put(c, [doc("new")]))
    reopen(c)
    if CONTROL:
        witness.start()
        assert c.ready(60)
        witness.kill()

    def write(n, size=500000):
        ops = [
            c.put("keyword", f"big{k}", n + 1, base64.b64encode(os.urandom(size)).decode()) for k in range(4)
        ]
        return c.call("POST", "/v1/indexes/keyword/write", {"ops": ops})

    for n in range(1000):
        code, answer = write(n)
        if code == 429 and answer["error"]["code"] == "index_lagging":
            time.sleep(1)
        elif code != 200 and write(n, 10)[0] != 200:
            break
    say("the log is full after", n, "batches:", code, answer)
    assert code in (429, 503, 507)
    witness.start()
    ready = until(lambda: is_ready(c, witness) and write(2000, 10)[0] == 200, 100)
    tail(witness)
    say("ready and taking puts:", ready, write(2001, 10))
    if not ready:
        witness.kill()
        witness.start()
        say("after a restart:", until(lambda: is_ready(c, witness), 30))
    return not ready


run(main)
