"""An ended seal doubts a draft, whose redaction is found public. After the refill the draft is sent anew, and is shown.
With --control it is settled as sealed before its redaction comes."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    c, draft = Cluster(), ("a", 1, "informant", "D")
    c.everywhere(("first", 1, "x", "D"))
    c.seal("docket=D", "--through", "1", quiet=True)
    c.client("seals", "refill", quiet=True)
    c.everywhere(draft)
    if CONTROL:
        c.client("seals", "settle", "a", "--sealed")
    c.send(("a", 1, "redacted", "E"))
    c.client("seals", "caught-up", quiet=True)
    if c.doubts():
        c.client("seals", "settle", "a", "--public")
    assert c.ids("redacted") == ["a"]
    c.send(draft)
    return c.ids("informant")


main(case)
