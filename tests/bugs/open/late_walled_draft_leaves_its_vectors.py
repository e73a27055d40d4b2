"""A walled draft's text is delayed, and arrives after its open correction. It is superseded, but the correction still passes for
the revision's first text, so a walled caller reads the draft's vectors, which name no text. With --control the texts come in order."""

from sealing_lib import stamped
from tools_lib import CONTROL, main
from walls_lib import Cluster


def case():
    cluster = Cluster()
    stamp = cluster.write("keyword", [])["commit"]
    session = stamped(cluster, "token", [cluster.put("token", "a")])["session"]

    def send_draft():
        draft = cluster.put("keyword", "a", text="the buyer will pay", fields={"matter": "M-7"})
        return cluster.write("keyword", [draft], stamp=stamp, wait="searchable")

    if CONTROL:
        send_draft()
    stamped(cluster, "keyword", [cluster.put("keyword", "a", text="motion", fields={"matter": "M-1"})])
    assert send_draft()["superseded"] == ["a"]
    body = {"ids": ["a"], "session": session}
    code, answer = cluster.call("POST", "/v1/indexes/token/read", body, by="walled")
    assert code == 200, answer
    print("the walled caller reads", tokens := answer["documents"][0].get("tokens"))
    return tokens is not None


main(case)
