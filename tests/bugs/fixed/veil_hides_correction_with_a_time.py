"""A rule covers the filings made before noon of a day. One is withheld because it had the bare day, which counts as midnight.
Its correction gives the real time, 15:00, so it does not match, but it can't be shown. --control corrects it to the next day."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown

FILTER = '{"filed": {"gte": "2024-03-01T00:00:00Z", "lt": "2024-03-05T12:00:00Z"}}'


def case():
    c = Cluster()
    corrected = {"filed": "2024-03-06T15:00:00Z" if CONTROL else "2024-03-05T15:00:00Z"}
    c.everywhere(("twin", 1, "motion", corrected), ("a", 1, "motion", {"filed": "2024-03-05"}))
    c.everywhere(("a", 2, "motion", corrected))
    c.client("seal", "--filter", FILTER, "--forever", "--yes")
    assert c.ids("motion") == ["twin"]
    c.release("a")
    return c.send(("a", 2, "motion", corrected)) or shown(c, "motion") != ["a", "twin"]


main(case)
