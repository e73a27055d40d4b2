"""What the console says of links, holds, counts and entries is so."""

import httpx
import pytest
from console import cases, cite, close_dialog, load, needs_browser, option, seal, search, show_more, titles
from playwright.sync_api import expect

pytestmark = needs_browser


def test_a_link_with_only_a_later_page_can_be_cited_again(url, page):
    load(url, cases("laches", 200))
    page.goto(f"{url}/#search?q=laches&deep=on&limit=60000")
    expect(titles(page)).to_have_count(10)
    show_more(page, 200)
    page.goto(cite(page, 194))
    expect(titles(page)).to_have_count(10)
    page.goto(cite(page, 5))
    expect(page.locator(".cited .title")).to_have_text("Case 196")
    expect(page.locator("#notices")).to_contain_text("current to within 1 minute")
    caption = page.get_by_text("Cited as result 196 for “laches”. These results are current as of")
    expect(caption).to_be_in_viewport()


def test_a_citation_names_no_hold_that_has_ended(url, page):
    load(url, cases("dower", 1))
    search(page, "dower")
    cite(page, 0)
    page.get_by_label("Label").fill("brief")
    page.get_by_text("Keep the full text too").click()
    page.get_by_role("button", name="Place hold").click()
    expect(page.locator("dialog .info")).to_contain_text("keeps this text")
    close_dialog(page)
    [hold] = httpx.get(f"{url}/v1/holds", timeout=60).json()["holds"]
    httpx.delete(f"{url}/v1/holds/{hold['id']}", timeout=60).raise_for_status()
    cite(page, 0)
    assert "keeps this text" not in page.get_by_label("Citation").input_value()


def test_one_result_for_each_docket_is_told_in_a_count_and_holds_for_what_is_new(url, page):
    filings = [{"id": f"moiety-{n}", "text": "moiety", "fields": {"docket": "24-1"}} for n in range(4)]
    load(url, filings[:2])
    page.goto(f"{url}/#search?q=moiety&count=on&collapse=on")
    expect(page.locator("#notices")).to_contain_text("2 filings match. The list has only")
    page.goto(cite(page, 0))
    load(url, filings[2:])
    page.get_by_role("link", name="What is new since").click()
    expect(page.locator("#notices")).to_contain_text("come or changed")
    expect(titles(page)).to_have_count(1)


@pytest.mark.parametrize("order", ["", "&order=asc"])
def test_a_docket_is_one_courts_and_the_count_says_how_many_are_folded(url, page, order):
    dockets = [("ca1", "23-1001"), ("ca9", "23-1001"), ("ca1", ""), ("ca1", ""), *[("ca9", "23-1001")] * 3]
    filings = cases("usufruct", 7)
    for filing, (court, docket) in zip(filings, dockets, strict=True):
        filing["fields"] |= {"court": court, "docket": docket}
    load(url, filings)
    page.goto(f"{url}/#search?q=usufruct&count=on&collapse=on{order}")
    expect(titles(page)).to_have_text(["Case 1", "Case 2", "Case 3", "Case 4"])
    expect(page.locator("#notices")).to_contain_text("3 are folded away, which leaves 4")


def test_a_seal_between_pages_takes_no_other_filing_of_its_docket(url, page):
    filings = cases("mortmain", 13)
    for number, filing in enumerate(filings, 1):
        filing["fields"] |= {"court": "ca1", "docket": min(number, 12)}
    load(url, filings)
    page.goto(f"{url}/#search?q=mortmain&collapse=on")
    expect(titles(page)).to_have_count(10)
    seal(url, "mortmain-12")
    page.get_by_role("button", name="More results").click()
    expect(titles(page)).to_have_text([f"Case {number}" for number in [*range(1, 12), 13]])


def test_a_citation_names_its_phrase_passages_and_the_time_to_place_a_hold(url, page):
    load(url, cases("curtesy", 1))
    option(page, "Three passages").check()
    search(page, '"curtesy lease"')
    link = cite(page, 0)
    assert "Options: up to 3 passages" in page.get_by_label("Citation").input_value()
    expect(page.locator("dialog details")).to_contain_text("within 60 seconds")
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text('results for the search "curtesy lease".')


@pytest.mark.parametrize(
    ("text", "control"),
    [("court:ca1", "Courts"), ("filed:2020", "Filed from"), ("kind:order", "Other field")],
)
def test_a_field_that_is_not_searchable_points_to_its_control(page, text, control):
    search(page, f"{text} immunity")
    expect(page.locator("#notices")).to_contain_text(f"use “{control}”")


@pytest.mark.parametrize(
    ("entry", "said"),
    [
        *((entry, "leaves nothing out") for entry in ["Court=ca1", "court=ca1 scotus", "filed=1801"]),
        *((entry, "takes one field") for entry in ["court=“ca1”", "court=ca1, kind=order"]),
    ],
)
def test_an_entry_that_leaves_nothing_out_says_so(url, page, entry, said):
    load(url, cases("escheat", 2))
    option(page, "Leave out").fill(entry)
    search(page, "escheat")
    expect(page.locator("#notices .notice")).to_contain_text(said)


def test_leaving_out_a_value_hides_no_warning_about_another_of_its_field(url, page):
    load(url, [{"id": "lease", "text": "lease", "fields": {"judges": ["Arden", "Bell"]}}])
    page.goto(f"{url}/#search?q=lease&count=on&field=judges%3Darden&except=judges%3DBell")
    expect(page.locator("#notices")).to_contain_text("takes one exact value")
