"""A seal by filter does not name a value in doubt if another doubt hides the filing, and raises none. Settling that other doubt shows it.
Control: the first doubt is settled before the seal, which then fails and names the filing."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster()
    c.send(("w", 1, "motion", {"docket": "1", "party": "Doe"}))
    c.seal("docket=24-cv-1138")
    c.everywhere(("v", 1, "secret", {"docket": "24-CV-1138", "party": "DOE"}))
    rule = c.doubts()["v"]["doubts"][0]["rule"]

    def settle():
        return c.client("seals", "settle", "--rule", rule, "--public", "--yes", check=False)

    if CONTROL:
        settle()
    failed = c.seal("party=Doe", check=False).returncode
    if not CONTROL:
        settle()
    return shown(c, "secret") and not failed


main(case)
