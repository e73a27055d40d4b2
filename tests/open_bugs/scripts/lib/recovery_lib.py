"""What the cases of forced recoveries share."""

import shutil

from known_lib import cli


def recover(cluster, *survivors, check=True):
    done = cli(
        cluster,
        "admin",
        "force-recovery",
        "--accept-data-loss",
        "--join",
        ",".join(n.address for n in survivors),
        "--timeout",
        "40s",
        check=check,
    )
    print("force-recovery: exit", done.returncode, (done.stdout + done.stderr).strip()[:200], flush=True)
    return done


def replace(*lost):
    """Step 3 of the runbook."""
    for node in lost:
        node.kill()
        shutil.rmtree(node.data)
        node.start()


def open_cluster(cluster):
    print(cli(cluster, "open", check=False).stdout.strip(), flush=True)


def show(cluster):
    code, status = cluster.call("GET", "/v1/status")
    names = {n.address: n.name for n in cluster.nodes}
    return (
        " ".join(f"{names.get(n['address'])}{'*' * n['voter']}:{n['state']}" for n in status["nodes"])
        if code == 200
        else status
    )
