"""Sorted lists and saved searches under the legal ranking, where a filing can match through another one."""

import pytest
from conftest import running_cluster
from console import load, seal

from tidemark import Client


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        yield url


@pytest.fixture
def client(url):
    with Client(url) as client:
        yield client


def filing(id, text="So ordered.", **fields):
    return {"id": id, "text": text, "fields": fields}


def chain(client, text, **options):
    """Each step gives the ids that are new."""
    since = "0.0.0"
    while True:
        page = client.search(
            text, ranking="legal", since=since, limit=100, total=True, timeout_ms=60_000, **options
        )
        since = page.at
        assert page.total == len(page.hits)
        yield {hit.id for hit in page.hits}


def test_a_case_that_comes_or_changes_brings_those_that_cite_it_in_another_form(url, client):
    case = filing("roe", citation=["410 U.S. 113", "93 S. Ct. 705"])
    load(url, [case], indexes=["keyword", "dense"])
    texts = {
        "official": "See 410 U.S. 113, 93 S. Ct. 705.",
        "west": "93 S. Ct. 705",
        "led": "35 L. Ed. 2d 147",
    }
    load(url, [filing(id, text) for id, text in texts.items()])
    news = chain(client, "410 U.S. 113")
    assert next(news) == {"official"}
    load(url, [case], indexes=["token"])
    assert [next(news), next(news)] == [{"roe", "west"}, set()]
    load(url, [filing("roe", citation=["410 U.S. 113", "35 L. Ed. 2d 147"]) | {"revision": 2}])
    assert [next(news), next(news)] == [{"roe", "led"}, set()]


def test_a_chain_has_what_a_seal_makes_room_for(url, client):
    namesakes = [filing(f"tott-{n}", "Denied. " * (9 - n), title="Tott v. Quill") for n in range(7)]
    cites = [["500 U.S. 901", f"111 S. Ct. {n + 1}"] for n in range(10)]
    orders = [filing(f"order-{n}", "Denied. " * (20 - n), citation=it) for n, it in enumerate(cites)]
    load(url, [*namesakes, *orders, filing("brief", "See 111 S. Ct. 9.")])
    for text, first, waiting in [("Tott v. Quill", "tott-0", "tott-5"), ("500 U.S. 901", "order-0", "brief")]:
        news = chain(client, text)
        listed = next(news)
        seal(url, first)
        assert waiting in {hit.id for hit in client.search(text, ranking="legal", limit=100).hits}
        assert waiting in listed | next(news)


def test_a_chain_has_a_title_that_comes_to_resemble_a_pasted_name(url, client):
    load(url, [filing("venn", title="Venn v. Doe"), *(filing(f"venn-{n}", "Venn") for n in range(20))])
    news = chain(client, "Venn v. Harlow", syntax="plain")
    listed = next(news)
    load(url, [filing(f"harlow-{n}", "Harlow") for n in range(60)])
    hits = client.search("Venn v. Harlow", syntax="plain", ranking="legal", limit=100).hits
    assert "venn" in {hit.id for hit in hits}
    assert "venn" in listed | next(news)


def test_a_chain_has_what_a_change_of_roles_makes_match(url, client):
    case = filing("terry", cites=["392 U.S. 1", "88 S. Ct. 1868"])
    load(url, [case, filing("frisk", "88 S. Ct. 1868"), filing("stop", "392 U.S. 1")])
    chains = [chain(client, text) for text in ["392 U.S. 1", "ci(392 U.S. 1)"]]
    assert [next(news) for news in chains] == [{"stop"}, set()]
    client.change_field_roles(citation="cites")
    try:
        load(url, [filing("after the change")])
        assert [next(news) for news in chains * 2] == [{"terry", "frisk"}, {"terry"}, set(), set()]
    finally:
        client.change_field_roles(citation="citation")


SORTED = {"sort": {"n": "asc"}}


def test_a_filing_that_is_listed_again_folds_no_new_one(url, client):
    case = filing("gideon", citation=["372 U.S. 335", "83 S. Ct. 792"], n=-1)
    load(url, [case, *(filing(f"old-{n}", "83 S. Ct. 792", n=n, docket=n) for n in range(12))])
    since = client.search("372 U.S. 335").at
    new = [filing(f"new-{n}", "372 U.S. 335", n=20 + n, docket=n % 10) for n in range(12)]
    load(url, [case | {"revision": 2}, *new])
    pages = client.pages("372 U.S. 335", ranking="legal", since=since, collapse="docket", limit=3, **SORTED)
    listed = [hit.id for page in pages for hit in page.hits]
    assert listed == ["gideon", "old-10", "old-11", *(f"new-{n}" for n in range(10))]


@pytest.mark.parametrize(
    ("volume", "order"),
    [(301, SORTED), (302, SORTED | {"collapse": "docket"}), (303, SORTED | {"since": "0.0.0"})],
)
def test_sealing_the_cited_case_between_pages_removes_nothing_else(url, client, volume, order):
    forms = [f"{volume} S. Ct. 7", f"{volume} U.S. 7"]
    citing = [filing(f"{volume}-{n}", forms[n // 5], n=n, docket=n % 5) for n in range(10)]
    load(url, [filing(f"case-{volume}", citation=forms, n=-1), *citing])
    whole = client.search(forms[1], ranking="legal", limit=100, **order).hits
    pages = client.pages(forms[1], ranking="legal", limit=2, total=True, **order)
    next(pages)
    seal(url, f"case-{volume}")
    later = list(pages)
    assert [hit for page in later for hit in page.hits] == whole[2:]
    assert {page.total for page in later} == {5}


def test_sealing_a_named_case_between_pages_lets_in_no_other(url, client):
    load(url, [filing(f"ash-{n}", "Denied. " * (9 - n), title="Ash v. Elm", n=n) for n in range(7)])
    # Pasted text takes the five likeliest titles. A name that means its case takes them all.
    pages = client.pages("Ash v. Elm", syntax="plain", ranking="legal", limit=2, **SORTED)
    whole = client.pages("Ash v. Elm", ranking="legal", limit=2, **SORTED)
    next(whole)
    next(pages)
    seal(url, "ash-0")
    assert [hit.id for page in pages for hit in page.hits] == ["ash-2", "ash-3", "ash-4"]
    assert [hit.id for page in whole for hit in page.hits] == [f"ash-{n}" for n in range(2, 7)]
