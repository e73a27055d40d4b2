"""An admin finds a text public, and later, under another doubt, finds that same text sealed.
When a writer sends it again, it is shown with a plain 200. With --control there was no earlier finding."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    cluster = Cluster()
    text = ("a", 1, "informant", "open")
    cluster.everywhere(("a", 1, "motion", "open"))
    for number, finding in [(1, "--public"), (2, "--sealed")][CONTROL:]:
        cluster.seal(f"docket=24-cv-{number}")
        cluster.send(("a", 1, "informant", f"24-CV-{number}"))
        cluster.send(text)
        cluster.client("seals", "settle", "a", finding)
    assert cluster.text("a") is None and not cluster.doubts()
    cluster.send(text)
    return shown(cluster, "informant")


main(case)
