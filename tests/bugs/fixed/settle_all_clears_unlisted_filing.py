"""After `seals doubts`, one listed filing gets another text, and one more comes into doubt. `seals settle --all` must settle neither,
however often it is run. With --control they are listed again first, and all must be settled."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main


def case():
    cluster = Cluster()
    cluster.seal("docket=24-cv-1")
    cluster.everywhere(*[(id, 1, "motion", "24-CV-1") for id in ("same", "edited")])
    cluster.doubts()
    cluster.everywhere(("edited", 1, "informant", "open"), ("new", 1, "informant", "24-CV-1"))
    if CONTROL:
        cluster.doubts()
    runs = [cluster.client("seals", "settle", "--all", "--public", "--yes", check=False) for _ in range(2)]
    failures = sum(run.returncode != 0 for run in runs)
    return (failures, sorted(cluster.doubts())) != ((0, []) if CONTROL else (2, ["edited", "new"]))


main(case)
