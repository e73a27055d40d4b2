"""A rule withholds a draft, and an admin tries to release a redaction of the same revision. The draft is sent anew, and is shown.
So it is under a hold, once the next revision is released. With --control the rule is not lifted."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c, draft = Cluster(), ("a", 1, "informant", "D")
    c.seal("docket=D", "--through", "1", quiet=True)
    c.everywhere(draft)
    c.send(("a", 1, "redacted", "E"))
    c.release("a", check=False)
    if not CONTROL:
        c.lift_all()
    c.send(draft)
    at = c.hold()["at"]
    if shown(c, "informant"):
        return True
    c.everywhere(("a", 2, "redacted", "E"))
    assert c.ids("redacted") == ["a"]
    c.send(draft)
    return shown(c, "informant") or shown(c, "informant", at=at)


main(case)
