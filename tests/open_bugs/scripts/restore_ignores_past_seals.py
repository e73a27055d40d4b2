"""A restore shows the backup's revision of a filing that a later `seal --where` covers, though the backup has that seal.
The rule is lifted after its sweep (or, with --through, the seal leaves none). --control: the rule stands."""

import sys
import time

import nodes
from operator_lib import CONTROL, cli, run, shown, url


def main():
    old, new = nodes.Cluster(init=("--retention", "2s")), nodes.Cluster()
    old.load(
        [
            dict(id=id, text="filing of the informant Jane Minor", fields={"party": "Jane Minor"})
            for id in "xy"
        ]
    )
    receipt = old.must("POST", "/v1/search", {"text": "filing", "receipt": True})["receipt"]
    cli("backup", "create", old.folder + "/b", "--join", old.join)
    old.load([dict(id="x", revision=2, fields={"party": "J.M."})])
    time.sleep(6)
    is_through = "--through" in sys.argv and not CONTROL
    cli(
        "seal",
        "--where",
        "party=Jane Minor",
        *(["--through", 1] if is_through else ["--forever"]),
        "--yes",
        *url(old),
    )
    if not CONTROL and not is_through:
        cli("seals", "lift", old.must("GET", "/v1/seal-rules")["rules"][0]["id"], *url(old))
    cli("restore", old.folder + "/b", "--join", new.join, "--seals-from", old.join)
    print(
        "the new cluster withholds the receipt's places",
        new.must("POST", "/v1/receipts/open", {"receipt": receipt})["withheld"],
    )
    print("a search for the name: old", shown(old, "informant"), "new", shown(new, "informant"))
    return bool(shown(new, "informant"))


run(main)
