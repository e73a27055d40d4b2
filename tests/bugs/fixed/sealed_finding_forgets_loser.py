"""A draft loses to a doubted put, which an admin then finds sealed. After a restore from an earlier backup, that draft passes the veil.
With --control it is sent again to the old cluster."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored, shown


def case():
    old = Cluster()
    old.seal("docket=D", "--through", "1", check=False)
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    early = old.write("keyword", [])["commit"]
    old.everywhere(("a", 1, "informant", "D"))
    draft = old.put("keyword", "a", 1, "informant", {"docket": "open"})
    print(old.write("keyword", [draft], stamp=early, wait="searchable"))
    old.client("seals", "settle", "a", "--sealed")
    new = old if CONTROL else restored(old)
    new.everywhere(("a", 1, "informant", "open"))
    return shown(new, "informant")


main(case)
