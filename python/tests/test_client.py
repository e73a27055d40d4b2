import asyncio
import os
import subprocess
import sys
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

import httpx
import numpy as np
import pytest
from conftest import free_address

from tidemark import ApiError, AsyncClient, Client, Delete, Put, TooStale, Unreachable


def puts(word, count):
    """Filings that every stage ranks in order."""
    ids = [f"{word}-{rank}" for rank in range(count)]
    weights = np.linspace(1, 0.5, count)
    fields = [
        {"rank": np.int64(rank), "filed": date(2020, 1, 1) + timedelta(rank), "case": word}
        for rank in range(count)
    ]
    return {
        "keyword": [
            Put(id, 1, text=f"The {word} stands.", fields=it) for id, it in zip(ids, fields, strict=True)
        ],
        "dense": [Put(id, 1, vector=np.eye(64)[0] * weight) for id, weight in zip(ids, weights, strict=True)],
        "token": [
            Put(id, 1, tokens=np.eye(32)[:, :2].T * weight) for id, weight in zip(ids, weights, strict=True)
        ],
    }


def load(client, word, count):
    for index, ops in puts(word, count).items():
        client.writer(index).write(ops)


def test_a_client_sees_its_own_writes_and_pages_through_them(url):
    with Client(url) as client:
        load(client, "lease", 25)
        query = {
            "vector": np.eye(64)[0],
            "tokens": np.eye(1, 32),
            "filter": {"case": "lease"},
            "snippets": True,
        }
        pages = list(client.pages("lease", **query))
        assert [hit.id for page in pages for hit in page.hits] == [f"lease-{rank}" for rank in range(25)]
        assert {page.at for page in pages} == {pages[0].at}
        first = pages[0].hits[0]
        assert first.fields == {"rank": 0, "filed": "2020-01-01", "case": "lease"}
        assert [first.snippet.text[start:end] for start, end in first.snippet.highlights] == ["lease"]
        assert len(client.search("lease", filter={"filed": {"gte": date(2020, 1, 24)}}).hits) == 2
        np.testing.assert_allclose(client.read("token", ["lease-0"])[0].tokens, np.eye(2, 32), atol=0.01)


def test_every_match_is_counted_and_listed_in_order(url):
    with Client(url) as client:
        load(client, "replevin", 25)
        query = {"total": True, "facets": ["case"], "sort": {"filed": "desc"}, "candidates": 3}
        pages = list(client.pages("replevin", **query))
        listed = [hit.id for page in pages for hit in page.hits]
        assert listed == [f"replevin-{rank}" for rank in reversed(range(25))]
        assert (pages[0].total, pages[0].facets, pages[0].facets_cut) == (25, {"case": {"replevin": 25}}, [])
        assert client.search("replevin").total is None


def test_a_held_search_replays_without_what_was_sealed_since(url):
    with Client(url) as client:
        load(client, "tort", 3)
        cited = client.search("tort")
        hold = client.hold("Doe v. Roe", timedelta(days=1), at=cited.at)
        client.write("dense", [Delete(cited.hits[0].id, 1)])
        assert client.search("tort", at=hold.at).hits == cited.hits[1:]
        assert client.document(cited.hits[0].id) is None
        assert [(held.label, held.owner) for held in client.holds()] == [("Doe v. Roe", "local")]
        assert hold.expires - hold.created == timedelta(days=1)
        client.end_hold(hold.id)
        assert client.holds() == []


def test_a_receipt_reopens_without_what_was_sealed_since(url):
    with Client(url) as client:
        load(client, "estoppel", 3)
        cited = client.search("estoppel", receipt=True, snippets=True)
        client.write("token", [Delete(cited.hits[1].id, 1)])
        opened = client.open_receipt(cited.receipt)
        assert (opened.hits, opened.withheld, opened.stages) == (cited.hits[::2], [2], cited.stages)
        assert opened.request["text"] == "estoppel"
        with pytest.raises(ApiError, match="damaged"):
            client.open_receipt(cited.receipt[:-9])


def test_a_receipt_states_both_conditions_on_one_field(url):
    search = '{"text": "a", "receipt": true, "filter": {"judges": "Lynch", "judges": "Stahl"}}'
    receipt = httpx.post(f"{url}/v1/search", content=search).json()["receipt"]
    with Client(url) as client:
        assert client.open_receipt(receipt).request["filter"] == [{"judges": "Lynch"}, {"judges": "Stahl"}]


def test_a_page_says_how_its_query_was_read(url):
    with Client(url) as client:
        load(client, "champerty", 3)
        page = client.search("champerty -Roe v. Wade, 410 U.S. 113")
        assert page.understood == "champerty NOT {Roe v. Wade, 410 U.S. 113}"
        assert len(page.hits) == 3 and client.search(page.understood, at=page.at).hits == page.hits


def test_the_last_page_says_whether_the_list_was_cut(url):
    with Client(url) as client:
        load(client, "laches", 12)
        for candidates, cut_at in [(11, 11), (13, None)]:
            *_, last = client.pages("laches", limit=5, candidates=candidates)
            assert last.cut_at == cut_at


@pytest.mark.parametrize("id", ["a/b?c#d", "..", "§ 1983 %41"])
def test_any_id_can_be_fetched(url, id):
    with Client(url) as client:
        client.write("keyword", [Put(id, 1, text="Peña")], wait="searchable")
        client.write("dense", [Put(id, 1, vector=[0.0] * 64)])
        assert id in client.missing("token")
        client.write("token", [Put(id, 1, tokens=np.zeros((1, 32)))])
        assert client.document(id).text == "Peña"


def test_a_missing_document_can_be_waived(url):
    with Client(url) as client:
        client.write("dense", [Put("lost", 1, vector=[0.0] * 64)], wait="searchable")
        since = client.missing("token")["lost"]
        assert client.waive("token", "it has no text", through=since) == since
        assert client.search("tort", tolerate_missing=1).stages["token"].missing_since is None
        client.lift_waiver("token")
        assert client.search("tort", tolerate_missing=1).stages["token"].missing_since <= since
        client.write("dense", [Delete("lost", 1)])


def test_errors_name_their_cause(url):
    with Client(url) as client:
        with pytest.raises(ApiError, match="16 dimensions") as refused:
            client.write("token", [Put("a", 1, tokens=np.ones((2, 16)))])
        assert (refused.value.status, refused.value.transient) == (400, False)
        with pytest.raises(ValueError, match=r"shape \(1, 64\)"):
            client.search(vector=np.ones((1, 64)))

        client.writer("dense", "slow").write(complete_through=datetime.now(UTC) - timedelta(minutes=1))
        with pytest.raises(TooStale) as stale:
            client.search("tort", max_staleness_ms=30_000)
        assert stale.value.stages["dense"].staleness_ms >= 60_000
        client.remove_writer("dense", "slow")


def test_a_dead_gateway_is_passed_over(url):
    dead = [f"http://{free_address()}" for _ in range(5)]
    with Client([*dead, url]) as client:
        assert client.status()["partitions"] == 2
    with Client(dead) as client, pytest.raises(Unreachable):
        client.status()


def test_the_async_client_does_the_same(url):
    async def use():
        async with AsyncClient([f"http://{free_address()}", url]) as client:
            await asyncio.gather(
                *(client.writer(index).write(ops) for index, ops in puts("easement", 12).items())
            )
            pages = [page async for page in client.pages("easement", tokens=np.eye(1, 32), limit=5)]
            return [[hit.fields["rank"] for hit in page.hits] for page in pages]

    assert asyncio.run(use()) == [[0, 1, 2, 3, 4], [5, 6, 7, 8, 9], [10, 11]]


def test_the_example_shows_the_slow_fleet(url):
    example = Path(__file__).parents[1] / "examples/three_fleets.py"
    shown = subprocess.check_output(
        [sys.executable, example], env=os.environ | {"TIDEMARK_URL": url}, text=True
    )
    assert "refused, as the token stage" in shown
    assert shown.endswith("All three fleets have finished.\n")
