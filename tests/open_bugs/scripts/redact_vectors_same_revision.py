"""--redact of a file of vectors, at the revision that the vector indexes hold. --control: at the next revision."""

import json
import sys

from single import URL, WORK, call, finish, judge, put, run, up

up()
put({"y": ("The informant is Jane Roe", {})}, 2)  # its vectors are [1, 0]
status, hold = call("/v1/holds", dict(label="x", ttl_seconds=600))
if status != 200:
    sys.exit(2)
at = hold.get("at") or hold["commits"]
open(WORK + "/v.jsonl", "w").write(json.dumps(dict(id="y", vector=[0, 1], tokens=[[0, 1]])) + "\n")
r = run(
    "import",
    WORK + "/v.jsonl",
    "--revision",
    "3" if "--control" in sys.argv else "2",
    "--redact",
    "--url",
    URL,
)
print("exit", r.returncode, r.stdout, r.stderr)
held = [
    call(f"/v1/indexes/{i}/read", dict(ids=["y"], at=at[i]))[1]["documents"][0] for i in ("dense", "token")
]
finish(
    "old vectors shown after a redaction with exit 0",
    sum(
        judge("under the hold", r.returncode != 0 or not (h.get("vector") or h.get("tokens")), h)
        for h in held
    ),
)
