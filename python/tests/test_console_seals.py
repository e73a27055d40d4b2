"""A seal reaches a console that is left open, and what the console can't check it hides."""

import pytest
from conftest import running_cluster
from console import (
    cases,
    cite,
    load,
    needs_browser,
    picture,
    seal,
    search,
    show_more,
    stop_timers,
    titles,
)
from playwright.sync_api import expect

from tidemark import Client, Put, Withheld

CHECKS = "**/v1/receipts/open"
SEALED = "This filing is withheld: it has been sealed, or may have been."
# The console takes 2 s, and a busy machine more.
SOON = {"timeout": 15_000}

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        yield url


def list_twenty(url, page, word):
    load(url, cases(word, 20))
    search(page, word)
    expect(titles(page)).to_have_count(10)
    show_more(page, 20)


def expect_gone(page, word, number):
    notice = f"Result {number} is withheld, as it is or may be sealed."
    expect(page.locator("#notices")).to_contain_text(notice, **SOON)
    assert f"Case {number}" not in page.content() and f"{word}-{number}" not in page.content()


def test_a_seal_reaches_an_open_list_filing_citation_and_link(url, page):
    list_twenty(url, page, "assumpsit")
    seal(url, "assumpsit-11")
    expect_gone(page, "assumpsit", 11)

    page.get_by_role("button", name="Case 13").click()
    expect(page.locator("article")).to_be_visible()
    seal(url, "assumpsit-13")
    expect_gone(page, "assumpsit", 13)
    expect(page.locator("#dialog-body")).to_have_text(SEALED)
    picture(page, "sealed-while-open")
    page.go_back()

    cite(page, 10)
    seal(url, "assumpsit-12")
    expect_gone(page, "assumpsit", 12)
    expect(page.locator("#dialog-body")).to_have_text(SEALED)
    page.go_back()

    page.goto(cite(page, 10))
    expect(page.locator(".cited .title")).to_have_text("Case 14")
    seal(url, "assumpsit-14")
    expect_gone(page, "assumpsit", 14)


def test_a_filing_stays_open_when_another_is_sealed(url, page):
    list_twenty(url, page, "bailment")
    page.get_by_role("button", name="Case 12").click()
    expect(page.locator("article")).to_be_visible()
    seal(url, "bailment-13")
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")
    expect_gone(page, "bailment", 13)
    expect(page.locator("dialog h2")).to_have_text("Case 12", **SOON)
    expect(page.locator("article")).to_be_visible()


def test_a_filing_that_is_sealed_while_its_text_is_on_the_way_is_not_shown(url, page):
    list_twenty(url, page, "curtesy")
    held = []
    page.route("**/keyword/read", lambda route: held.append((route, route.fetch())))
    page.get_by_role("button", name="Case 13").click()
    while not held:
        page.wait_for_timeout(20)
    seal(url, "curtesy-13")
    expect_gone(page, "curtesy", 13)
    [(route, response)] = held
    route.fulfill(response=response)
    expect(page.locator("#dialog-body")).to_have_text(SEALED)


@pytest.mark.parametrize("button", ["Copy", "Place hold"])
@pytest.mark.parametrize("trouble", ["sealed", "offline"])
def test_a_citation_is_checked_before_it_is_copied_or_held(url, page, button, trouble):
    word = f"{trouble}{button[0]}"
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    stop_timers(page)
    page.evaluate("navigator.clipboard.writeText('as it was')")
    list_twenty(url, page, word)
    cite(page, 12)
    page.get_by_label("Label").fill(word)
    page.get_by_text("Keep the full text too").click()
    if trouble == "sealed":
        seal(url, f"{word}-13")
    else:
        page.route(CHECKS, lambda route: route.abort())
    page.get_by_role("button", name=button).click()
    said = SEALED if trouble == "sealed" else "The results are hidden"
    expect(page.locator("dialog").get_by_text(said)).to_be_visible(**SOON)
    expect(page.get_by_label("Citation")).to_be_hidden()
    assert page.evaluate("navigator.clipboard.readText()") == "as it was"
    with Client(url) as client:
        assert client.holds() == []


def refusing(status, code):
    return lambda route: route.fulfill(status=status, json={"error": {"code": code, "message": "closed"}})


FAILURES = {
    "offline": lambda route: route.abort(),
    "silent": lambda route: None,
    "unavailable": refusing(503, "unavailable"),
    "unheard": refusing(423, "a_code_of_a_later_version"),
    "garbled": lambda route: route.fulfill(json={}),
}


@pytest.mark.parametrize("failure", FAILURES)
def test_a_list_that_cannot_be_checked_stays_hidden_until_it_can(url, page, failure):
    word = f"{failure}list"
    list_twenty(url, page, word)
    search(page, "lease")
    expect(titles(page)).to_have_count(10)
    page.route(CHECKS, FAILURES[failure])
    seal(url, f"{word}-13")
    page.go_back()
    expect(page.locator("#results").get_by_text("The results are hidden")).to_be_in_viewport(**SOON)
    assert "Case" not in page.locator("body").inner_text()
    expect(page.get_by_text("current as of")).to_be_hidden()
    picture(page, f"unchecked-{failure}")

    page.unroute(CHECKS)
    expect(titles(page).first).to_be_visible()
    expect_gone(page, word, 13)
    expect(page.get_by_text("The results are hidden")).to_have_count(0)


def test_an_open_filing_is_hidden_during_an_outage_and_returns_at_the_same_place(url, page):
    load(url, [{"id": "long", "text": "The parties went on.\n" * 300 + "escheat", "fields": {}}])
    search(page, "escheat")
    titles(page).click()
    expect(page.locator("article mark")).to_be_in_viewport()
    page.context.set_offline(True)
    expect(page.locator("dialog").get_by_text("The results are hidden")).to_be_in_viewport(**SOON)
    assert "parties" not in page.locator("body").inner_text()
    picture(page, "unchecked-filing")
    page.context.set_offline(False)
    expect(page.locator("article")).to_be_visible()
    expect(page.locator("article mark")).to_be_in_viewport()
    expect(page.locator("#dialog-body")).to_be_focused()


def test_a_click_on_a_title_shows_that_the_page_is_at_work(url, page):
    list_twenty(url, page, "feoffment")
    page.route("**/keyword/read", lambda route: None)
    titles(page).first.click()
    sign = "(item) => getComputedStyle(item, '::after').content"
    assert "Opening…" in page.locator("#hits li").first.evaluate(sign)
    picture(page, "opening")


@pytest.mark.parametrize("last_revision", [2, 3])
def test_an_open_text_that_no_receipt_covers_goes_when_it_is_no_longer_current(url, page, last_revision):
    id = f"seisin{last_revision}"
    load(url, [{"id": id, "text": f"{id} as cited", "fields": {"docket": "open"}}])
    search(page, id)
    page.goto(cite(page, 0))
    load(url, [{"id": id, "revision": 2, "text": "a minor's name", "fields": {"docket": id}}])

    def expire(route):
        """As the cluster answers a minute later."""
        refusing(410, "view_expired")(route) if "at" in route.request.post_data_json else route.continue_()

    page.route("**/keyword/read", expire)
    titles(page).click()
    expect(page.locator("article")).to_have_text("a minor's name")
    load(url, [{"id": id, "revision": last_revision, "text": "redacted", "fields": {"docket": "open"}}])
    expect(page.locator("article")).to_have_text("redacted", **SOON)
    expect(page.locator("#dialog-body")).to_contain_text("changed while it was open")


def test_a_filing_in_doubt_is_not_said_to_be_sealed(url, page):
    list_twenty(url, page, "champerty")
    page.get_by_role("button", name="Case 13").click()
    expect(page.locator("article")).to_be_visible()
    with Client(url) as client:
        client.seal({"docket": "24-cv-7001"}, through="forever")
        with pytest.raises(Withheld):
            client.write("keyword", [Put("champerty-13", 2, text="x", fields={"docket": "24-CV-7001"})])
    expect_gone(page, "champerty", 13)
    expect(page.locator("#dialog-body")).to_have_text(SEALED)
