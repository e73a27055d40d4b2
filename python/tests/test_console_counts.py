"""The console's lists, counts and passages agree with what the cluster holds."""

import pytest
from conftest import running_cluster
from console import cases, cite, load, needs_browser, option, picture, search, titles
from playwright.sync_api import expect

FILLER = "The parties went on at some length about other things. " * 30

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        load(url, cases("laches", 6))
        yield url


def test_a_link_asks_anew_and_only_back_returns_to_a_kept_list(url, page):
    load(url, cases("waste", 5))
    page.get_by_label("Count every match").check()
    search(page, "waste")
    page.get_by_role("link", name="ca1").click()
    expect(titles(page)).to_have_count(3)
    load(url, cases("waste", 7)[6:])
    page.go_back()
    expect(titles(page)).to_have_count(5)
    search(page, "waste")
    expect(page.locator("#counts td")).to_have_text(["ca1", "4", "scotus", "2"])
    page.get_by_role("link", name="ca1").click()
    expect(titles(page)).to_have_count(4)


def test_elsewhere_quotes_the_paragraph_that_matched_also_from_a_link(url, page):
    text = f"Smith against Caption Railroad.\n\n{FILLER}\n\nNegligence was found. {FILLER}The railroad paid."
    load(url, [{"id": "crossing", "text": text, "fields": {}}])
    search(page, "negligence /p railroad")
    expect(page.locator(".snippet").last).to_have_text("Elsewhere: The railroad paid.")
    page.goto(cite(page, 0))
    expect(page.locator(".cited .snippet").last).to_have_text("Elsewhere: The railroad paid.")


@pytest.mark.parametrize(
    ("field", "said"),
    [
        ("court=CA1", 'Letter case matters: filings have "ca1"'),
        ("Court=ca1", 'No filing has the field "Court"'),
        ("court=ca1 OR scotus", "For several courts, use “Courts”"),
        ("filed=1803", "use “Filed from” and “to”"),
        ("filed=1803..1805", "use “Filed from” and “to”"),
    ],
)
def test_a_filter_that_no_filing_passes_gets_a_warning_and_no_count(page, field, said):
    page.get_by_label("Count every match").check()
    option(page, "Other field").fill(field)
    search(page, "laches")
    expect(page.locator("#notices .warning")).to_contain_text(said)
    expect(page.get_by_text("0 filings match")).to_have_count(0)
    picture(page, "unmatched")


def test_a_filter_alone_is_listed_counted_and_cited(url, page):
    load(url, [{"id": f"t{n}", "text": "An order.", "fields": {"court": "tax"}} for n in range(12)])
    page.get_by_label("Courts").fill("tax")
    page.get_by_label("Count every match").check()
    search(page, "")
    expect(page.locator("#notices")).to_have_text("12 filings match.")
    picture(page, "filter-alone")
    page.get_by_role("button", name="More results").click()
    page.goto(cite(page, 11))
    expect(page.locator("#notices")).to_contain_text("for every filing, where court is tax")
    expect(titles(page)).to_have_count(12)


def test_a_search_with_no_words_says_so_and_one_of_spaces_keeps_the_page(page):
    search(page, "§")
    expect(page.locator("#results .notice")).to_contain_text("has no words")
    search(page, "laches")
    expect(titles(page)).to_have_count(6)
    search(page, "   ")
    assert "Type some words" in page.get_by_role("searchbox").evaluate("(box) => box.validationMessage")
    expect(titles(page)).to_have_count(6)
    search(page, "unheard")
    expect(page.locator("#end")).to_have_text("No filing matches.")


def test_the_page_says_how_the_query_was_understood(page):
    search(page, "laches AND lease OR 410 U.S. 113")
    expect(page.locator("#understood")).to_have_text("Understood as: laches AND (lease OR {410 U.S. 113})")
