"""An imported veil leaves its filing in view, though the filing never had a correction.

The veiled put is sent with only_if_newer, or with --behind by a writer whose watermark is older than the exporter's last import.
With --control it is an ordinary put."""

import sys
import time

from nodes import stamp
from tools_lib import CONTROL, INDEXES, Cluster, carry_seals, main, shown

TEXT = "motion that names the informant"


def case():
    old, new, began = Cluster(), Cluster(), time.time()
    old.file("a", 1, TEXT, "24-2000")
    receipt = old.must("POST", "/v1/search", {"text": "informant", "snippets": True, "receipt": True})[
        "receipt"
    ]
    old.client("seal", "--where", "docket=24-1138", "--forever", "--yes")

    # The runbook for a new model. The source has moved the filing into the sealed docket, and only the new cluster is fed.
    carry_seals(old, new)
    more = (
        {}
        if CONTROL
        else {"writer": "backfill", "complete_through": stamp(began)}
        if "--behind" in sys.argv
        else {"only_if_newer": True}
    )
    for index in INDEXES:
        new.write(index, [new.put(index, "a", 1, TEXT, {"docket": "24-1138"})], wait="searchable", **more)
    new.client("open")
    assert new.ids("informant") == [] and new.read("a").get("veiled"), new.read("a")

    carry_seals(new, old)
    code, opened = old.call("POST", "/v1/receipts/open", {"receipt": receipt})
    print("receipt ->", code, opened.get("hits"))
    return bool(shown(old, "informant") or opened.get("hits"))


main(case)
