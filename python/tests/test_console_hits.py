"""What a hit shows in the console: its heading, fields, pages and marks."""

import pytest
from conftest import running_cluster
from console import browsing, cite, close_dialog, load, needs_browser, picture, search, titles
from playwright.sync_api import expect

from tidemark import Client

FILLER = "The matter then went on at some length.\n" * 100

pytestmark = needs_browser


def test_headings_orders_and_dates_go_by_the_roles_of_fields(browser, tmp_path):
    years = {"Beta": 2001, "Gamma": 2002, "Alpha": 2000, "Delta": 2003}
    others = {"court": "ca1"} | dict.fromkeys(["argued", "author", "bench", "clerk"], "x")
    fields = [{"case_name": name, "decided": f"{year}-01-02"} | others for name, year in years.items()]
    with running_cluster(tmp_path, "--replicas", "1") as url, browsing(browser, url) as page:
        load(url, [{"id": f"id-{n}", "text": "easement", "fields": it} for n, it in enumerate(fields)])
        page.goto(f"{url}/#search?q=easement&order=asc")
        expect(page.locator("#notices")).to_contain_text('No filing has the field "filed"')
        with Client(url) as client:
            client.change_field_roles(title="case_name", date="decided")
        search(page, "easement")
        expect(titles(page)).to_have_text(["Alpha", "Beta", "Gamma", "Delta"])
        page.goto(f"{url}/#search?q=easement&order=desc&from=2001-01-01&to=2002-12-31")
        expect(titles(page)).to_have_text(["Gamma", "Beta"])
        expect(page.locator("#hits .facts").first).to_contain_text("id-1 · court: ca1 · decided: 2002-01-02")
        link = cite(page, 0)
        assert page.get_by_label("Citation").input_value().startswith("Gamma (id-1")
        with browsing(browser, url) as other:
            other.goto(link)
            expect(other.locator("#notices")).to_contain_text("to 2002-12-31, newest first")
            titles(other).last.click()
            expect(other.locator("dialog h2")).to_have_text("Beta")


@pytest.mark.parametrize(
    ("text", "marks"),
    [
        ("warrant NOT United States v. Leon", ["warrant"]),
        ("ti(united states) conspiracy", ["conspiracy"]),
        ("title:states conspiracy", ["conspiracy"]),
        ("child /s party", ["child", "party", "children", "parties"]),
    ],
)
def test_the_marks_are_what_the_cluster_sought(url, page, text, marks):
    end = "The United States had a warrant for the conspiracy. The children are parties."
    body = f"A child is a party.\n{FILLER}{end}"
    load(url, [{"id": "marked", "text": body, "fields": {"title": "United States v. Doe"}}])
    search(page, text)
    for _ in ("as searched", "from a link"):
        titles(page).click()
        expect(page.locator("article mark")).to_have_text(marks)
        close_dialog(page)
        page.goto(cite(page, 0))


def test_a_passage_that_runs_over_a_page_mark_has_both_pages(url, page):
    text = (
        f"*559 {FILLER[:900]} *560 {FILLER[:900]} The jury gave *561 treble damages. {FILLER[:900]} *562 End."
    )
    load(url, [{"id": "paged", "text": text, "fields": {}}])
    page.goto(f"{url}/#search?q=jury+treble&passages=on")
    expect(page.locator(".snippet small")).to_have_text("At 560-561:")


def test_a_passage_before_the_first_page_mark_has_its_page(url, page):
    text = f"A writ of novel disseisin. {FILLER[:900]} *560 {FILLER[:900]} *561 {FILLER[:900]} *562 End."
    load(url, [{"id": "opening", "text": text, "fields": {"citation": "517 U.S. 559"}}])
    page.goto(f"{url}/#search?q=disseisin&passages=on")
    assert page.locator(".snippet small").text_content() == "At 559: "


def test_a_filing_keeps_its_title_in_view_on_a_phone(url, browser):
    load(url, [{"id": "long", "text": f"{FILLER}Barratry. {FILLER}", "fields": {"title": "Hale v. Moss"}}])
    with browsing(browser, url, viewport={"width": 360, "height": 640}) as page:
        search(page, "barratry")
        titles(page).click()
        expect(page.locator("article mark")).to_be_in_viewport()
        expect(page.locator(".stepper").get_by_text("Hale v. Moss")).to_be_in_viewport(ratio=1)
        picture(page, "phone-title")


@pytest.mark.parametrize(("word", "label"), [("trover", "At 508:"), ("detinue", "No page:")])
def test_a_cited_page_is_no_pin_and_a_footnote_has_none(url, page, word, label):
    text = "*507 ~ So.[1] *508 See 2000 WL 1801383, at *1 (CA9). ~ Trover. ~ *509 ~\n\nNOTES\n\n[1] Detinue."
    load(url, [{"id": "pinned", "text": text.replace("~", FILLER[:800])}])
    page.goto(f"{url}/#search?q={word}&passages=on")
    expect(page.locator(".snippet small")).to_have_text(label)


@pytest.mark.parametrize(
    "title",
    ["Green v. United States", "At&t Corp. v. Iowa", "Jennings v. Coal Ridge Improvement & Coal Co."],
)
@pytest.mark.parametrize("typed", [str, str.lower])
def test_the_filing_with_just_the_title_is_first(url, page, title, typed):
    longer = {"id": f"Central {title}", "text": f"{title} {FILLER}", "fields": {"title": f"Central {title}"}}
    load(url, [longer, {"id": title, "text": "Affirmed.", "fields": {"title": title}}])
    search(page, typed(title))
    expect(titles(page).first).to_have_text(title)
    expect(page.locator("#understood")).not_to_contain_text("AND")


def test_three_passages_show_each_required_word(url, page):
    text = f"A capias for the wagon. {FILLER}" * 4 + f"He gave assent. {FILLER}"
    load(url, [{"id": "required", "text": text}])
    page.goto(f"{url}/#search?q=capias+AND+wagon+AND+assent&passages=on")
    for word in ["capias", "wagon", "assent"]:
        expect(page.locator(".snippet mark", has_text=word).first).to_be_visible()
