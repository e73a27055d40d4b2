"""A draft is replaced within its own batch, so the index never stores it. The filing is then moved into a sealed docket, and
veiled. A writer sends the draft again with a new stamp, and it is public. --control gives the draft a batch of its own."""

from nodes import Cluster
from sealing_lib import CONTROL, must_run, run, stamped


def main():
    c = Cluster()
    c.load([dict(id="petition")], ("dense", "token"))
    draft, edit, moved = (
        c.put("keyword", "petition", 1, "the informant is Jane Roe", {"docket": docket})
        for docket in ("unassigned", "pending", "24-1138")
    )
    for batch in [[draft], [edit]] if CONTROL else [[draft, edit]]:
        stamped(c, "keyword", batch)
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    stamped(c, "keyword", [moved])
    assert c.call("GET", "/v1/documents/petition")[0] == 404
    print("sent again:", stamped(c, "keyword", [draft]))
    code, document = c.call("GET", "/v1/documents/petition")
    print("the document:", code, document.get("text"))
    assert code in (200, 404)
    return code == 200


run(main)
