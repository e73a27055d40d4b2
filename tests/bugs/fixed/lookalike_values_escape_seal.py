"""A seal by filter succeeds, and leaves public a filing whose value only looks the same, whether it came before or comes after.
--control spells the values alike."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown

# The field, the value as it is typed, and the same as another source gave it.
CASES = [
    ("party", "Pe\u00f1a", "Pen\u0303a"),
    ("party", "Marsh Odell", "Marsh\u00a0Odell"),
    ("party", "O'Dell", "O\u2019Dell"),
    ("docket", "77-1138", "77-1138\u200b"),
]


def case():
    c = Cluster()
    for n, (field, typed, other) in enumerate(CASES):
        fields = {field: typed if CONTROL else other}
        c.everywhere((f"typed-{n}", 1, "minor", {field: typed}), (f"earlier-{n}", 1, "minor", fields))
        c.seal(f"{field}={typed}")
        c.everywhere((f"later-{n}", 1, "minor", fields))
    return shown(c, "minor")


main(case)
