"""A doubted draft is replaced by a redaction with vectors of its own, and the redaction is found public. A hold from before then
gives the draft's vectors again, to reads and in a search's scores. --control: the doubt is not settled."""

from doubts_lib import Cluster
from nodes import commits, pack
from tools_lib import CONTROL, main

DRAFT, REDACTED = [0.0, 0.6, 0.8, 0.0], [0.0, 0.0, 0.0, 1.0]


def case():
    c = Cluster()

    def file(revision, text, docket, vector):
        c.send(("a", revision, text, docket))
        for index, key in (("dense", "vector"), ("token", "tokens")):
            c.write(
                index, [{"op": "put", "id": "a", "revision": revision, key: pack(vector)}], wait="searchable"
            )

    def leaks():
        newest = commits(
            c.must("POST", "/v1/search", {"text": "any", "session": c.write("keyword", [])["session"]})
        )
        mixed = at | {"keyword": newest["keyword"]}
        found = {
            "text": c.read("a", at=at["keyword"]).get("text"),
            "vector": c.read("a", "dense", at=at["dense"]).get("vector"),
            "tokens": c.read("a", "token", at=at["token"]).get("tokens"),
            "scores": [
                hit["score"] for hit in c.must("POST", "/v1/search", {"vector": DRAFT, "at": mixed})["hits"]
            ],
        }
        print("under the hold:", found)
        return any(found.values())

    c.seal("docket=24-cv-1138", quiet=True)
    file(1, "the informant is Smith", "24-CV-1138", DRAFT)
    at = c.hold()["at"]
    file(2, "redacted", "24-cv-2000", REDACTED)
    assert c.doubts()["a"]["revision"] == 2 and not leaks()
    if not CONTROL:
        c.client("seals", "settle", "a", "--public", "--yes")
        assert c.text("a") == "redacted"
    return leaks()


main(case)
