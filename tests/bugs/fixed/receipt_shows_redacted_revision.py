"""The old cluster cites a revision that its backup lacks. The restored one seals that revision's docket and gets the redaction.
The receipt still shows the first text there. With --control the redaction names another docket."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    old = Cluster()
    new = restored(old)
    old.everywhere(("a", 1, "secret", "24-1138"))
    cited = old.must("POST", "/v1/search", {"text": "secret", "receipt": True})
    assert cited["hits"]
    new.client("seal", "--where", "docket=24-1138", "--through", "1", "--yes", check=False)
    new.file("a", 2, "redacted", "1" if CONTROL else "24-1138")
    return new.must("POST", "/v1/receipts/open", {"receipt": cited["receipt"]})["hits"]


main(case)
