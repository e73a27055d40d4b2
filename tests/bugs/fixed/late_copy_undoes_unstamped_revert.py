"""A filing holds A. A stamped edit B of its revision gets no answer. A script then puts A back without a stamp, and gets a plain 200.
B's late copy must not replace it. With --control the put of A has a stamp."""

from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()

    def stamp():
        return {"stamp": cluster.write("keyword", [])["commit"]}

    def send(text, **more):
        body = {"ops": [cluster.put("keyword", "a", 1, text)], "wait": "searchable", **more}
        code, answer = cluster.call("POST", "/v1/indexes/keyword/write", body)
        print(text, more, "->", code, answer)
        return code == 200 and not answer.get("superseded")

    assert send("right", **stamp())
    late = stamp()
    stamp()
    is_confirmed = send("right", **(stamp() if CONTROL else {}))
    send("mistake", **late)
    print("held:", text := cluster.read("a")["text"])
    return is_confirmed and text != "right"


main(case)
