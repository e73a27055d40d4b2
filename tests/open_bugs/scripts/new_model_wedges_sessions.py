"""After the runbook "A new model" sends searches to the new gateways at the same URL, a running client gets 400 for every call, for good.
--control: the new cluster is made by the runbook "More partitions" (a restore)."""

import time

import nodes
from operator_lib import CONTROL, cli, run, url

import tidemark


def main():
    old = nodes.Cluster()
    old.load([dict(id="a")])
    for _ in range(600):  # Twelve seconds of a busy index.
        old.write("keyword", [])
    analyst = tidemark.Client(url(old)[1])
    assert analyst.search("filing").hits
    new = nodes.Cluster(dims=(4, 4) if CONTROL else (8, 8))
    if CONTROL:
        cli("backup", "create", old.folder + "/b", "--join", old.join)
        cli("restore", old.folder + "/b", "--join", new.join, "--seals-from", old.join)
    else:
        cli("seals", "export", old.folder + "/s", *url(old))
        cli("seals", "import", old.folder + "/s", *url(new))
        new.load([dict(id="a")])
    old.gateways[0].kill(), new.gateways[0].kill()  # Step 5, as a load balancer or DNS would do it.
    new.gateways[0].http = old.gateways[0].http
    new.gateways[0].start()
    assert new.ready(30) and tidemark.Client(url(new)[1]).search("filing").hits
    errors = []
    for _ in range(10):
        try:
            analyst.search("filing")
        except tidemark.TidemarkError as error:
            errors.append(error)
        time.sleep(1)
    print(
        len(errors),
        "of 10 searches fail",
        *[f"{error} (transient: {error.transient})" for error in errors[-1:]],
    )
    return len(errors) > 1


run(main)
