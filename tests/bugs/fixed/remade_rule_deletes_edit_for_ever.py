"""Under a restored rule, an edit under the same revision names the docket by mistake. Making the rule again then deletes the filing for ever,
so its correction is lost. Control: that comes before the edit."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, restored


def case():
    old = Cluster()
    old.everywhere(("a", 1, "motion", "24-1"))
    old.seal("docket=24-1138", quiet=True)
    new = restored(old)
    new.client("staleness", "accept-backup")
    if CONTROL:
        new.seal("docket=24-1138")
    new.everywhere(("a", 1, "motion", "24-1138"))
    new.seal("docket=24-1138")
    new.everywhere(("a", 2, "motion", "24-1"))
    new.release("a", check=False)
    return new.text("a") is None


main(case)
