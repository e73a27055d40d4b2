"""The legal ranking, in the client and the console, on a cluster that names its own field for citations."""

import pytest
from conftest import running_cluster
from console import cite, load, needs_browser, search, titles
from playwright.sync_api import expect

from tidemark import Client

FILINGS = [
    {
        "id": "roe",
        "text": "Privacy.",
        "fields": {"title": "Roe v. Wade", "cites": ["410 U.S. 113", "93 S. Ct. 705"]},
    },
    {"id": "later", "text": "See 410 U.S. 113.", "fields": {"title": "Doe v. State"}},
]


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    options = ["--partitions", "1", "--replicas", "1", "--citation-field", "cites"]
    with running_cluster(tmp_path_factory.mktemp("cluster"), *options) as url:
        load(url, FILINGS)
        yield url


def test_a_hit_says_why_it_is_first(url):
    with Client(url) as client:
        assert client.search("93 S. Ct. 705").hits == []
        hits = client.search("93 S. Ct. 705", ranking="legal").hits
        assert [(hit.id, hit.reason) for hit in hits] == [
            ("roe", "cited_case"),
            ("later", "has_parallel_citation"),
        ]
        assert client.change_field_roles(date="decided")["citation"] == "cites"
        assert client.field_roles()["date"] == "decided"


@needs_browser
def test_the_console_asks_for_it_and_a_link_keeps_the_reasons(page):
    search(page, "410 U.S. 113")
    expect(titles(page)).to_have_text(["Roe v. Wade", "Doe v. State"])
    page.goto(cite(page, 0))
    expect(page.locator(".cited .reason")).to_have_text("The cited case")
