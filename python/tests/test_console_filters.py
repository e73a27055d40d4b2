"""The console says what it searched for, and searches for what it says."""

import re

import httpx
import pytest
from conftest import running_cluster
from console import (
    cases,
    cite,
    load,
    needs_browser,
    option,
    picture,
    seal,
    search,
    titles,
)
from playwright.sync_api import expect

ODD_COURT = 'Court of "Claims", Part 2'
FILLER = " The parties went on at some length about other things." * 30

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        load(url, cases("laches", 6))
        yield url


def test_a_citation_and_its_page_state_every_option(page):
    option(page, "Pasted text").check()
    option(page, "List up to 2,000").check()
    option(page, "Current to within").select_option("1 hour")
    search(page, 'laches NOT "lease"')
    link = cite(page, 0)
    options = "Options: pasted text, no operators; list up to 2,000; current to within 1 hour"
    assert options in page.get_by_label("Citation").input_value().splitlines()
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text(options)
    picture(page, "options")


@pytest.mark.parametrize(
    "field",
    [
        "filed>=1803",
        "filed <= 1803",
        "court!=ca1",
        "court==ca1",
        "court=ca1,scotus",
        "court='ca1'",
        "court=ca*",
    ],
)
def test_another_field_that_is_not_one_value_is_refused(page, field):
    option(page, "Other field").fill(field)
    search(page, "laches")
    expect(page.locator(".error, #end .info")).to_contain_text("ther field", timeout=15_000)
    expect(titles(page)).to_have_count(0)


def test_another_field_takes_a_value_in_quotes_and_says_how_it_was_read(url, page):
    load(url, [{"id": "odd", "text": "assize", "fields": {"judge": 'Story, "J."'}}])
    option(page, "Other field").fill('court="ca1"')
    search(page, "laches")
    expect(titles(page)).to_have_text(["Case 1", "Case 3", "Case 5"])
    option(page, "Other field").fill('judge = "Story, ""J."""')
    search(page, "assize")
    expect(titles(page)).to_have_text(["odd"])
    option(page, "Other field").fill("court=ca1 OR scotus")
    search(page, "laches")
    expect(page.locator("#end")).to_contain_text('court is "ca1 OR scotus"')


def test_a_year_of_two_digits_is_refused(page):
    page.get_by_label("Filed from").press_sequentially("010110")
    search(page, "laches")
    expect(page.locator(".error")).to_contain_text("A date has the year 0010.")
    expect(titles(page)).to_have_count(0)


@pytest.mark.parametrize(
    "edit", ["from=1803", "limit=5000", "court=ca1&court=scotus", "judge=Story", "plain=off"]
)
def test_an_address_that_the_form_cannot_show_is_refused(url, page, edit):
    page.goto(f"{url}/#search?q=laches&{edit}")
    expect(page.locator(".error")).to_contain_text(f"The address has “{edit.split('&')[-1]}”", timeout=15_000)
    expect(titles(page)).to_have_count(0)


def test_a_count_follows_a_seal(url, page):
    load(url, cases("easement", 15))
    page.get_by_label("Order").select_option("newest first")
    page.get_by_label("Count every match").check()
    search(page, "easement")
    notices = page.locator("#notices")
    expect(notices).to_contain_text("15 filings match.")
    seal(url, "easement-1")
    page.get_by_role("button", name="More results").click()
    expect(titles(page)).to_have_count(14)
    expect(notices).to_contain_text("14 filings match.")
    seal(url, "easement-15")
    expect(notices).to_contain_text("13 filings match.")
    expect(page.locator("#counts td")).to_have_text(["scotus", "7", "ca1", "6"])

    expired = {"error": {"code": "view_expired", "message": "the commit is no longer kept"}}
    page.route("**/v1/search", lambda route: route.fulfill(status=410, json=expired))
    seal(url, "easement-14")
    expect(notices).to_contain_text("A match has been withheld since the count.")
    expect(page.locator("#counts td")).to_have_count(0)
    picture(page, "count-withdrawn")


def test_a_courts_count_opens_the_filings_that_were_counted(url, page):
    courts = {"lower": "ca9", "upper": "CA9", "comma": ODD_COURT}
    load(url, [{"id": id, "text": "seisin", "fields": {"court": court}} for id, court in courts.items()])
    for id, court in courts.items():
        page.goto(f"{url}/#search?q=seisin&count=on")
        page.locator("#counts").get_by_role("link", name=court, exact=True).click()
        expect(titles(page)).to_have_text([id])
    picture(page, "counted-court")

    page.goto(url)
    page.get_by_role("button", name="Choose").click()
    page.locator("#courts [value='ca9']").check()
    search(page, "seisin")
    expect(titles(page)).to_have_text(["lower"])
    cite(page, 0)
    assert 'Filter: court is "ca9"' in page.get_by_label("Citation").input_value()


def test_an_empty_title_opens(url, page):
    load(url, [{"id": "untitled", "text": "novation", "fields": {"title": " "}}])
    search(page, "novation")
    expect(titles(page)).to_have_text(["untitled"])
    titles(page).click()
    expect(page.locator("article")).to_have_text("novation")


def test_a_court_that_exists_gets_no_advice_on_spelling(page):
    page.get_by_label("Courts").fill("ca1")
    search(page, "unheard")
    expect(page.locator("#notices")).to_have_text("No result is from the court “ca1”.")


def test_a_link_opens_with_a_sentences_punctuation_after_it(url, page):
    search(page, "laches")
    link = cite(page, 1)
    for after in [".", ").", ",”"]:
        page.goto(url)
        page.goto(link + after)
        expect(page.locator(".cited .title")).to_have_text("Case 2")


@pytest.mark.parametrize(
    "query",
    [
        "habeas NOT (death AND penalty) AND exhaust!",
        "(habeas -(death AND penalty)) AND exhaust!",
        "habeas AND exhaust! BUT NOT (death AND penalty)",
        "habeas and exhaust! and not (death and penalty)",
        "habeas NOT death /3 penalty OR row AND exhaust!",
        "habeas /p exhaust!",
        "habeas -death-row OR (death AND penalty) AND exhaust!",
    ],
)
def test_marks_show_each_term_that_matched_and_none_that_is_excluded(url, page, query):
    load(url, [{"id": "writ", "text": f"On habeas.{FILLER} A death.{FILLER} Exhausted.", "fields": {}}])
    search(page, query)
    expect(page.locator("#hits mark", has_text="habeas")).to_be_visible()
    expect(page.locator("#hits mark", has_text="Exhausted")).to_be_visible(timeout=15_000)
    expect(page.locator("#hits mark")).to_have_count(2, timeout=15_000)
    titles(page).click()
    expect(page.locator("article mark")).to_have_text(["habeas", "Exhausted"])


def test_marks_pass_over_footnote_numbers_and_the_hyphens_of_pdf_readers(url, page):
    text = f"On replevin.{FILLER} A bail\x02ment.{FILLER} In detinue1 it lay.{FILLER} Trover,2 too."
    load(url, [{"id": "scan", "text": text, "fields": {}}])
    search(page, 'replevin bailment detinue "trover too"')
    titles(page).click()
    marked = ["replevin", "bail\x02ment", "detinue", "Trover,2 too"]
    expect(page.locator("article mark")).to_have_text(marked)


def test_a_link_states_both_conditions_on_one_field(page, url):
    sent = '{"text": "laches", "receipt": true, "filter": {"filed": {"gte": 1803}, "filed": {"gte": 1801}}}'
    receipt = httpx.post(f"{url}/v1/search", content=sent).json()["receipt"]
    search(page, "laches")
    page.goto(re.sub(r"pages=[\w.-]+", f"pages={receipt}", cite(page, 0)))
    expect(page.get_by_text("where filed from 1803; filed from 1801")).to_be_visible()
