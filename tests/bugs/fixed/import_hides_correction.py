"""An import hides a correction that both clusters confirmed after the export. With --control the export comes after it."""

from tools_lib import CONTROL, Cluster, is_taken, main, restored, shown


def case():
    old = Cluster()
    old.file("a", 1, "motion", "24-2000")
    new, file = restored(old), old.folder + "/seals.jsonl"
    new.client("staleness", "accept-backup")
    old.client("seal", "--where", "docket=24-1138", "--forever", "--yes")
    for cluster in old, new:
        cluster.file("a", 1, "motion in the wrong docket", "24-1138")
    if not CONTROL:
        old.client("seals", "export", file)
    for cluster in old, new:
        assert is_taken(cluster, "a", 1, "motion corrected", "24-2000") and shown(cluster, "corrected")
    if CONTROL:
        old.client("seals", "export", file)
    if new.client("seals", "import", file, check=False).returncode:
        return False
    new.client("open")
    return new.ids("corrected") != ["a"]


main(case)
