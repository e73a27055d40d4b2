"""A receipt cites a draft, which is then sent again, redacted and withheld. The redaction is released.

The receipt must go on withholding the draft. With --control the draft is not sent again.
"""

from doubts_lib import Cluster
from tools_lib import CONTROL, carry_seals, main


def case():
    other, c = Cluster(), Cluster()
    c.file("a", 1, "motion informant", "24-CV-7")
    receipt = c.must("POST", "/v1/search", {"text": "informant", "receipt": True})["receipt"]

    def hits():
        return c.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]

    if not CONTROL:
        c.send(("a", 1, "motion informant", "24-CV-7"))
    other.seal("docket=24-cv-7", quiet=True)
    c.everywhere(("a", 2, "motion redacted", "open"))
    carry_seals(other, c)
    assert "a" in c.doubts() and not hits()
    c.client("seals", "settle", "a", "--public")
    assert c.text("a") == "motion redacted"
    return bool(hits())


main(case)
