"""A documented limit. A filing is moved into a sealed docket under its own revision, and is veiled. A writer that restarts
sends its earlier put again, and the sealed text is public. --control sends that put with its first stamp."""

from nodes import Cluster
from sealing_lib import CONTROL, must_run, run, stamped


def main():
    c = Cluster()
    text = "the informant is Jane Roe"
    c.load([dict(id="petition")], ("dense", "token"))
    first, first_stamp = (
        [c.put("keyword", "petition", 1, text, {"docket": "unassigned"})],
        c.write("keyword", [])["commit"],
    )
    c.write("keyword", first, stamp=first_stamp)
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    stamped(c, "keyword", [c.put("keyword", "petition", 1, text, {"docket": "24-1138"})])
    assert c.call("GET", "/v1/documents/petition")[0] == 404
    again = {
        "ops": first,
        "stamp": first_stamp if CONTROL else c.write("keyword", [])["commit"],
        "wait": "searchable",
    }
    print("sent again:", c.call("POST", "/v1/indexes/keyword/write", again))
    code, document = c.call("GET", "/v1/documents/petition")
    print("the document:", code, document.get("text"))
    return code == 200


run(main)
