"""Just after a search has used a correction's own vector, a read with `at` on the same gateway still gives the withheld draft's."""

import time

from sealing_lib import CONTROL, must_run, run, stamped
from tools_lib import Cluster


def main():
    c = Cluster(partitions=2, replicas=2)
    ids = [f"v{n}" for n in range(40)]
    c.load([{"id": id} for id in ids])
    must_run(c, "seal", "--where", "docket=sealed", "--forever", "--yes")
    for revision, docket in (1, "sealed"), (2, "open"):
        stamped(c, "keyword", [c.put("keyword", id, revision, fields={"docket": docket}) for id in ids])
    c.release("--all")
    at, shown = c.must("POST", "/v1/holds", {"ttl_seconds": 600})["at"]["dense"], []
    for id in ids:
        own = c.write(
            "dense", [c.put("dense", id, 2, vector=[0, 1, 0, 0])], stamp=c.write("dense", [])["commit"]
        )
        c.must("POST", "/v1/search", {"vector": [0, 1, 0, 0], "session": own["session"]})
        if CONTROL:
            time.sleep(0.4)
        if "vector" in c.must("POST", "/v1/indexes/dense/read", {"ids": [id], "at": at})["documents"][0]:
            shown.append(id)
    print(len(shown), "of", len(ids), "drafts' vectors were given")
    return shown


run(main)
