"""A public filing is moved by mistake into a sealed docket, so a rule veils it. Its public text is put back without a stamp, or
the rule is lifted and the moved filing is put with a new stamp. Neither put may get a plain 200 and stay hidden.
With --control the last put has a stamp and the public docket."""

from tools_lib import CONTROL, Cluster, main


def case(is_lifted):
    cluster = Cluster()

    def send(docket, is_stamped=True):
        stamp = {"stamp": cluster.write("keyword", [])["commit"]} if is_stamped else {}
        body = {"ops": [cluster.put("keyword", "a", 1, "motion", {"docket": docket})], **stamp}
        code, answer = cluster.call("POST", "/v1/indexes/keyword/write", body)
        cluster.write("keyword", [], wait="searchable")
        print(docket, stamp, "->", code, answer, cluster.read("a"))
        return code == 200 and not any(answer.get(it) for it in ("superseded", "withheld", "unchecked"))

    assert send("public")
    rule = cluster.must("POST", "/v1/seal-rules", {"filter": {"docket": "sealed"}})["rule"]
    send("sealed")
    if is_lifted:
        session = cluster.write("keyword", [])["session"]
        cluster.must("DELETE", f"/v1/seal-rules/{rule['id']}?land_within=500&session={session}")
    is_plain = (
        send("public") if CONTROL else send("sealed") if is_lifted else send("public", is_stamped=False)
    )
    return is_plain and not cluster.read("a").get("text")


main(lambda: case(False) or case(True))
