"""What is new since a search, in the client, the command line and the console."""

import json
import subprocess
from datetime import UTC, datetime, timedelta

import httpx
import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from console import cases, cite, load, needs_browser, picture, seal, search, show_more, titles
from playwright.sync_api import expect

from tidemark import ApiError, Client, Delete, Put


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        yield url


def test_a_filing_is_listed_once_its_last_index_has_it(url):
    filings = cases("ouster", 8)
    load(url, filings[:2])
    load(url, filings[2:], indexes=["keyword", "dense"])
    with Client(url) as client:
        first = client.search("ouster", since="0.0.0", receipt=True)
        waiting = client.search("ouster", since=first.at)
        assert (len(first.hits), waiting.hits, waiting.stages["token"].left_out) == (2, [], 6)

        load(url, filings[2:], indexes=["token"])
        query = {"since": waiting.at, "limit": 2, "sort": {"filed": "asc"}, "receipt": True}
        pages = client.pages("ouster", **query)
        page = next(pages)
        seal(url, "ouster-5")
        assert [hit.id[-1] for page in [page, *pages] for hit in page.hits] == list("34678")
        assert client.search("ouster", since=page.at).hits == []
        assert client.search("ouster", at=page.at, **query).hits == page.hits
        assert client.search("ouster", since=client.open_receipt(first.receipt).at, total=True).total == 5

        with pytest.raises(ApiError, match="another query"):
            client.search("ouster", cursor=page.cursor, **query | {"since": "0.0.0"})
        with pytest.raises(ApiError, match="before that of `since`"):
            client.search("ouster", since=page.at, at=first.at)


def test_only_a_put_that_changes_something_is_new(url):
    filings = cases("seisin", 5)
    load(url, filings)
    with Client(url) as client:
        since = client.search("seisin").at
        load(url, filings)
        assert client.search("seisin", since=since).hits == []
        changes = [{"text": "Livery of seisin."}, {"fields": {}}, {"revision": 2}]
        for _ in range(2):
            load(url, [filing | change for filing, change in zip(filings, changes, strict=False)])
            client.write("dense", [Put("seisin-4", 1, vector=np.arange(64))], wait="searchable")
        assert sorted(hit.id[-1] for hit in client.search("seisin", since=since).hits) == list("1234")


def test_a_later_pages_receipt_withholds_the_cursor_which_names_a_hit(url):
    load(url, cases("trover", 2))
    with Client(url) as client:
        last = list(client.pages("trover", since="0.0.0", limit=1, receipt=True))[-1]
        assert client.open_receipt(last.receipt).request["cursor"] == "withheld"


def test_a_bookmark_and_follow_go_on_where_the_last_run_ended(url, tmp_path):
    command = [PROGRAM, "search", "waste", "--json", "--url", url, "--bookmark", tmp_path / "waste"]
    filings = [{"id": f"waste-{number}", "text": "waste"} for number in range(1203)]

    def listed():
        return {json.loads(line)["id"] for line in subprocess.check_output(command).splitlines()}

    load(url, filings[:1])
    assert listed() == set()
    load(url, filings[1:-2])
    assert listed() == {filing["id"] for filing in filings[1:-2]}
    assert listed() == set()
    with subprocess.Popen([*command, "--follow", "--every", "50ms"], stdout=subprocess.PIPE) as follow:
        try:
            for filing in filings[-2:]:
                load(url, [filing])
                assert json.loads(follow.stdout.readline())["id"] == filing["id"]
        finally:
            follow.terminate()

    (tmp_path / "waste").write_text("notes")
    assert b"cannot read the bookmark" in subprocess.run(command, capture_output=True, check=False).stderr
    assert (tmp_path / "waste").read_text() == "notes"


@needs_browser
def test_a_citations_page_leads_to_what_is_new(url, page):
    filings = cases("laches", 23)
    load(url, filings[:3])
    search(page, "laches")
    page.goto(cite(page, 0))
    page.get_by_role("link", name="What is new since").click()
    expect(page.get_by_text("Nothing is new.")).to_be_visible()

    load(url, filings[3:])
    page.reload()
    expect(titles(page)).to_have_count(10)
    picture(page, "new")
    show_more(page, 20)
    expect(titles(page)).to_have_text([f"Case {number}" for number in range(23, 3, -1)])
    seal(url, "laches-23")
    expect(titles(page)).to_have_count(19)

    page.goto(cite(page, 0))
    expect(page.locator("#notices")).to_contain_text("only what was new since the search of 20")
    picture(page, "cited-new")
    load(url, [filings[0] | {"revision": 2}], indexes=["keyword"])
    page.get_by_role("link", name="What is new since").click()
    expect(titles(page)).to_have_text(["Case 1"])


@needs_browser
def test_what_is_new_keeps_every_condition_of_a_programs_search(url, page):
    search = '{"text": "escheat", "filter": {"judges": "Lynch", "judges": "Stahl"}, "receipt": true}'
    receipt = httpx.post(f"{url}/v1/search", content=search).json()["receipt"]
    panels = {"Lynch": ["Lynch"], "Both": ["Lynch", "Stahl"], "Stahl": ["Stahl"]}
    load(url, [{"id": id, "text": "escheat", "fields": {"judges": panel}} for id, panel in panels.items()])
    page.goto(f"{url}/#new?pages={receipt}")
    expect(titles(page)).to_have_text(["Both"])


def test_a_bookmark_says_when_an_index_is_behind(url, tmp_path):
    command = [PROGRAM, "search", "lateness", "--url", url, "--bookmark", tmp_path / "late"]
    assert b"behind" not in subprocess.run(command, capture_output=True, check=True).stderr
    with Client(url) as client:
        client.writer("token", "stalled").write(complete_through=datetime.now(UTC) - timedelta(days=1))
        try:
            client.write("keyword", [Put("late", 1, text="lateness")])
            said = subprocess.run(
                [*command, "--session", str(client.session)], capture_output=True, check=True
            )
        finally:
            client.remove_writer("token", "stalled")
            client.write("keyword", [Delete("late", 1)])
    assert b"the token index is 1day" in said.stderr and b"left out at least 1 filing" in said.stderr
