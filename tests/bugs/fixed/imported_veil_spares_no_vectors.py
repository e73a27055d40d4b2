"""A filing is under an imported veil. Its correction's vectors arrive before an erasure, and its text after. The erasure removes
the confirmed vectors, and does not name the filing. --control stays on the cluster that made the veil."""

from nodes import Cluster
from sealing_lib import CONTROL, file_everywhere, must_run, run, stamped, wait_for


def main():
    c = Cluster()
    file_everywhere(c, id="motion", fields={"docket": "unassigned"})
    must_run(c, "seal", "--where", "docket=24-1138", "--forever", "--yes")
    stamped(c, "keyword", [c.put("keyword", "motion", 1, fields={"docket": "24-1138"})])
    if not CONTROL:
        seals = f"{c.folder}/seals.jsonl"
        must_run(c, "seals", "export", seals)
        c = Cluster()
        file_everywhere(c, id="motion", fields={"docket": "unassigned"})
        must_run(c, "seals", "import", seals)
        must_run(c, "seals", "caught-up")
    for index, content in (("dense", {"vector": [0, 1, 0, 0]}), ("token", {"tokens": [[0, 1, 0, 0]]})):
        assert (
            stamped(c, index, [{"op": "put", "id": "motion", "revision": 1, **content}])["superseded"] == []
        )
    must_run(c, "erase", "--yes")
    assert wait_for(lambda: c.must("GET", "/v1/erasures/latest")["phase"] != "deleting", 60)
    print("spared:", c.must("GET", "/v1/erasures/latest").get("spared"))
    answer = stamped(c, "keyword", [c.put("keyword", "motion", 1, "corrected", {"docket": "24-2000"})])
    assert not answer["superseded"] and not answer.get("withheld"), answer
    code = c.call("GET", "/v1/documents/motion")[0]
    print("the corrected filing, all three parts of which were confirmed:", code)
    assert code in (200, 404)
    return code == 404


run(main)
