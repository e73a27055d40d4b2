"""With `at` or a cursor, one answer's `total` and facets count filings that its `deletes_through` shows to be sealed."""

import threading
import time

from nodes import Cluster
from sealing_lib import CONTROL, must_run, run, stamped


def main():
    c = Cluster()
    veiled, plain = [f"v{n}" for n in range(200)], [f"p{n}" for n in range(40000)]
    c.load(
        [{"id": id, "text": "other"} for id in veiled]
        + [{"id": id, "text": "lien", "fields": {"own": id}} for id in plain]
    )
    must_run(c, "seal", "--where", "docket=sealed", "--forever", "--yes")
    for docket in ("first" if CONTROL else "sealed", "open"):
        stamped(
            c, "keyword", [c.put("keyword", id, text="other", fields={"docket": docket}) for id in veiled]
        )
    at = c.must("POST", "/v1/holds", {"ttl_seconds": 600})["at"]
    answers, deleted, done = [], [], threading.Event()

    def analyst():
        while not (done.is_set() and answers):
            code, a = c.search(text="lien", total=True, facets=["own"], limit=1, at=at, timeout_ms=30_000)
            if code == 200:
                answers.append((a["total"], a["stages"]["keyword"]["deletes_through"]))

    def clerk():
        for id in plain:
            if not done.is_set():
                body = {"ops": [{"op": "delete", "id": id, "revision": 1}]}
                code, answer = c.call("POST", "/v1/indexes/keyword/write", body)
                # A delete that failed may be saved by any later commit, so those can't be judged.
                if code != 200:
                    return
                deleted.append(answer["commit"])

    threads = [threading.Thread(target=job, daemon=True) for job in [clerk] + [analyst] * 2]
    for thread in threads:
        thread.start()
    end = time.monotonic() + 25
    for corrected in veiled:
        # The corrections get their own vectors, while unrelated filings are deleted.
        c.write(
            "dense", [c.put("dense", corrected, vector=[0, 1, 0, 0])], stamp=c.write("dense", [])["commit"]
        )
        time.sleep(0.03)
        if time.monotonic() > end:
            break
    done.set()
    for thread in threads:
        thread.join()
    judged = [a for a in answers if a[1] <= max(deleted, default=0)]
    wrong = [a for a in judged if a[0] != len(plain) - sum(commit <= a[1] for commit in deleted)]
    print(len(wrong), "of", len(judged), "answers; (total, deletes_through):", wrong[:5])
    return wrong


run(main)
