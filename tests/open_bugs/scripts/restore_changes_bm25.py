"""With no follower and no write, a restore gives other keyword scores than the backup's commits.
--control: no rule is made."""

import nodes
from opening import open_cluster
from operator_lib import CONTROL, cli, run, url


def main():
    old, new = nodes.Cluster(), nodes.Cluster(partitions=2)
    old.load(
        [
            dict(id="a", text="tax tax tax filing"),
            dict(id="b", text="fraud filing"),
            dict(id="c", text="other filing"),
        ]
        + [dict(id=f"sealed{n}", text="fraud filing", fields={"docket": "24-1138"}) for n in range(5)]
    )
    # The token fleet has delivered the seals, and the keyword fleet has yet to.
    old.write("token", [dict(op="delete", id=f"sealed{n}", revision=1) for n in range(5)], wait="searchable")
    if not CONTROL:
        cli("seal", "--where", "docket=24-1138", "--forever", "--yes", *url(old))
    cli("backup", "create", old.folder + "/backup", "--join", old.join)
    cli("restore", old.folder + "/backup", "--join", new.join, "--accept-missing-seals")
    open_cluster(new)
    before, after = (
        [(hit["id"], hit["score"]) for hit in it.must("POST", "/v1/search", {"text": "tax fraud"})["hits"]]
        for it in (old, new)
    )
    print("old:", before, "\nrestored:", after)
    return before != after


run(main)
