"""The runbook "More partitions": a receipt shows on the new cluster a hit that `seal --where --through` withholds on the old one,
since `seals export` leaves past seals by filter out. --control: the seal comes before the restore."""

import time

import nodes
from operator_lib import CONTROL, cli, run, url


def main():
    old, new = (
        nodes.Cluster(init=("--retention", "2s")),
        nodes.Cluster(partitions=2, init=("--retention", "2s")),
    )
    old.load(
        [
            dict(id=id, text="filing of the informant Jane Minor", fields={"party": "Jane Minor"})
            for id in "xy"
        ]
    )
    receipt = old.must("POST", "/v1/search", {"text": "filing", "snippets": True, "receipt": True})["receipt"]
    old.load([dict(id="x", revision=2, fields={"party": "J.M."})])
    time.sleep(6)

    def seal():
        return cli("seal", "--where", "party=Jane Minor", "--through", 1, "--yes", *url(old))

    cli("backup", "create", old.folder + "/b", "--join", old.join)
    if CONTROL:
        seal()
    cli("restore", old.folder + "/b", "--join", new.join, "--seals-from", old.join)
    if not CONTROL:
        seal()
    cli("seals", "export", old.folder + "/seals", *url(old))
    print(cli("seals", "import", old.folder + "/seals", *url(new)).stdout)
    there, here = (
        [
            (hit["id"], hit["snippet"]["text"])
            for hit in it.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]
        ]
        for it in (old, new)
    )
    print("the receipt shows, on the old cluster:", there, "; on the new:", here)
    assert not there
    return bool(here)


run(main)
