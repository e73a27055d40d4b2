"""What the console says of links, holds, counts and entries is so."""

import httpx
import pytest
from console import cases, cite, close_dialog, load, needs_browser, option, search, show_more, titles
from playwright.sync_api import expect

pytestmark = needs_browser


def test_a_link_with_only_a_later_page_can_be_cited_again(url, page):
    load(url, cases("laches", 200))
    page.goto(f"{url}/#search?q=laches&deep=on")
    expect(titles(page)).to_have_count(10)
    show_more(page, 200)
    page.goto(cite(page, 194))
    expect(titles(page)).to_have_count(10)
    page.goto(cite(page, 5))
    expect(page.locator(".cited .title")).to_have_text("Case 196")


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
    expect(page.locator("#notices")).to_contain_text(said)
