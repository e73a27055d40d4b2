"""An imported rule withholds another spelling of its docket. Settling that as sealed destroys a later revision which the admin never saw
listed, and drops the corrections of a filing that had left the docket."""

from doubts_lib import Cluster
from tools_lib import carry_seals, main


def case():
    old, new = Cluster(), Cluster()
    old.seal("docket=24-cv-1138")
    new.everywhere(("a", 1, "secret", "24-CV-1138"), ("b", 1, "secret", "24-CV-1138"))
    new.hold()
    new.send(("b", 1, "draft", "23-cv-1"))
    carry_seals(old, new)
    assert sorted(new.doubts()) == ["a", "b"]
    new.everywhere(("a", 2, "public", "23-cv-1"))
    new.client("seals", "settle", "a", "b", "--sealed", "--yes", check=False)
    new.everywhere(("b", 2, "corrected", "23-cv-1"))
    new.release("a", "b", check=False)
    return (new.text("a"), new.text("b")) != ("public", "corrected")


main(case)
