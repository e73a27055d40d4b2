"""A receipt cites a filing that came after the backup, and its writer sends the same text to the restored cluster. A rule
withholds it, and an admin releases it. Searches show it again, but the receipt does not. With --control it came before the backup."""

from tools_lib import CONTROL, Cluster, main, restored


def case():
    old = Cluster()

    def send(cluster):
        cluster.file("a", 1, "motion to dismiss", "24-1")

    if CONTROL:
        send(old)
    old.admin("backup", "create", old.folder + "/backup", quiet=True)
    send(old)
    receipt = old.must("POST", "/v1/search", {"text": "motion", "receipt": True})["receipt"]
    new = restored(old)
    send(new)

    def cited():
        return [hit["id"] for hit in new.must("POST", "/v1/receipts/open", {"receipt": receipt})["hits"]]

    assert cited() == ["a"]
    new.client("seal", "--where", "docket=24-1", "--forever", "--yes")
    new.release("a")
    assert new.ids("motion", session=new.write("keyword", [], wait="searchable")["session"]) == ["a"]
    print("after the release, the receipt shows", hits := cited())
    return hits != ["a"]


main(case)
