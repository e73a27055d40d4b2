"""After `settle --sealed` and `erase --wait`, a filing's id is still on the disks. Control: it is sealed by its id, and was never withheld."""

from doubts_lib import Cluster
from sealing_lib import files_with
from tools_lib import CONTROL, main

ID = "doe-v-acme-QZXJ7731KWV"


def case():
    c = Cluster()
    c.everywhere(("first", 1, "motion", "24-1138"), ("other", 1, "motion", "1"))
    c.seal("docket=24-1138", "--through", "3")
    c.everywhere((ID, 1, "secret", "1" if CONTROL else "24-1138"))
    if CONTROL:
        c.client("seal", ID, "--through", "1")
    else:
        c.settle(ID, "--sealed")
    assert not c.ids("secret")
    print("before:", files_with(c, ID.encode()))
    c.client("erase", "--wait", "--keep-withheld", "--yes")
    left = files_with(c, ID.encode())
    print("after:", left)
    return bool(left)


main(case)
