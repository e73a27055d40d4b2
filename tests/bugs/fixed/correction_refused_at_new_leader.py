"""A correction that is sent to another gateway just after its draft's 200 gets 503 "other content was put" if the log's leader dies then.
--control: the leader lives."""

import sys
import time

import nodes

PATH, refused = "/v1/indexes/keyword/write", 0
try:
    c = nodes.Cluster(logs=3, gateways=2)
except Exception as error:
    print(repr(error))
    sys.exit(2)
for n in range(6):
    for g in 0, 1:
        c.must("POST", PATH, {"ops": []}, g)
    address = c.must("GET", "/v1/status")["indexes"]["keyword"]["leader"]
    leader = next(it for it in c.logs if it.address == address)
    time.sleep(0.3)
    stamp = c.write("keyword", [c.put("keyword", f"a{n}", text="draft")])["commit"]
    if "--control" not in sys.argv:
        leader.kill()
    correction = {"ops": [c.put("keyword", f"a{n}", text="corrected")], "stamp": stamp}
    code, answer = c.call("POST", PATH, correction, 1)
    # The gateway may have sent it to the dead leader.
    if code == 503 and "It may have been saved" in str(answer):
        code, answer = c.call("POST", PATH, correction, 1)
    print(code, answer)
    refused += code != 200 or "superseded" in answer
    if "--control" not in sys.argv:
        leader.start()
    c.ready(20)
    if code == 200:
        read = c.must("POST", "/v1/indexes/keyword/read", {"ids": [f"a{n}"], "session": answer["session"]})
        refused += read["documents"][0]["text"] != "corrected"
sys.exit(int(refused > 0))
