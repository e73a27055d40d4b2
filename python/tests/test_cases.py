"""Counted, sorted or followed, a name or a citation means its case. A wrong one gets a warning."""

import re
import subprocess

import httpx
import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from console import cite, load, needs_browser, option, picture, seal, search, titles
from playwright.sync_api import expect

from tidemark import ApiError, Client

FULL = "Miranda v. Arizona, 384 U.S. 436 (1966)"
OF_MIRANDA = {"miranda", "names", "cites", "cites in parallel"}
FILLER = "The matter then went on at some length. " * 20
HELLER = (
    f"JUSTICE SCALIA delivered the opinion of the Court.\n\n*2787 {FILLER}A militia. {FILLER}\n\n"
    f"JUSTICE STEVENS, dissenting.\n\n*2788 {FILLER}A militia musket. {FILLER}"
)


def filing(id, text="So ordered.", **fields):
    return {"id": id, "text": text, "fields": {"title": id, "court": "scotus", "n": len(id)} | fields}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        filings = [
            filing("miranda", title="Miranda v. Arizona", citation=["384 U.S. 436", "86 S. Ct. 1602"]),
            filing("names", "So Miranda vs. State of Arizona holds."),
            filing("cites", "See 384 U. S. 436, 444."),
            filing("cites in parallel", "See 86 S.Ct. 1602.", court="ca1"),
            filing("namesake", title="Miranda v. Ohio", citation="400 U.S. 1"),
            filing("heller", HELLER, citation=["554 U.S. 570", "128 S. Ct. 2783"]),
            *(filing(f"other-{n}", "In 1966 Miranda left Arizona. Doe v. Roe.") for n in range(5)),
        ]
        load(url, filings)
        yield url


@pytest.fixture
def client(url):
    with Client(url) as client:
        yield client


def ids(pages):
    return [hit.id for page in pages for hit in page.hits]


def codes(page):
    return [warning.code for warning in page.warnings]


@pytest.mark.parametrize("text", [FULL, "Miranda v. Arizona", "what is miranda v arizona"])
@pytest.mark.parametrize(
    "asked",
    [{}, {"vector": np.ones(64), "plurals": True}, {"sort": {"n": "asc"}}, {"since": "0.0.0"}],
    ids=["counted", "with a vector", "sorted", "followed"],
)
def test_only_the_case_and_those_that_name_or_cite_it_are_counted(client, text, asked):
    asked = {"ranking": "legal", "total": True, "facets": ["court"], "limit": 3} | asked
    pages = list(client.pages(text, **asked))
    assert sorted(ids(pages)) == sorted(OF_MIRANDA)
    assert all(
        (it.total, it.facets, it.warnings) == (4, {"court": {"scotus": 3, "ca1": 1}}, ()) for it in pages
    )
    assert ids(client.pages(pages[0].understood, **asked)) == ids(pages)


def test_without_the_legal_ranking_the_texts_alone_decide(client):
    page = client.search(FULL, total=True)
    assert (page.total, set(ids([page]))) == (2, {"names", "cites"})


@pytest.mark.parametrize("is_first_counted", [True, False])
def test_a_list_goes_on_as_it_began_whichever_pages_are_counted(client, is_first_counted):
    asked = {"text": FULL, "ranking": "legal"}
    whole = client.search(**asked, total=is_first_counted, limit=100)
    first = client.search(**asked, total=is_first_counted, limit=2, at=whole.at)
    rest = client.search(**asked, total=not is_first_counted, limit=100, cursor=first.cursor)
    assert first.hits + rest.hits == whole.hits
    assert (first.total or rest.total, len(whole.hits) > 4) == (4, not is_first_counted)


@pytest.mark.parametrize("asked", [{"total": True}, {"since": "0.0.0"}])
def test_an_order_on_the_named_ones_page_does_not_cite_it(url, client, asked):
    orders = [
        filing(it, "400 U.S. 901. Denied.", citation="400 U.S. 901") for it in ("Ash v. Elm", "Oak v. Yew")
    ]
    load(url, [*orders, filing("citing", "Certiorari denied, 400 U.S. 901.")])
    page = client.search("Ash v. Elm", ranking="legal", **asked)
    assert (sorted(ids([page])), page.total or 2) == (["Ash v. Elm", "citing"], 2)


def test_an_order_on_one_namesakes_page_may_cite_another_and_no_seal_changes_that(url, client):
    def order(id, title, page, more=""):
        return filing(id, f"401 U.S. {page}. Denied. {more}", title=title, citation=f"401 U.S. {page}")

    namesakes = [order("first", "Fir v. Larch", 901), order("second", "Fir v. Larch", 950)]
    mates = [order("mate", "Bay v. Box", 901), order("citing mate", "Gum v. Ivy", 901, "See 401 U.S. 950.")]
    load(url, namesakes + mates)

    def listed(**asked):
        page = client.search("Fir v. Larch", ranking="legal", total=True, **asked)
        assert page.total == len(page.hits)
        return set(ids([page]))

    at = client.search("Fir").at
    chain = listed(since="0.0.0")
    assert chain == listed() == {"first", "second", "citing mate"}
    seal(url, "first")
    assert (listed(), listed(since=at)) == ({"second", "citing mate"}, set())


@pytest.mark.parametrize("asked", [{"total": True}, {"since": "0.0.0"}])
def test_a_name_with_an_ampersand_means_its_case(url, client, asked):
    name = "Washington, Alexandria & Georgetown Steam Packet Co. v. Sickles"
    texts = {
        "packet": f"See {name}.",
        "by page": "See 72 U.S. 580.",
        "boat": "Washington had a steam packet.",
    }
    load(url, [filing(name, citation="72 U.S. 580"), *(filing(*it) for it in texts.items())])
    page = client.search(name, ranking="legal", **asked)
    assert (set(ids([page])), codes(page)) == ({name, "packet", "by page"}, ["two_readings"])
    assert ids([client.search(page.understood, ranking="legal", **asked)]) == ids([page])


def test_a_name_counts_the_filings_that_give_its_partys_initials(url, client):
    texts = {"spaced": "Continental Baking v. E. I. du Pont", "tight": "Continental Baking v. E.I. du Pont"}
    load(url, [filing(*it) for it in (texts | {"unlike": "Continental Baking v. du Bois"}).items()])
    for ranking in {}, {"ranking": "legal"}:
        assert set(ids([client.search("Continental Baking v. du Pont", total=True, **ranking)])) == set(texts)


def test_a_named_case_that_comes_late_brings_those_that_cite_it(url, client):
    load(url, [filing("brief", "See 392 U.S. 1."), filing("noise", "Terry v. Adams, in Ohio")])
    first = client.search("Terry v. Ohio", ranking="legal", since="0.0.0")
    load(url, [filing("terry", title="Terry v. Ohio", citation="392 U.S. 1")])
    later = client.search("Terry v. Ohio", ranking="legal", since=first.at)
    assert (first.hits, set(ids([later]))) == ([], {"terry", "brief"})


@pytest.mark.parametrize("collapse", [None, "docket"])
def test_what_is_new_for_a_question_has_the_best_first_and_misses_none(url, client, collapse):
    word = f"easement{collapse}"
    since = client.search(word).at
    padded = [filing(f"{word}-{n}", word + " x" * n, docket=n % 20) for n in range(25)]
    load(url, [*padded[::2], filing(f"{word}-idle", "When does it? Doe v. Roe.")])
    load(url, [*padded[1::2], filing(f"{word}-best", f"An {word} may lapse.")])
    asked = {"ranking": "legal", "since": since, "limit": 4} | ({"collapse": collapse} if collapse else {})
    listed = ids(client.pages(f"when does an {word} lapse", **asked))
    assert listed == [f"{word}-best", *(it["id"] for it in padded[: 20 if collapse else 25])]


@pytest.mark.parametrize("asked", [{}, {"total": True}, {"sort": {"n": "asc"}}, {"since": "0.0.0"}])
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Varghese v. China Southern Airlines, 925 F.3d 1339 (11th Cir. 2019)", ["unknown_citation"]),
        ("Miranda v. Arizona, 384 U.S. 444", ["unknown_citation"]),
        ("Smith v. Jones, 384 U.S. 436 (1966)", ["name_differs"]),
        (f"{FULL}; Roe v. Arizona, 400 U.S. 1; 1 F.4th 2", ["name_differs", "unknown_citation"]),
        ("zymurgy AND 384 U.S. 436", []),
        ("42 U.S.C. § 1983; 73 Harv. L. Rev. 1; 384 U.S. at 444", []),
        ("ordered NOT 925 F.3d 1339", []),
    ],
)
def test_an_unknown_or_misnamed_citation_gets_a_warning(client, text, expected, asked):
    assert codes(client.search(text, ranking="legal", **asked)) == expected
    assert codes(client.search(text, **asked)) == []


@pytest.mark.parametrize("name", ["Smith v. Jones", "Miranda v. Jones"])
def test_a_misnamed_case_is_not_the_cited_one_and_lends_no_citation(client, name):
    asked = {"text": f"{name}, 384 U.S. 436", "ranking": "legal"}
    reasons = {hit.id: hit.reason for hit in client.search(**asked).hits if hit.reason}
    assert reasons == {"miranda": "name_differs", "cites": "has_citation"}
    assert (
        ids([client.search(**asked, total=True)]) == ids([client.search(**asked, since="0.0.0")]) == ["cites"]
    )


def test_a_case_that_fails_the_filter_is_not_unknown(client):
    assert codes(client.search(FULL, ranking="legal", filter={"court": "ca1"})) == []


def test_a_sealed_or_unfinished_case_is_as_unknown_as_an_invented_one(url, client):
    texts = ["Doe v. Minor, 7 F.4th 77", "Roe v. Other, 7 F.4th 77"]

    def warnings(**asked):
        return [client.search(text, ranking="legal", **asked).warnings for text in texts]

    invented = warnings()
    case = filing("minor", title="Doe v. Minor", citation="7 F.4th 77")
    load(url, [case], indexes=["keyword", "dense"])
    assert warnings() == invented
    load(url, [case], indexes=["token"])
    assert [[it.code for it in own] for own in warnings()] == [[], ["name_differs"]]
    at = client.search("minor").at
    seal(url, "minor")
    assert warnings() == warnings(at=at) == invented


def test_a_name_that_is_too_many_cases_to_count_is_refused(url, client):
    cites = [[f"{n} P.3d 1", f"{n} Ariz. 1", f"{n} P.2d 1"] for n in range(1, 400)]
    load(url, [filing(it[0], title="State v. Quill", citation=it) for it in cites])
    with pytest.raises(ApiError, match="with its citation"):
        client.search("State v. Quill", ranking="legal", total=True, timeout_ms=60_000)
    assert client.search("State v. Quill, 7 P.3d 1", ranking="legal", total=True).total == 1


def test_a_passage_names_its_part_and_reporter_under_the_role_of_its_commit(url, client):
    def sources(**asked):
        page = client.search("militia musket", passages=2, receipt=True, **asked)
        assert client.open_receipt(page.receipt).hits == page.hits
        return page.at, [(it.part, it.reporter, it.page) for it in page.hits[0].passages]

    at, found = sources()
    assert found == [("dissent", "128 S. Ct. 2783", 2788), ("majority", "128 S. Ct. 2783", 2787)]
    client.change_field_roles(citation="cites")
    try:
        load(url, [filing("after the change")])
        assert (sources()[1], sources(at=at)[1]) == (
            [("dissent", None, 2788), ("majority", None, 2787)],
            found,
        )
    finally:
        client.change_field_roles(citation="citation")
        load(url, [filing("after the change back")])
    [hit] = httpx.post(f"{url}/v1/search", json={"text": "holds", "passages": 1}).json()["hits"]
    assert [hit["passages"][0][key] for key in ("page", "reporter", "part")] == [None] * 3


def test_the_command_line_prints_the_warnings_and_the_sources(url):
    def shown(*arguments):
        return " ".join(
            subprocess.check_output([PROGRAM, "search", *arguments, "--url", url], text=True).split()
        )

    assert "[dissent, 128 S. Ct. 2783, at 2788] A militia musket" in shown("musket", "--passages", "1")
    assert "Total: 4 filings." in shown(FULL, "--total")
    misnamed = shown("Smith v. Jones, 384 U.S. 436")
    assert "Warning: The case at 384 U.S. 436 has another name" in misnamed
    assert "the cited case" not in misnamed


@needs_browser
def test_the_console_shows_the_warnings_and_the_sources(page):
    search(page, "Varghese v. China Southern, 925 F.3d 1339")
    expect(page.locator("#notices .warning")).to_contain_text("No filing here has 925 F.3d 1339")
    search(page, "Smith v. Jones, 384 U.S. 436")
    expect(page.locator("#notices .warning")).to_contain_text("has another name")
    expect(page.locator(".reason").first).to_have_text("Has the citation, under another name")
    picture(page, "misnamed")

    option(page, "Three passages").check()
    search(page, "musket")
    expect(page.locator(".snippet")).to_contain_text("Dissent · 128 S. Ct. 2783 · At 2788: A militia musket")
    picture(page, "dissent")
    link = cite(page, 0)
    assert "Passages: 128 S. Ct. 2783, 2788 (dissent)" in page.get_by_label("Citation").input_value()
    page.goto(link)
    expect(page.locator(".cited .snippet")).to_contain_text("Dissent · 128 S. Ct. 2783 · At 2788:")


@needs_browser
def test_what_is_new_in_the_console_has_the_best_first_for_a_question(url, page):
    load(url, [filing("first", "A lien.", filed="2000-01-01")])
    search(page, "when does a lien attach")
    page.goto(cite(page, 0))
    texts = {"Best": "A lien will attach.", "Newer": "A lien. " + FILLER, "Idle": "When does a day end?"}
    load(url, [filing(id, text, filed=f"202{n}-01-01") for n, (id, text) in enumerate(texts.items())])
    page.get_by_role("link", name="What is new since").click()
    expect(titles(page)).to_have_text(["Best", "Newer"])
    expect(page.locator("#notices")).to_contain_text("best first")


@needs_browser
def test_what_is_new_keeps_a_typed_court_and_the_limit_on_staleness(url, page):
    load(url, [filing("old", "A bailment.", court="ca1", filed="2000-01-01")])
    page.goto(f"{url}/#search?q=bailment&court=CA1,+ca99&limit=60000")
    page.goto(cite(page, 0))
    load(url, [filing("new", "A bailment.", court="ca1", filed="2001-01-01")])
    page.get_by_role("link", name="What is new since").click()
    expect(titles(page)).to_have_text(["new"])
    expect(page.locator("#notices .warning")).to_have_text(
        [re.compile("^No result is from the court “ca99”")]
    )

    behind = {
        "ops": [],
        "writer": "late",
        "complete_through": "2020-01-01T00:00:00.000Z",
        "wait": "searchable",
    }
    httpx.post(f"{url}/v1/indexes/dense/write", json=behind, timeout=60).raise_for_status()
    try:
        page.reload()
        expect(page.locator(".error")).to_contain_text("more than you allowed")
        page.get_by_role("link", name="show them anyway").click()
        expect(titles(page)).to_have_text(["new"])
    finally:
        httpx.delete(f"{url}/v1/indexes/dense/writers/late", timeout=60).raise_for_status()
