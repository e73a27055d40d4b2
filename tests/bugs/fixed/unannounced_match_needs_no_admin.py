"""Filings arrive in a rule's docket without a watermark. They are hidden and erased with no word from an admin. Those that then
turn out to have left the docket, under their own revision or the next, are listed and can be shown again."""

from doubts_lib import Cluster
from tools_lib import main


def case():
    c, ids = Cluster(), ["next", "same", "stays"]
    c.seal("docket=D")
    for revision in (1, 2):
        filings = [(id, revision, "secret", "D") for id in ids]
        assert c.send(*filings) == {"superseded": ids}
        for index in ("dense", "token"):
            c.send(*filings, index=index)
    assert not c.doubts() and not c.must("GET", "/v1/status").get("doubts")
    assert "vector" not in c.read("stays", "dense")
    c.client("erase", "--wait", "--yes")
    assert not c.read("stays", "dense").get("revision")

    c.client("seals", "lift", c.must("GET", "/v1/seal-rules")["rules"][0]["id"])
    answer = c.everywhere(("next", 3, "public", "E"), ("same", 2, "public", "E"))
    assert not c.ids("public")
    if [put["id"] for put in answer.get("withheld", [])] != ids[:2] or sorted(c.doubts()) != ids[:2]:
        return True
    c.client("seals", "settle", "--all", "--public", "--yes")
    return c.ids("public") != ids[:2] or c.ids("secret")


main(case)
