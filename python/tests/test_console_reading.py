"""Finding one's way in the console: history, marks, the list of courts, the keyboard and small screens."""

import re
import subprocess

import pytest
from conftest import MODEL, PROGRAM, running_cluster
from console import (
    browsing,
    cases,
    cite,
    close_dialog,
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

from tidemark import Client

FILLER = "The parties then went on at some length about other things.\n" * 150

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        load(url, cases("laches", 35))
        yield url


def test_more_results_and_citations_outlast_the_searchs_commits(browser, tmp_path):
    options = ["--retention", "3s", "--partitions", "1", "--replicas", "1"]
    with running_cluster(tmp_path, *options) as url, browsing(browser, url) as page, Client(url) as client:
        load(url, cases("replevin", 25))
        search(page, "replevin")
        expect(titles(page)).to_have_count(10)
        pinned = client.search("replevin").at
        load(url, [{"id": "later", "text": "replevin replevin", "fields": {"title": "Later"}}])
        while client.status()["indexes"]["keyword"]["oldest_commit"] <= pinned.keyword + 4:
            page.wait_for_timeout(100)
        old_link = cite(page, 2)
        close_dialog(page)

        page.get_by_role("button", name="More results").click()
        expect(titles(page)).to_have_text(["Later"] + [f"Case {n}" for n in range(1, 20)])
        expect(page.get_by_text("run again to go on")).to_be_in_viewport()
        expect(page.locator("#hits li:focus .title")).to_have_text("Case 11")
        expect(page.locator("#hits li", has=page.locator(".new"))).to_contain_text("Later")
        picture(page, "searched-again")
        page.goto(cite(page, 14))
        expect(page.locator("#hits .cited .title")).to_have_text("Case 14")

        page.goto(old_link)
        expect(page.locator("#hits .cited .title")).to_have_text("Case 3")
        expect(page.locator("#hits .cited")).to_have_attribute("value", "3")
        titles(page).first.click()
        expect(page.locator("article mark")).to_have_text("replevin")


def test_a_correction_under_the_same_revision_never_passes_for_the_cited_text(browser, tmp_path):
    def filings(outcome):
        return [
            {
                "id": "snippet",
                "text": f"Immunity is {outcome}. {FILLER}The officer is {outcome}.",
                "fields": {},
            },
            {
                "id": "beyond",
                "text": f"Immunity. {FILLER}Costs are {outcome}. {FILLER}The officer.",
                "fields": {},
            },
        ]

    options = ["--retention", "3s", "--partitions", "1", "--replicas", "1"]
    with running_cluster(tmp_path, *options) as url, browsing(browser, url) as page, Client(url) as client:
        load(url, filings("DENIED"))
        search(page, "immunity AND officer")
        link = cite(page, 0)
        pinned = client.search("immunity").at
        load(url, filings("GRANTED"))
        while client.status()["indexes"]["keyword"]["oldest_commit"] <= pinned.keyword + 4:
            page.wait_for_timeout(100)
        close_dialog(page)

        page.goto(link)
        expect(page.locator("#hits .cited")).to_be_visible()
        for id, warning in ("snippet", "has been changed"), ("beyond", "can't be ruled out"):
            page.get_by_role("button", name=id, exact=True).click()
            expect(page.locator("article")).to_contain_text("GRANTED")
            assert warning in "".join(page.locator("dialog .warning").all_inner_texts())
            close_dialog(page)
        assert "GRANTED" not in page.locator("#hits").inner_text()


def test_a_long_number_is_shown_whole(url, page):
    fields = {"case": 20190402000012345, "tracking": 9400111899223197428490, "fee": 12.5}
    load(url, [{"id": "numbered", "text": "mandamus", "fields": fields}])
    search(page, "mandamus")
    titles(page).click()
    for place in "#hits", "dialog":
        facts = page.locator(f"{place} .facts").inner_text()
        assert all(f"{name}: {value}" in facts for name, value in fields.items()), facts


def test_back_and_forward_return_to_the_same_list_and_place(page):
    search(page, "laches")
    expect(titles(page)).to_have_count(10)
    show_more(page, 30)
    titles(page).nth(22).click()
    expect(page.locator("dialog h2")).to_have_text("Case 23")
    place = page.evaluate("scrollY")
    assert place > 0

    def expect_same_place():
        expect(titles(page).nth(22)).to_be_visible()
        expect(titles(page)).to_have_count(30)
        expect(page.get_by_role("searchbox")).to_have_value("laches")
        assert page.evaluate("scrollY") == place

    page.go_back()
    expect(page.locator("dialog")).to_be_hidden()
    expect_same_place()
    page.go_forward()
    expect(page.locator("dialog h2")).to_have_text("Case 23")
    close_dialog(page)

    # Playwright's click would first scroll to where the tabs are when they don't stick.
    page.get_by_role("link", name="Cluster").dispatch_event("click")
    expect(page.get_by_text("Indexes")).to_be_visible()
    page.get_by_role("link", name="Search").click()
    expect_same_place()
    page.go_back()
    page.go_back()
    expect_same_place()
    page.go_back()
    expect(page.get_by_role("searchbox")).to_have_value("")
    page.go_forward()
    expect_same_place()

    search(page, "lease")
    expect(titles(page)).to_have_count(10)
    page.go_back()
    expect(titles(page)).to_have_count(30)


def test_each_word_is_marked_in_the_list_and_the_filing(url, page):
    text = f"{FILLER}A Warrant issued.\n{FILLER}The auto-\nmobile of Peña.\n{FILLER}No warranty or warrant."
    load(url, [{"id": "far", "text": text, "fields": {}}])
    search(page, "warrant AND automobile AND pena")
    marks = page.locator("#hits mark")
    expect(marks).to_have_count(3)
    assert sorted(marks.all_text_contents()) == ["Peña", "Warrant", "auto-\nmobile"]
    titles(page).click()
    expect(page.locator("article mark")).to_have_text(["Warrant", "auto-\nmobile", "Peña", "warrant"])
    assert page.locator("article").text_content() == text
    expect(page.locator("article mark").nth(1)).to_be_in_viewport()
    for _ in range(2):
        page.get_by_role("button", name="Next match").click()
    expect(page.locator("article mark").last).to_be_in_viewport()
    close_dialog(page)

    search(page, "is the issue of a warrant! in an automobile")
    page.get_by_role("button", name="far", exact=True).click()
    expect(page.locator("article mark")).to_have_text(["Warrant", "auto-\nmobile", "warranty", "warrant"])
    expect(page.locator("[data-id='far'] mark")).to_have_text("auto-\nmobile")


def test_courts_are_chosen_from_a_list_and_a_filter_that_cannot_match_gets_a_hint(url, page):
    appeals = "Court of Appeals, First Circuit"
    load(url, [{"id": "named", "text": "laches", "fields": {"title": "Named", "court": appeals}}])
    page.get_by_label("Courts").fill("SCOTUS")
    search(page, "laches")
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(2, 21, 2)])

    page.get_by_label("Courts").fill("Supreme")
    search(page, "laches")
    expect(page.locator(".warning")).to_contain_text("No result is from the court “Supreme”")
    page.get_by_label("Courts").fill("SCOTUS")
    page.get_by_role("button", name="List the courts").click()
    expect(page.get_by_role("checkbox", name="scotus")).to_be_checked()
    page.get_by_role("checkbox", name=f"{appeals} (1)").check()
    picture(page, "courts")
    page.get_by_role("checkbox", name="scotus").uncheck()
    search(page, "laches")
    expect(titles(page)).to_have_text(["Named"])
    seal(url, "named")

    page.get_by_label("Filed from").fill("1900-01-01")
    page.get_by_label("to", exact=True).fill("1850-01-01")
    search(page, "laches")
    expect(page.locator(".error")).to_contain_text("“Filed from” is later than “to”")


def test_courts_are_listed_on_a_cluster_with_models_too(browser, tmp_path):
    filing = tmp_path / "filing.jsonl"
    filing.write_text('{"id": "a", "text": "water rights", "fields": {"court": "ca9"}}')
    options = ["--models", MODEL, "--partitions", "1", "--replicas", "1"]
    with running_cluster(tmp_path / "cluster", *options) as url, browsing(browser, url) as page:
        subprocess.run([PROGRAM, "import", filing, "--url", url], check=True)
        page.get_by_role("button", name="Choose").click()
        expect(page.locator("#courts")).to_have_text("ca9 (1)")


def test_a_citation_has_its_filters_label_and_freshness_and_survives_escape(url, page):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.get_by_label("Courts").fill("ca1")
    page.get_by_label("Filed from").fill("1803-01-01")
    search(page, "laches")
    expect(titles(page)).to_have_count(10)
    link = cite(page, 9)
    page.get_by_label("Label").fill("Brief in 24-1138")
    close_dialog(page)
    cite(page, 9)
    page.get_by_role("button", name="Copy").click()
    expect(page.get_by_role("button", name="Copied")).to_be_visible()
    *words, freshness, copied_link = page.evaluate("navigator.clipboard.readText()").splitlines()
    assert words == [
        "Case 21 (laches-21, revision 1) was result 10 for: laches",
        "Filter: court is ca1; filed from 1803-01-01",
        "Label: Brief in 24-1138",
    ]
    assert re.fullmatch(r"These results are current as of [\d-]+ [\d:]+ UTC\.", freshness)
    assert copied_link == link
    page.goto(link)
    expect(page.locator("#hits .cited")).to_be_in_viewport()
    expect(page.locator("#freshness p")).to_have_text(freshness)


def test_the_keyboard_alone_searches_pages_and_reads(url, page):
    load(url, [{"id": "long", "text": f"estoppel {FILLER}", "fields": {}}])
    keys = page.keyboard
    expect(page.get_by_role("searchbox")).to_be_focused()
    keys.type("laches\n")
    expect(titles(page)).to_have_count(10)
    keys.press("Space")
    wait_until(page, "scrollY > 0")
    page.get_by_role("button", name="More results").press("Enter")
    expect(page.locator("#hits li").nth(10)).to_be_focused()
    keys.press("Tab")
    expect(titles(page).nth(10)).to_be_focused()

    search(page, "estoppel")
    expect(titles(page)).to_have_count(1)
    titles(page).press("Enter")
    expect(page.locator("article")).to_be_visible()
    keys.press("Space")
    wait_until(page, "document.querySelector('dialog').scrollTop > 200")
    close_dialog(page)
    expect(page.locator("#hits li")).to_be_focused()


def test_a_phone_in_dark_mode_shows_whole_names_and_readable_menus(browser, url):
    name = "Brotherhood of Locomotive Firemen & Enginemen v. Chicago, Rock Island & Pacific Railroad Co."
    load(url, [{"id": "x" * 90, "text": f"demurrer {'y' * 90}", "fields": {"title": name, "court": "ca1"}}])
    phone = {"viewport": {"width": 360, "height": 700}, "color_scheme": "dark", "is_mobile": True}
    overflowing = """[...document.querySelectorAll('body *:not(input, textarea)')]
        .filter((it) => it.scrollWidth > it.clientWidth + 1 && it.clientWidth
            || it.getBoundingClientRect().right > 360)
        .map((it) => it.outerHTML.slice(0, 60))"""
    brightness = """(it) => ['color', 'backgroundColor'].map((name) => {
        const [, green, , opacity = 1] = getComputedStyle(it)[name].match(/[\\d.]+/g).map(Number);
        return opacity === 1 ? green : null; })"""
    with browsing(browser, url, **phone) as page:
        search(page, "demurrer")
        expect(titles(page)).to_have_text(name)
        for summary in ["Other options", "Commits"]:
            page.get_by_text(summary).click()
        assert page.evaluate(overflowing) == []
        for menu in page.locator("select, option").all():
            ink, paper = menu.evaluate(brightness)
            assert ink > 200 and paper < 50
        picture(page, "phone")
        cite(page, 0)
        assert page.evaluate(overflowing) == []
        close_dialog(page)
        page.get_by_role("link", name="Cluster").click()
        expect(page.get_by_text("Indexes")).to_be_visible()
        assert page.evaluate(overflowing) == []
        picture(page, "phone-cluster")


def test_with_models_what_was_understood_gives_the_same_hits(browser, tmp_path):
    filing = tmp_path / "filing.jsonl"
    filing.write_text('{"id": "a", "text": "water rights under Rule 11"}')
    options = ["--models", MODEL, "--partitions", "1", "--replicas", "1"]
    with running_cluster(tmp_path / "cluster", *options) as url, browsing(browser, url) as page:
        subprocess.run([PROGRAM, "import", filing, "--url", url], check=True)
        search(page, "water under Rule 11")
        first, again = (
            page.request.post(f"{url}/v1/search", data={"text": text, "timeout_ms": 20_000}).json()["hits"]
            for text in ["water under Rule 11", page.locator("#understood code").inner_text()]
        )
        assert first == again != []
