"""`$not`, `$any` and `exists` bind every stage of a search, and a seal refuses them."""

import json
import subprocess
from functools import reduce

import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from console import cite, load, needs_browser, option, search, titles
from playwright.sync_api import expect

from tidemark import ApiError, Client

FIELDS = {"a": {"court": "ca1", "judge": "Lynch"}, "b": {"court": "ca9"}, "c": {}}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        load(url, [{"id": id, "text": "lease", "fields": fields} for id, fields in FIELDS.items()])
        yield url


@pytest.mark.parametrize(
    ("filter", "expected"),
    [
        ({"$not": {"court": "ca9"}}, "ac"),
        ({"$any": [{"court": "ca9"}, {"judge": {"exists": True}}]}, "ab"),
        (reduce(lambda inner, _: {"$not": inner}, range(8), {"judge": {"exists": False}}), "bc"),
    ],
)
def test_a_search_applies_them_and_a_seal_does_not(url, filter, expected):
    with Client(url) as client:
        for through in (1, "forever"):
            with pytest.raises(ApiError, match="only a search takes"):
                client.seal(filter, through=through)
        for query in ({}, {"text": "lease"}, {"vector": np.ones(64)}):
            pages = client.pages(filter=filter, limit=1, **query)
            assert sorted(hit.id for page in pages for hit in page.hits) == list(expected)


def test_a_filter_that_nothing_passes_is_explained(url):
    with Client(url) as client:
        assert "alternatives" in client.search(filter={"$any": [{"cuort": "ca9"}]}).warnings[0].message


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"filter": {"$not": {"Court": "ca9"}}}, [("unknown_field", "Court")]),
        ({"filter": {"$not": {"court": "CA9"}}}, [("unmatched_value", "court")]),
        ({"filter": {"$not": {"court": ["ca9", "ca 1", "ca 2"]}}}, [("unmatched_value", "court")]),
        (
            {"filter": {"$not": {"$any": [{"court": "ca9"}, {"jugde": "Lynch"}]}}},
            [("unknown_field", "jugde")],
        ),
        ({"filter": {"$any": [{"jugde": {"exists": False}}]}}, [("unknown_field", "jugde")]),
        ({"filter": {"$not": {"court": ["ca9", "ca1"], "judge": "Lynch"}}}, []),
        ({"filter": {"court": ["ca1", "ca 9"]}}, [("unmatched_value", "court")]),
        ({"filter": {"court": ["ca1"] * 999 + ["CA9"]}}, [("unmatched_value", "court")]),
        ({"filter": {"$not": {"court": ["ca1"] * 40 + ["CA9"]}}}, [("unmatched_value", "court")]),
        ({"filter": {"$any": [{"court": "ca9"}, {"jugde": "Lynch"}]}}, [("unknown_field", "jugde")]),
        ({"filter": {"$any": [{"court": "ca9"}, {"judge": "Linch"}]}}, [("unmatched_value", "judge")]),
        ({"filter": {"$any": [{"court": "ca9"}, {"judge": "Lynch"}]}}, []),
        ({"filter": {"court": ["ca1", "ca9"]}, "limit": 1}, []),
        ({"sort": {"decided": "asc"}}, [("unknown_field", "decided")]),
        ({"collapse": "Docket"}, [("unknown_field", "Docket")]),
        ({"filter": {"court": "ca9"}, "sort": {"judge": "asc"}, "collapse": "judge"}, []),
    ],
)
def test_what_the_hits_cannot_show_to_be_misspelt_gets_a_warning(url, options, expected):
    with Client(url) as client:
        page = client.search("lease", timeout_ms=60_000, **options)
    assert page.hits
    assert [(warning.code, warning.field) for warning in page.warnings] == expected


@pytest.mark.parametrize("options", ["--except court=ca1 --has court", "--lacks judge --has court"])
def test_the_command_line_has_options_for_them(url, options):
    answer = subprocess.check_output([PROGRAM, "search", "--json", "--url", url, *options.split()])
    assert [hit["id"] for hit in json.loads(answer)["hits"]] == ["b"]


@needs_browser
def test_the_console_leaves_courts_out_and_a_citation_says_so(page):
    option(page, "Leave out").fill("court=CA9, ca1")
    search(page, "lease")
    expect(titles(page)).to_have_text(["c"])
    page.goto(cite(page, 0))
    expect(page.locator("#notices")).to_contain_text("where not (court is CA9 or ca1)")
