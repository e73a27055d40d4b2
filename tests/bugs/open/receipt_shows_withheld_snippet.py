"""A documented limit. A seal makes a receipt withhold a draft. Later a redacted text is filed with the draft's revision and
fields, and the receipt shows the unredacted snippet again. --control gives the redacted text a higher revision."""

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped, wait_until_expired


def main():
    c = Cluster()
    file_everywhere(c, id="petition", text="the informant is Jane Roe", fields={"docket": "24-1138"})
    file_everywhere(c, id="exhibit", fields={"docket": "24-1138"})
    receipt = c.must("POST", "/v1/search", {"text": "informant", "snippets": True, "receipt": True})[
        "receipt"
    ]

    def snippets():
        return [
            hit["snippet"]["text"]
            for hit in c.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]
        ]

    moved = stamped(
        c, "keyword", [c.put("keyword", "petition", 1, "withdrawn for review", {"docket": "review"})]
    )
    wait_until_expired(c, moved["commit"])
    must_run(c, "seal", "--where", "docket=24-1138", "--through", "1", "--yes")
    assert snippets() == [], "the seal should withhold the hit"
    stamped(
        c,
        "keyword",
        [
            c.put(
                "keyword",
                "petition",
                2 if CONTROL else 1,
                "the informant is [redacted]",
                {"docket": "24-1138"},
            )
        ],
    )
    print(
        "the filing reads:",
        c.call("GET", "/v1/documents/petition")[1].get("text"),
        "\nthe receipt shows:",
        snippets(),
    )
    return any("Jane Roe" in snippet for snippet in snippets())


run(main)
