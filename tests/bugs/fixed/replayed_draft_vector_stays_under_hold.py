"""Writers deliver a draft and its correction again, past a seal's veil: first to the same cluster, and then to a restored one.
A hold from between the two gives the draft's vector. --control: the dense writer does not deliver the draft again."""

from nodes import INDEXES
from tools_lib import CONTROL, Cluster, carry_seals, main, restored

DRAFT, CORRECTED = [0, 1, 0, 0], [1, 0, 0, 0]


def deliver(cluster, draft):
    """Returns the dense commit of a hold between the draft and its correction."""

    def file(text, docket, vector):
        cluster.file("a", 1, text, docket, INDEXES[:1])
        put = {"op": "put", "id": "a", "revision": 1, "vector": vector}
        cluster.write("dense", [put], stamp=cluster.write("dense", [])["commit"], wait="searchable")

    file("secret", "24-1138", draft)
    held = cluster.hold()["at"]["dense"]
    file("redacted", "1", CORRECTED)
    return held


def gives_draft(cluster):
    held = cluster.read("a", "dense", at=deliver(cluster, CORRECTED if CONTROL else DRAFT))
    print(held)
    return held.get("vector") == DRAFT


def case():
    old = Cluster()
    deliver(old, DRAFT)
    old.client("seal", "--where", "docket=24-1138", "--through", "2", "--yes")
    new = restored(old)
    new.client("open", check=False)
    carry_seals(old, new)
    return any([gives_draft(old), gives_draft(new)])


main(case)
