"""A revision was veiled once and corrected. A draft with only_if_newer then loses, and a second veil covers the revision.
Sent again with a stamp, that draft is shown. With --control there was no first veil."""

from doubts_lib import Cluster
from tools_lib import CONTROL, main, shown


def case():
    c = Cluster()
    c.everywhere(("a", 1, "motion", "open"))
    c.seal("docket=D")
    if not CONTROL:
        c.send(("a", 1, "motion", "D"))
    c.send(("a", 1, "order", "open"))
    draft = c.put("keyword", "a", 1, "informant", {"docket": "open"})
    c.write("keyword", [draft], only_if_newer=True, wait="searchable")
    c.send(("a", 1, "informant", "D"))
    c.send(("a", 1, "informant", "open"))
    return shown(c, "informant")


main(case)
