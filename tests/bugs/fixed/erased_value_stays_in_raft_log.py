"""A party is sealed by filter and settled as sealed, and its rule is lifted. After `erase --wait`, every log node still has its name in clear.
--control seals the same filing by its id."""

from doubts_lib import Cluster
from sealing_lib import files_with, wait_for
from tools_lib import CONTROL, main

NAME = "Protected-Minor-Qx7731"


def case():
    c = Cluster(logs=3, replicas=2)
    c.everywhere(
        ("public", 1, "opinion", {"party": "United States"}), ("juvenile", 1, "petition", {"party": NAME})
    )
    assert wait_for(lambda: files_with(c, NAME.encode()), 60), (
        "the search of the files finds nothing before the seal"
    )
    if CONTROL:
        c.client("seal", "juvenile", "--through", "1")
    else:
        c.seal(f"party={NAME}", "--through", "1")
        c.settle("--all", "--sealed")
        c.lift_all()
    c.client("erase", "--wait", "--yes")
    print("files that still have the name:", left := files_with(c, NAME.encode()))
    return left


main(case)
