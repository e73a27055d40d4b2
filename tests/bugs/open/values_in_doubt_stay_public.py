"""A documented limit. A seal over HTTP ends without a word about filings whose docket is spelled another way, and its rule
lets later ones through. --control spells them all alike."""

from nodes import Cluster
from sealing_lib import CONTROL, run

DOCKET = "24-cv-1138"
SPELLINGS = (
    [DOCKET] * 4 if CONTROL else [DOCKET, "24\u2013cv\u20131138", "24-cv-1138, 24-cv-1139", "24-CV-1138"]
)


def main():
    c = Cluster()

    def filings(when):
        return [dict(id=f"{when}-{n}", fields={"docket": docket}) for n, docket in enumerate(SPELLINGS)]

    c.load(filings("before"))
    order = {"filter": {"docket": DOCKET}, "forever": True}
    code, answer = c.call("POST", "/v1/seal-orders", order)
    said = [answer]
    while code == 200 and answer["cursor"] and len(said) < 10:
        code, answer = c.call("POST", "/v1/seal-orders", {**order, "cursor": answer["cursor"]})
        said.append(answer)
    print("the seal's last answer:", code, answer)
    assert code not in (0, 429, 503)
    if code != 200:
        return False
    c.load(filings("after"), ("dense", "token"))
    for filing in filings("after"):
        said.append(
            c.call(
                "POST",
                "/v1/indexes/keyword/write",
                {"ops": [c.put("keyword", **filing)], "wait": "searchable"},
            )
        )
    hits = c.must("POST", "/v1/search", {"text": "filing"})["hits"]
    unnoticed = sorted((hit["id"], hit["fields"]["docket"]) for hit in hits if hit["id"] not in str(said))
    print("public, and named in no answer:", unnoticed)
    return bool(unnoticed)


run(main)
