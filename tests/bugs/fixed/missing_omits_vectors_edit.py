"""An edit never reaches the dense index, so a search with `same_revision` is refused as stale. `staleness missing dense`
does not list that filing. With --control the filing is new."""

from commands import until
from tools_lib import CONTROL, Cluster, main


def case():
    cluster = Cluster()
    if not CONTROL:
        cluster.file("edited", 1, "motion", "24-1")
    cluster.file("edited", 2, "motion denied", "24-1", indexes=["keyword", "token"])

    def is_refused():
        return "edited" in str(
            cluster.search(text="motion", same_revision=True, max_staleness_ms=2000)[1].get("error")
        )

    assert until(is_refused, 20)
    return "edited" not in cluster.client("staleness", "missing", "dense").stdout


main(case)
