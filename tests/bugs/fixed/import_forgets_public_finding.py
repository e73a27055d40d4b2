"""Seals are imported before the filings, as the runbook says.
Texts that the old cluster's admin found public are doubted again. With --control none was in doubt."""

from nodes import Cluster
from sealing_lib import CONTROL, command, file_everywhere, must_run, run, stamped


def main():
    old, new = Cluster(), Cluster()
    final = {
        "draft": {"docket": "other" if CONTROL else "open"},
        "value": {"docket": "other" if CONTROL else "24-CV-1"},
    }
    for id in final:
        file_everywhere(old, id=id, fields={"docket": "open"})
    must_run(old, "seal", "--where", "docket=24-cv-1", "--forever", "--yes")
    stamped(old, "keyword", [old.put("keyword", "draft", fields={"docket": "24-cv-1"})])
    stamped(old, "keyword", [old.put("keyword", id, fields=fields) for id, fields in final.items()])
    if not CONTROL:
        must_run(old, "seals", "settle", *final, "--public")
    stamped(old, "keyword", [])
    assert len(old.must("POST", "/v1/search", {"text": "filing"})["hits"]) == 2
    must_run(old, "seals", "export", old.folder + "/seals.jsonl")
    must_run(new, "seals", "import", old.folder + "/seals.jsonl")
    for id, fields in final.items():
        file_everywhere(new, id=id, fields=fields)
    print(command(new, "seals", "import", old.folder + "/seals.jsonl")[1])
    must_run(new, "seals", "caught-up")
    stamped(new, "keyword", [])
    hits = [hit["id"] for hit in new.must("POST", "/v1/search", {"text": "filing"})["hits"]]
    print("shown on the new cluster:", hits)
    return len(hits) < 2


run(main)
