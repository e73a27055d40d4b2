"""A filter alone lists what it matches, and one that can match nothing says so."""

import subprocess

import httpx
import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from console import cases, load, seal

from tidemark import ApiError, Client

CA1 = {"court": "ca1"}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "3", "--replicas", "1") as url:
        load(url, cases("laches", 50))
        load(url, [{"id": "rare", "text": "laches", "fields": {"judge": "McLean", "fee": 12.5}}])
        yield url


@pytest.fixture
def client(url):
    with Client(url) as client:
        yield client


def ids(pages):
    return [hit.id for page in pages for hit in page.hits]


def warnings_of(client, filter, text="laches", **query):
    page = client.search(text, filter=filter, timeout_ms=60_000, **query)
    return [(warning.code, warning.field, warning.message) for warning in page.warnings]


@pytest.mark.parametrize("text", [None, "", " \t", "*", " ** "])
def test_a_filter_alone_lists_counts_and_sorts(client, text):
    pages = list(client.pages(text, filter=CA1, total=True, facets=["court"], candidates=1, snippets=True))
    assert sorted(ids(pages)) == sorted(f"laches-{n}" for n in range(1, 51, 2))
    assert {(page.total, page.facets["court"]["ca1"], page.warnings) for page in pages} == {(25, 25, ())}
    assert pages[0].hits[0].snippet.text.startswith("A laches lease.")
    assert ids(client.pages(text, filter=CA1, limit=7)) == ids(pages)
    newest = client.search(text, filter=CA1, sort={"filed": "desc"}, limit=2)
    assert ids([newest]) == ["laches-49", "laches-47"]
    assert client.search(text, filter=CA1, vector=np.ones(64), total=True).total == 25


@pytest.mark.parametrize("text", ["§", "...", "?"])
def test_signs_alone_are_never_counted(client, text):
    with pytest.raises(ApiError, match="no words"):
        client.search(text, filter=CA1, total=True)
    assert [code for code, *_ in warnings_of(client, CA1, text)] == ["no_words"]


def test_a_search_for_nothing_lists_nothing(client):
    page = client.search("")
    assert (page.hits, page.warnings[0].code) == ([], "no_words")
    with pytest.raises(ApiError, match="needs `text`"):
        client.search()
    with pytest.raises(ApiError, match="only reranks"):
        client.search(filter=CA1, tokens=np.ones((1, 32)))


def test_a_list_is_held_and_cited_and_a_seal_only_removes(url, client):
    load(url, [{"id": f"d{n}", "text": "order", "fields": {"docket": "26-1"}} for n in range(6)])
    asked = {"filter": {"docket": "26-1"}, "limit": 3, "total": True, "receipt": True}
    first, second = client.pages(**asked)
    at = {index: stage.commit for index, stage in first.stages.items()}
    httpx.post(f"{url}/v1/holds", json={"ttl_seconds": 600, "label": "list", "at": at}).raise_for_status()
    load(url, [{"id": "later", "text": "order", "fields": {"docket": "26-1"}}])
    sealed = second.hits[0].id
    seal(url, sealed)
    assert ids(client.pages(at=first.at, **asked)) == [id for id in ids([first, second]) if id != sealed]
    opened = client.open_receipt(second.receipt)
    # The cursor has the key of the hit before the page.
    assert (opened.hits, opened.withheld, opened.request["cursor"]) == (second.hits[1:], [1], "withheld")


@pytest.mark.parametrize("text", ["laches", None])
@pytest.mark.parametrize(
    ("field", "condition", "code", "advice"),
    [
        ("cuort", "scotus", "unknown_field", '"court"'),
        ("Court", "ca1", "unknown_field", 'Letter case matters: filings have "court"'),
        ("court", "CA1", "unmatched_value", 'Letter case matters: filings have "ca1"'),
        ("judge", "mclean", "unmatched_value", 'Letter case matters: filings have "McLean"'),
        ("court", ["ca2", 1], "unmatched_value", "any of those values"),
        ("filed", 1810, "unmatched_value", "use a range"),
        ("filed", "1810..1815", "unmatched_value", "use a range"),
        ("court", {"gte": 5}, "unmatched_value", "in that range"),
        ("fee", "12.50", "unmatched_value", 'include "12.5"'),
    ],
)
def test_a_field_or_value_that_no_filing_has_is_named(client, text, field, condition, code, advice):
    for others in {}, {"title": "Case 1"}:
        [warning] = warnings_of(client, others | {field: condition}, text)
        assert warning[:2] == (code, field) and advice in warning[2], warning


def test_a_field_of_many_values_is_sampled_and_not_counted(url, client):
    # A count would quote the commonest value first, and the sample quotes its values in order.
    load(url, [{"id": f"twin-{n}", "text": "other", "fields": {"title": "Twin"}} for n in range(12)])
    [(_, _, message)] = warnings_of(client, {"title": "Absent"})
    assert 'include "Case' in message and "Twin" not in message and "Absent" not in message


def test_a_true_zero_has_no_warning(client):
    assert warnings_of(client, CA1, "unheard") == []
    assert warnings_of(client, CA1 | {"judge": "McLean"}) == []


def test_warnings_are_the_same_for_a_sealed_filing_as_for_none(url, client):
    filters = [{"informant": "x"}, {"Informant": "Doe"}, {"judge": "secret"}, {"judge": "Secret"}]
    load(url, [{"id": "sealed", "text": "other", "fields": {"informant": "Doe", "judge": "Secret"}}])
    assert "Doe" in warnings_of(client, filters[0])[0][2]
    at = client.search("other").at
    seal(url, "sealed")
    found = [warning for filter in filters for warning in warnings_of(client, filter, at=at)]
    assert [code for code, *_ in found] == ["unknown_field"] * 2 + ["unmatched_value"] * 2
    advice = " ".join(message.split(". ", 1)[1] for *_, message in found)
    assert not any(word in advice for word in ["Doe", "Secret", "informant", "case matters"]), advice


def test_the_warning_reaches_a_script_and_the_command_line(url, client, caplog):
    assert client.search(filter={"cuort": "ca1"}, total=True, timeout_ms=60_000).total == 0
    assert 'No filing has the field "cuort"' in caplog.text

    def printed(condition):
        command = [PROGRAM, "search", "--where", condition, "--total", "--url", url]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    assert 'Warning: No filing has the field "cuort"' in printed("cuort=ca1")
    assert "Total: 25 filings." in printed("court=ca1")
