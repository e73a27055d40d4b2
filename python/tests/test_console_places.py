"""The console keeps the reader's place in a long list, through reloads, links, seals and outages."""

import pytest
from conftest import running_cluster
from console import (
    BROWSER,
    browsing,
    cases,
    cite,
    load,
    needs_browser,
    picture,
    seal,
    search,
    show_more,
    titles,
    wait_until,
)
from playwright.sync_api import expect

CHECKS = "**/v1/receipts/open"

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        load(url, cases("laches", 200))
        yield url


def list_hits(page, word, count):
    search(page, word)
    expect(titles(page)).to_have_count(10)
    show_more(page, count)


def let_far_pages_rest(page):
    """The page's timers go on, but no check grows old. Returns the checks of three rounds."""
    page.clock.set_fixed_time(0)
    checked = []
    page.on("request", lambda request: checked.append(request.post_data))
    while not any(checked.count(receipt) == 3 for receipt in checked):
        page.wait_for_timeout(100)
    return checked


def unavailable(route):
    route.fulfill(status=503, json={"error": {"code": "unavailable", "message": "partition 0 is down"}})


def test_a_sealed_hit_leaves_a_notice_where_it_was(url, page):
    load(url, cases("dower", 20))
    list_hits(page, "dower", 20)
    page.goto(cite(page, 12))
    expect(page.locator(".cited")).to_be_in_viewport()
    seal(url, "dower-13")
    expect(page.locator("#hits").get_by_text("Result 13 is withheld")).to_be_in_viewport()
    picture(page, "sealed-in-place")


@pytest.mark.parametrize("calls", ["**/v1/**", "**/keyword/read"])
def test_a_filing_that_is_opened_during_an_outage_appears_when_it_ends(page, calls):
    list_hits(page, "laches", 10)
    page.route(calls, unavailable)
    titles(page).first.dispatch_event("click")
    expect(page.locator("#dialog-body")).to_contain_text("keeps trying")
    page.unroute(calls)
    expect(page.locator("article")).to_be_visible()
    page.go_back()
    expect(page.locator("dialog")).to_be_hidden()


def test_a_link_that_is_opened_during_an_outage_appears_when_it_ends(page):
    list_hits(page, "laches", 10)
    link = cite(page, 2)
    page.route(CHECKS, unavailable)
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text("keeps trying")
    page.unroute(CHECKS)
    expect(page.locator(".cited .title")).to_have_text("Case 3")
    expect(page.locator(".error")).to_have_count(0)


def test_a_reload_returns_to_the_same_place_and_filing(page):
    list_hits(page, "laches", 20)
    titles(page).nth(14).click()
    expect(page.locator("dialog h2")).to_have_text("Case 15")
    place = page.evaluate("scrollY")
    page.reload()
    expect(page.locator("dialog h2")).to_have_text("Case 15")
    page.go_back()
    expect(page.locator("dialog")).to_be_hidden()
    expect(titles(page)).to_have_count(20)
    assert page.evaluate("scrollY") == place > 0


def test_a_link_to_a_far_result_has_only_its_page(url, page):
    page.goto(f"{url}/#search?q=laches&deep=on")
    expect(titles(page)).to_have_count(10)
    show_more(page, 200)
    link = cite(page, 194)
    assert len(link) < 4000
    page.goto(link)
    expect(page.locator(".cited .title")).to_have_text("Case 195")
    expect(page.locator(".cited")).to_have_attribute("value", "195")
    expect(page.locator("#notices")).to_contain_text("These were results 191 to 200")


def test_pages_out_of_sight_are_checked_seldom_but_before_they_are_seen(url, page):
    load(url, cases("fealty", 100))
    list_hits(page, "fealty", 100)
    # The test's clock replaces `requestAnimationFrame` with a timer, which can miss the frame.
    page.evaluate("() => { window.beforeDrawing = requestAnimationFrame.bind(window); }")
    checked = let_far_pages_rest(page)
    assert len({receipt for receipt in checked if checked.count(receipt) > 1}) <= 3

    seal(url, "fealty-2")
    on_first_frame = """() => new Promise((resolve) => {
        scrollTo(0, 0);
        beforeDrawing(() => resolve(getComputedStyle(document.querySelector('#hits li')).opacity));
    })"""
    assert page.evaluate(on_first_frame) == "0"
    expect(page.locator("#hits li").first).to_have_css("opacity", "1")
    assert titles(page).all_inner_texts()[:2] == ["Case 1", "Case 3"]


@pytest.mark.parametrize("event", ["beforeprint", "copy"])
def test_pages_out_of_sight_are_checked_before_they_are_printed_or_copied(url, page, event):
    word = f"{event}hold"
    load(url, cases(word, 100))
    list_hits(page, word, 100)
    let_far_pages_rest(page)

    seal(url, f"{word}-2")
    listen = """(event) => addEventListener(event, () => {
        window.taken = [...document.querySelectorAll('#hits .title')].map((title) => title.textContent);
    })"""
    page.evaluate(listen, event)
    if event == "copy":
        page.evaluate("getSelection().selectAllChildren(document.body)")
        page.keyboard.press("Control+C")
    else:
        page.pdf()
    assert page.evaluate("taken") == [f"Case {number}" for number in range(1, 101) if number != 2]


def test_the_back_forward_cache_keeps_no_page_that_could_show_a_sealed_filing(url, browser):
    load(url, cases("gavelkind", 3))
    options = {"executable_path": BROWSER, "ignore_default_args": ["--disable-back-forward-cache"]}
    with browser.browser_type.launch(**options) as caching, browsing(caching, url) as page:
        search(page, "gavelkind")
        titles(page).nth(1).click()
        expect(page.locator("article")).to_be_visible()
        page.evaluate("window.wasCached = true")
        page.goto(f"{url}/readyz")
        seal(url, "gavelkind-2")
        page.go_back(wait_until="commit")
        wait_until(page, "document.querySelectorAll('#hits li').length === 2")
        assert not page.evaluate("window.wasCached")
        assert "Case 2" not in page.evaluate("document.body.innerHTML")


@pytest.mark.parametrize("end", ["count=on.", "court=ca1).", "from=1801-01-01,"])
def test_an_address_works_with_a_sentences_punctuation_after_it(url, page, end):
    page.goto(f"{url}/#search?q=laches&{end}")
    expect(titles(page)).to_have_count(10)


def test_a_value_keeps_its_own_full_stop_and_each_tab_has_its_own_title(url, page):
    load(url, [{"id": "state", "text": "moiety", "fields": {"court": "Mass."}}])
    page.get_by_label("Courts").fill("Mass.")
    search(page, "moiety")
    expect(titles(page)).to_have_text(["state"])
    expect(page).to_have_title("moiety, Mass. | Tidemark")
    page.get_by_role("link", name="Cluster").click()
    expect(page).to_have_title("Cluster | Tidemark")


def test_pages_out_of_sight_are_checked_when_they_are_selected_and_for_as_long(url, page):
    load(url, cases("socage", 100))
    list_hits(page, "socage", 100)
    let_far_pages_rest(page)

    seal(url, "socage-2")
    select = """() => new Promise((resolve) => {
        document.addEventListener('selectionchange', () => resolve(getSelection().toString()));
        getSelection().selectAllChildren(document.body);
    })"""
    selected = page.evaluate(select)
    assert "socage-3 " in selected and "socage-2 " not in selected
    seal(url, "socage-3")
    expect(page.locator("#notices")).to_contain_text("Result 3 is withheld", timeout=15_000)
