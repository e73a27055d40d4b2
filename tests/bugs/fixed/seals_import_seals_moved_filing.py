"""`seals import` seals for ever a filing that the old cluster shows, if a restore has only its older revision.

The import may withhold the filing, if it lists it. --control: the newer revision comes before the import.
"""

import time

from known_lib import CONTROL, found, judge, run
from tools_lib import Cluster, carry_seals, restored


def main():
    old = Cluster(init=["--retention", "2s"])
    old.load([{"id": "moved", "fields": {"docket": "24-1"}}])
    old.admin("backup", "create", old.folder + "/backup")
    correction = [{"id": "moved", "revision": 2, "fields": {"docket": "25-9"}}]
    old.load(correction)
    time.sleep(25)  # Revision 1 expires.
    old.client("seal", "--where", "docket=24-1", "--forever", "--yes")
    assert old.ids("filing") == ["moved"]
    new = restored(old, "--accept-missing-seals")
    if CONTROL:
        new.load(correction)
    carry_seals(old, new)
    new.load(correction)
    new.open()
    if new.doubts():
        assert not found(new, "filing"), "a withheld filing is shown"
        new.client("seals", "settle", "moved", "--public")
    is_shown = new.ids("filing") == ["moved"] and new.read("moved")["revision"] == 2
    return judge("the new cluster shows revision 2, as the old does", is_shown, new.read("moved"))


run(main)
