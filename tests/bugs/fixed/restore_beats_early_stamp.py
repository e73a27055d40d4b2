"""A correction that was stamped just before a restore is confirmed and lost. With --control it is stamped afterwards."""

from tools_lib import CONTROL, Cluster, is_taken, main


def case():
    old = Cluster()
    for _ in range(200):
        old.write("keyword", [])  # The old cluster has run for longer than the new.
    old.file("a", 1, "motion that names the informant", "24-2000")
    old.admin("backup", "create", old.folder + "/backup")
    new = Cluster()
    stamp = {} if CONTROL else {"stamp": new.write("keyword", [])["commit"]}
    new.admin("restore", old.folder + "/backup", "--seals-from", old.join)
    if not is_taken(new, "a", 1, "motion with the name removed", "24-2000", **stamp):
        return False
    print("the new cluster has", new.read("a"))
    return new.ids("informant") == ["a"]


main(case)
