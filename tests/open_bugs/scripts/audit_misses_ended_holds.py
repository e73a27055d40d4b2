"""No audit event names a hold that an erasure ends, and exporting the seals leaves none."""

import sys
import time

import nodes

control = "--control" in sys.argv  # The hold is ended by DELETE instead.
try:
    c = nodes.Cluster()
    c.load([dict(id="a"), dict(id="b")])
    hold = c.must("POST", "/v1/holds", {"ttl_seconds": 3600})["id"]
    c.write("keyword", [dict(op="delete", id="a", revision=1)], wait="searchable")

    def audit():
        return [line for node in c.nodes for line in open(node.log) if " audit: " in line]

    before = audit()
    c.must("DELETE", "/v1/holds/" + hold) if control else c.must("POST", "/v1/erasures")
    deadline = time.time() + 60
    while c.must("GET", "/v1/holds")["holds"]:
        assert time.time() < deadline, "the hold was not ended"
        time.sleep(0.5)
    time.sleep(3)
except Exception as error:
    print("set-up failed:", error)
    sys.exit(2)

events = [line for line in audit() if line not in before]
print("the hold has ended; audit events since:", events)
print(
    "other lines that name it:",
    [line for node in c.nodes for line in open(node.log) if hold in line and " audit: " not in line],
)
count = len(audit())
for path in ("/v1/seals", "/v1/seal-rules", "/v1/usage", "/v1/erasures/holds"):
    c.must("GET", path)
print("audit events for four admin-only GETs (not judged):", len(audit()) - count)
sys.exit(int(not any(hold in line for line in events)))
