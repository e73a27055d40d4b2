"""Seals are imported before the filings, as the runbook says. Texts that the old cluster's admin released are withheld again."""

from doubts_lib import Cluster
from tools_lib import carry_seals, main, shown


def case():
    old, new = Cluster(), Cluster()
    final = [("draft", 2, "filing", "open"), ("value", 1, "filing", "24-CV-1")]
    old.everywhere(*[(id, 1, "filing", "open") for id, *_ in final])
    old.seal("docket=24-cv-1")
    old.send(("draft", 1, "filing", "24-cv-1"))
    old.everywhere(*final)
    old.release("draft", "value")
    assert old.ids("filing") == ["draft", "value"]
    carry_seals(old, new)
    new.everywhere(*final)
    carry_seals(old, new)
    return shown(new, "filing") != ["draft", "value"]


main(case)
