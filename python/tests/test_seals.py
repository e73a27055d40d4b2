import pytest
from conftest import running_cluster

from tidemark import ApiError, Client, Delete, Put, TidemarkError, Withheld


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    options = ["--partitions", "1", "--replicas", "1"]
    with running_cluster(tmp_path_factory.mktemp("seals"), *options) as url, Client(url) as client:
        yield client


def put(client, id, **fields):
    client.write("keyword", [Put(id, 1, text="x", fields=fields)], wait="searchable")


def readable(client, *ids):
    return [held.id for held in client.read("keyword", ids) if held.text is not None]


def test_a_seal_through_a_revision_leaves_later_filings(client):
    put(client, "a", docket="one")
    assert client.seal({"docket": "one"}, through=1) == [{"id": "a", "revision": 1}]
    put(client, "b", docket="one")
    assert readable(client, "a", "b") == ["b"]


def test_a_rule_seals_later_filings_until_it_is_lifted(client):
    client.seal({"docket": "two"}, through="forever")
    put(client, "c", docket="two")
    [rule] = client.seal_rules()
    client.lift_seal_rule(rule["id"])
    put(client, "d", docket="two")
    assert readable(client, "c", "d") == ["d"]


def test_a_seal_names_the_filings_that_it_cannot_judge(client):
    put(client, "e", filed="1950-04-02")
    put(client, "f", filed="4/2/1950")
    with pytest.raises(TidemarkError, match=r'still shown.*"f"'):
        client.seal({"filed": {"gte": "1950-01-01", "lte": "1950-12-31"}}, through=1)
    assert readable(client, "e", "f") == ["f"]


def test_a_seal_without_an_extent_is_refused(client):
    with pytest.raises(ApiError, match="either"):
        client.seal({"docket": "three"}, through=None)


def test_a_writer_names_a_put_that_a_rule_may_mean_and_saves_the_rest(client):
    client.seal({"docket": "24-cv-7"}, through="forever")
    doubtful, public = (Put(id, 1, text="x", fields={"docket": id}) for id in ("24-CV-7", "24-cv-8"))
    with pytest.raises(Withheld, match="24-CV-7"):
        client.writer("keyword").write([doubtful, public])
    assert readable(client, doubtful.id, public.id) == [public.id]


def test_a_put_in_doubt_holds_up_no_delete(client):
    writer, ids = client.writer("keyword"), ["beside-doubt", "after-doubt"]
    writer.write(Put(id, 1, text="x") for id in ids)
    client.seal({"docket": "24-cv-70"}, through="forever")
    doubtful = Put("24-CV-70", 1, text="x", fields={"docket": "24-CV-70"})
    with pytest.raises(Withheld):
        writer.write([Delete(ids[0], 1), doubtful])
    writer.write([Delete(ids[1], 1)])
    assert readable(client, *ids) == []
    assert writer.discard() == []


def test_an_admin_settles_the_withheld_filings_that_have_not_changed(client):
    client.seal({"docket": "24-cv-700"}, through="forever")
    ids = ["public", "sealed", "changed"]

    def withhold(ids, revision):
        with pytest.raises(Withheld) as raised:
            client.write(
                "keyword", [Put(id, revision, text="x", fields={"docket": "24-CV-700"}) for id in ids]
            )
        assert {(put.id, put.cause) for put in raised.value.puts} == {(id, "value") for id in ids}

    withhold(ids, 1)
    listed = {filing["id"]: filing for filing in client.doubts()}
    withhold(["changed"], 2)
    client.settle([listed["sealed"]], "sealed")
    with pytest.raises(TidemarkError, match=r"not settled: \['changed'\]"):
        client.settle([listed["public"], listed["changed"]], "public")
    assert readable(client, *ids) == ["public"]
    assert [filing["id"] for filing in client.doubts() if filing["id"] in ids] == ["changed"]
