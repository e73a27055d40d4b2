"""A correction moves a filing behind a wall and changes its text. The revision's first vectors are of the new text, and
arrive before it. A walled caller reads them. With --control they name their text in `text_sha256`."""

import hashlib

from sealing_lib import stamped
from tools_lib import CONTROL, main
from walls_lib import Cluster


def case():
    cluster = Cluster()
    stamped(cluster, "keyword", [cluster.put("keyword", "a", text="motion", fields={"matter": "M-1"})])
    named = {"text_sha256": hashlib.sha256(b"the buyer will pay").hexdigest()} if CONTROL else {}
    session = stamped(cluster, "token", [cluster.put("token", "a") | named])["session"]

    def read():
        body = {"ids": ["a"], "session": session}
        code, answer = cluster.call("POST", "/v1/indexes/token/read", body, by="walled")
        assert code == 200, answer
        return answer["documents"][0].get("tokens")

    early = read()
    walled = cluster.put("keyword", "a", text="the buyer will pay", fields={"matter": "M-7"})
    session = stamped(cluster, "keyword", [walled])["session"]
    print("the walled caller reads", early, "before the text arrives, and", read(), "after")
    return early is not None


main(case)
