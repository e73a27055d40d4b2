"""Runs commands against a cluster."""

import subprocess
import time

import nodes

T0 = time.time()


def say(*a):
    print(f"[{time.time() - T0:5.1f}]", *a, flush=True)


def cli(*a):
    r = subprocess.run([nodes.BIN, *a], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=200)
    return r.returncode, r.stdout if r.returncode == 0 else r.stdout + r.stderr


def tm(*a):
    code, out = cli(*a)
    assert code == 0, (a, out)
    return out


def url(c):
    return ("--url", "http://" + c.gateways[0].http)


def on(c, *a):
    return tm(*a, *url(c))


def until(test, seconds, pause=0.1):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def forget(node, join):
    """It is refused until the node has been silent for some seconds."""
    assert until(lambda: cli("admin", "forget", node.address, "--join", join)[0] == 0, 30, 0.5), node.name


def force_recovery(survivor, *off):
    """Goes on with one log node, and without the shards that are `off`."""
    without = [f"--without={shard.address}" for shard in off]
    return tm("admin", "force-recovery", "--accept-data-loss", "--join", survivor.address, *without)


def adopt(survivor, *late):
    """Lets nodes that have missed a recovery follow it, once they have started to call."""
    said = []

    def has_named_all():
        said.append(tm("admin", "adopt", "--join", survivor.address))
        return all(node.address in "".join(said) for node in late)

    assert until(has_named_all, 40, 0.5), said


def start_spare(cluster):
    """A shard with no partition. It answers for the fence while a voter and the other shards are down."""
    spare = nodes.Node("shard", "spare", cluster.folder)
    spare.join = cluster.join
    cluster.nodes.append(spare)
    spare.start()
    assert until(lambda: spare.address in str(cluster.must("GET", "/v1/status")["nodes"]), 60)
