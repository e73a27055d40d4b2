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


def put_withheld(client, id, revision=1, **fields):
    with pytest.raises(Withheld, match=id):
        client.write("keyword", [Put(id, revision, text="x", fields=fields)], wait="searchable")


def listed(client, *ids):
    return [filing for filing in client.withheld() if filing["id"] in ids]


def test_a_rule_through_a_revision_leaves_later_revisions(client):
    put(client, "a", docket="one")
    assert client.seal({"docket": "one"}, through=1) == [{"id": "a", "revision": 1}]
    put_withheld(client, "b", docket="one")
    client.write("keyword", [Put("a", 2, text="x", fields={"docket": "one"})], wait="searchable")
    assert readable(client, "a", "b") == ["a"]


def test_a_rule_withholds_later_filings_until_it_is_lifted(client):
    client.seal({"docket": "two"}, through="forever")
    put_withheld(client, "c", docket="two")
    [rule] = [rule for rule in client.seal_rules() if rule["filter"] == {"docket": ["two"]}]
    client.lift_seal_rule(rule["id"])
    put(client, "d", docket="two")
    assert (readable(client, "c", "d"), client.old_seals()) == (["d"], [])


def test_a_rule_withholds_the_filings_that_it_may_mean(client):
    put(client, "e", filed="1950-04-02")
    put(client, "f", filed="4/2/1950")
    withheld = client.seal({"filed": {"gte": "1950-01-01", "lte": "1950-12-31"}}, through=1)
    assert (sorted(filing["id"] for filing in withheld), readable(client, "e", "f")) == (["e", "f"], [])


def test_another_text_of_the_caught_revision_is_released_only_whole(client):
    client.seal({"docket": "four"}, through="forever")
    put_withheld(client, "edited", docket="four")
    put_withheld(client, "edited", docket="open")
    with pytest.raises(TidemarkError, match=r"higher revision.*\['edited'\]"):
        client.settle(listed(client, "edited"), "public")
    assert readable(client, "edited") == []
    client.settle(listed(client, "edited"), "public", whole=True)
    assert readable(client, "edited") == ["edited"]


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
    seen = {filing["id"]: filing for filing in client.doubts()}
    withhold(["changed"], 2)
    client.settle([seen["sealed"]], "sealed")
    with pytest.raises(TidemarkError, match=r"not settled: \['changed'\]"):
        client.settle([seen["public"], seen["changed"]], "public")
    assert readable(client, *ids) == ["public"]
    assert [filing["id"] for filing in listed(client, *ids)] == ["changed"]
