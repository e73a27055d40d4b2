"""A doubt keeps its filing's id in clear. After `settle --sealed` and `erase --wait`, the id is still on the disks.
Control: the filing is veiled with no doubt."""

from doubts_lib import Cluster
from sealing_lib import files_with
from tools_lib import CONTROL, main

ID = "doe-v-acme-QZXJ7731KWV"


def case():
    c = Cluster()
    c.everywhere(("first", 1, "motion", "24-1138"), ("other", 1, "motion", "1"))
    if CONTROL:
        c.everywhere((ID, 1, "secret", "1"))
        c.seal("docket=24-1138")
        c.send((ID, 1, "secret", "24-1138"))
    else:
        c.seal("docket=24-1138", "--through", "3")
        c.client("seals", "refill")
        c.everywhere((ID, 1, "secret", "24-1138"))
        c.client("seals", "caught-up")
        c.client("seals", "settle", ID, "--sealed")
    assert not c.ids("secret")
    print("before:", files_with(c, ID.encode()))
    c.client("erase", "--wait", "--yes")
    left = files_with(c, ID.encode())
    print("after:", left)
    return bool(left)


main(case)
