"""A public revision above a withheld one waits for its vectors, and is left out, yet no staleness or `/missing` says so."""

import time

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped


def main():
    c = Cluster()
    file_everywhere(c, id="a", fields={"docket": "open"})
    must_run(c, "seal", "--where", "docket=24-cv-1", "--through", "1", "--yes")
    stamped(c, "keyword", [c.put("keyword", "a", fields={"docket": "24-cv-1" if CONTROL else "24-CV-1"})])
    saved = stamped(c, "keyword", [c.put("keyword", "a", revision=2, fields={"docket": "open"})])
    assert not saved["superseded"] and "withheld" not in saved, saved
    time.sleep(8)
    code, answer = c.search(text="filing", max_staleness_ms=4000, session=saved["session"])
    print(code, answer, c.must("GET", "/v1/indexes/dense/missing"), sep="\n")
    for index in ("dense", "token"):
        stamped(c, index, [c.put(index, "a", revision=2)])
    assert c.must("POST", "/v1/search", {"text": "filing"})["hits"], "it lacked more than its vectors"
    return code == 200 and not answer["hits"]


run(main)
