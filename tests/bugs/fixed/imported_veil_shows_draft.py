"""An import leaves a withheld draft in view if the exporter has released a correction. With --control the exporter has none."""

from tools_lib import CONTROL, Cluster, carry_seals, main, shown


def case():
    old, new = Cluster(), Cluster()
    for cluster in old, new:
        cluster.file("a", 1, "motion that names the informant", "24-2000")
    # The writers now deliver only to the new cluster, and the old one is kept for its receipts.
    receipt = old.must("POST", "/v1/search", {"text": "informant", "snippets": True, "receipt": True})[
        "receipt"
    ]
    new.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    new.file("a", 1, "motion that names the informant", "24-1138")
    if not CONTROL:
        new.file("a", 2, "motion with the name removed", "24-2000")
        new.release("a")
    assert new.ids("informant") == []
    carry_seals(new, old)
    code, opened = old.call("POST", "/v1/receipts/open", {"receipt": receipt})
    print("receipt ->", code, opened.get("hits"))
    return bool(shown(old, "informant") or opened.get("hits"))


main(case)
