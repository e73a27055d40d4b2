"""After the backup a draft is withheld, and its text and vectors are corrected and released. On the restored cluster the draft's vectors
are readable once the keyword writer has delivered. With --control the dense writer is first."""

from doubts_lib import Cluster
from nodes import pack
from tools_lib import CONTROL, main, restored


def correct(cluster, index):
    op = cluster.put(index, "a", 2, "redacted", {"docket": "open"}, pack([0, 1, 0, 0]))
    cluster.write(index, [op], wait="searchable")


def case():
    old = Cluster()
    old.everywhere(("a", 1, "informant", "open"))
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    at = old.hold()["at"]["dense"]
    old.seal("docket=24-7")
    old.send(("a", 1, "informant", "24-7"))
    correct(old, "dense")
    correct(old, "keyword")
    old.release("a")
    assert old.read("a", "dense", at=at)["veiled"]
    new = restored(old)
    for index in ["dense"] * CONTROL + ["keyword"]:
        correct(new, index)
    assert new.text("a") == "redacted"
    print(read := new.read("a", "dense"))
    return read["revision"] == 1 and "vector" in read


main(case)
