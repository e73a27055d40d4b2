"""After the backup a draft is withheld, and its redaction is released. The restore brings that settlement, but neither text.
The writer delivers the very same request again. Its answer says withheld, yet the draft is shown.
That is so with the first stamp, and with only_if_newer. With --control the writer takes a new stamp."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def deliver(cluster, id, **how):
    for index in ("dense", "token", "keyword"):
        op = cluster.put(index, id, 1, "informant", {"docket": "24-CV-7"})
        answer = cluster.write(index, [op], wait="searchable", **(how if index == "keyword" else {}))
    assert answer["withheld"], answer


def case():
    old = Cluster()
    old.seal("docket=24-cv-7")
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    requests = {"stamped": {"stamp": old.write("keyword", [])["commit"]}, "yielding": {"only_if_newer": True}}
    for id, how in requests.items():
        deliver(old, id, **how)
        old.everywhere((id, 2, "redacted", "open"))
        old.release(id)
    new = restored(old)
    for id, how in requests.items():
        deliver(new, id, **({"stamp": new.write("keyword", [])["commit"]} if CONTROL else how))
    print("in doubt:", sorted(new.doubts()))
    return shown(new, "informant")


main(case)
