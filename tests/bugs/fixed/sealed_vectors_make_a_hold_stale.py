"""A hold is placed between a correction's text and its vectors. A veil then seals the draft's vectors, so the filing counts as
missing from the held vector indexes, and the hold's staleness rises. --control places the hold after the vectors."""

import time

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped

AGE_SECONDS = 8


def main():
    c = Cluster()

    def correct_vectors():
        for index, content in (("dense", {"vector": [0, 1, 0, 0]}), ("token", {"tokens": [[0, 1, 0, 0]]})):
            stamped(c, index, [{"op": "put", "id": "motion", "revision": 2, **content}])

    def staleness():
        query = {"text": "filing", "vector": [1, 0, 0, 0], "at": held, "timeout_ms": 20000}
        return c.must("POST", "/v1/search", query)["stages"]["dense"]["staleness_ms"]

    file_everywhere(c, id="motion", fields={"docket": "24-1138"})
    stamped(c, "keyword", [c.put("keyword", "motion", 2, fields={"docket": "24-2000"})])
    if CONTROL:
        correct_vectors()
    time.sleep(AGE_SECONDS)
    held = c.must("POST", "/v1/holds", {"ttl_seconds": 3600, "label": "brief"})["at"]
    correct_vectors()
    began = time.monotonic()
    before = staleness()
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    after = staleness()
    passed_ms = (time.monotonic() - began) * 1000
    print(f"the hold's staleness went from {before} to {after} ms, in {passed_ms:.0f} ms")
    return after - before - passed_ms > AGE_SECONDS * 250


run(main)
