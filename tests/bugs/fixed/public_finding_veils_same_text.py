"""An import fails for a withheld filing, and is run again. The admin releases the filing. Neither a backup from between the two runs
nor a later hold may lose it. With --control the import is run once."""

import json

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    old = Cluster()
    old.everywhere(("first", 1, "secret", "24-1138"))
    old.seal("docket=24-1138", "--through", "1", quiet=True)
    with open(file := old.folder + "/a.jsonl", "w") as out:
        json.dump(
            {
                "id": "a",
                "text": "motion",
                "fields": {"docket": "24-1138"},
                "vector": [1, 0, 0, 0],
                "tokens": [[1, 0, 0, 0]],
            },
            out,
        )
    old.client("import", file, check=False)
    assert "a" in old.doubts()
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    if not CONTROL:
        old.client("import", file, check=False, quiet=True)
    old.client("seals", "settle", "a", "--public")
    assert old.ids("motion") == ["a"]
    at = old.hold()["at"]
    assert old.ids("motion", at=at) == ["a"]
    new = restored(old)
    new.client("staleness", "accept-backup", quiet=True)
    if "a" in new.doubts():
        new.client("seals", "settle", "a", "--public")
    print("restored:", got := new.ids("motion"), new.read("a"), new.doubts())
    old.write(
        "dense",
        [{"op": "put", "id": "a", "revision": 1, "vector": [0, 1, 0, 0]}],
        stamp=old.write("dense", [])["commit"],
        wait="searchable",
    )
    print("under the hold:", held := old.ids("motion", at=at), old.read("a", "dense", at=at["dense"]))
    return got != ["a"] or held != ["a"]


main(case)
