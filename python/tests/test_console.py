"""The console's counts, citations, seals and filters."""

import subprocess
from pathlib import Path

import pytest
from conftest import PROGRAM
from console import (
    cases,
    cite,
    close_dialog,
    load,
    needs_browser,
    option,
    picture,
    seal,
    search,
    show_more,
    stop_timers,
    titles,
)
from playwright.sync_api import expect

from tidemark import Client

OPINIONS = Path(__file__).parents[3] / "shared/data/opinions.jsonl.gz"
MARKUP = "<img src=x onerror=\"document.title='run'\"><script>document.title='run'</script>"

pytestmark = needs_browser


def test_every_match_is_counted_and_listed_by_date(url, page):
    load(url, cases("usufruct", 125))
    page.get_by_label("Order").select_option("newest first")
    page.get_by_label("Count every match").check()
    search(page, "usufruct")
    expect(page.locator("#notices")).to_contain_text("125 filings match.")
    expect(page.locator("#counts td")).to_have_text(["ca1", "63", "scotus", "62"])
    picture(page, "counted")
    show_more(page, 120)
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(125, 5, -1)])
    link = cite(page, 0)
    assert "Order: newest first" in page.get_by_label("Citation").input_value()
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text("“usufruct”, newest first.")


def test_a_citation_reopens_the_same_hits_less_the_sealed(url, page):
    load(url, cases("zyzzyva", 180))
    option(page, "List up to 2,000").check()
    search(page, "zyzzyva")
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(1, 11)])
    expect(page.locator("#freshness tr")).to_have_count(4)
    show_more(page, 20)
    link = cite(page, 19)
    assert "was result 20 for: zyzzyva" in page.get_by_label("Citation").input_value()
    picture(page, "citation")

    load(url, [{"id": "later", "text": "zyzzyva zyzzyva", "fields": {"title": "Later"}}])
    seal(url, "zyzzyva-175")
    page.goto(link)
    expect(page.locator("#hits .cited .title")).to_have_text("Case 20")
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(1, 21)])
    expect(page.locator(".warning")).to_have_count(0)

    seal(url, "zyzzyva-2")
    page.reload()
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(1, 21) if n != 2])
    expect(page.locator("#hits .cited")).to_have_attribute("value", "20")
    seal(url, "zyzzyva-20")
    page.reload()
    expect(page.get_by_text("The cited filing, result 20, is withheld")).to_be_visible()
    picture(page, "reopened")

    start = link.index("#")
    for end in [start + 4, start + 9, start + 15, start + 60, link.rindex("."), len(link) - 1]:
        page.goto(url)
        page.goto(link[:end])
        expect(page.get_by_text("This link is damaged")).to_be_visible()
        expect(titles(page)).to_have_count(0)


def test_a_sealed_filing_leaves_the_list_and_is_never_cited(url, page):
    load(url, cases("trover", 5))
    stop_timers(page)
    search(page, "trover")
    expect(titles(page)).to_have_count(5)
    for number, button in [(1, "Case 1"), (2, "Cite")]:
        seal(url, f"trover-{number}")
        page.locator("#hits li").first.get_by_role("button", name=button).click()
        expect(page.locator("#dialog-body")).to_have_text(
            "This filing is withheld: it has been sealed, or may have been."
        )
        assert f"Case {number}" not in page.content() and f"trover-{number}" not in page.content()
        close_dialog(page)
    page.get_by_role("link", name="Cluster").click()
    seal(url, "trover-4")
    page.get_by_role("link", name="Search").click()
    expect(titles(page)).to_have_text(["Case 3", "Case 5"])
    picture(page, "sealed")
    page.goto(cite(page, 1))
    expect(page.locator("#hits .cited")).to_have_attribute("value", "5")


def test_a_hold_keeps_the_text_and_a_link_that_names_its_commits_still_opens(url, page):
    load(url, cases("detinue", 12))
    search(page, "detinue")
    link = cite(page, 0)
    page.get_by_text("Keep the full text too").click()
    page.get_by_label("Label").fill("Brief in 24-1138")
    page.get_by_role("button", name="Place hold").click()
    expect(page.locator("dialog .info")).to_contain_text("keeps this text until")
    close_dialog(page)
    assert cite(page, 0) == link
    assert "keeps this text until" in page.get_by_label("Citation").input_value()
    load(url, [{"id": "detinue-1", "revision": 2, "text": "Rewritten", "fields": {}}])
    page.goto(link)
    page.locator("#hits .cited .title").click()
    expect(page.locator("article")).to_contain_text("A detinue lease.")

    with Client(url) as client:
        [hold] = client.holds()
    page.goto(f"{url}/#search?q=detinue&at={hold.at}&cited=detinue-12&rank=1")
    expect(page.locator("#hits .cited .title")).to_have_text("Case 12")
    page.goto(f"{url}/#search?q=detinue&at={hold.at}&cited=deti")
    expect(page.get_by_text("This link is damaged")).to_be_visible()


def test_every_part_of_a_filter_applies_or_is_explained(url, page):
    load(url, cases("mandamus", 6))
    page.get_by_label("Courts").fill("CA1, scotus")
    page.get_by_label("Filed from").fill("1803-01-01")
    search(page, "mandamus")
    expect(titles(page)).to_have_text(["Case 3", "Case 4", "Case 5", "Case 6"])
    page.get_by_label("Courts").fill("ca1, scouts")
    search(page, "mandamus")
    expect(page.locator(".warning")).to_contain_text("No result is from the court “scouts”")
    for field in ["court", "filed"]:
        option(page, "Other field").fill(f"{field}=ca1")
        search(page, "mandamus")
        expect(page.locator(".error")).to_contain_text(f"both set {field}")
        expect(titles(page)).to_have_count(0)


def test_a_list_that_was_cut_says_so_and_can_be_lengthened(url, page):
    load(url, cases("certiorari", 110))
    search(page, "certiorari")
    expect(titles(page)).to_have_count(10)
    show_more(page, 100)
    expect(page.locator("#end")).to_contain_text("The list was cut at 100 candidates")
    picture(page, "cut")
    page.get_by_role("link", name="list up to 2,000").click()
    expect(titles(page)).to_have_count(10)
    show_more(page, 110)
    expect(page.locator("#end")).to_be_empty()


def test_markup_in_a_filing_shows_as_text(url, page):
    fields = {"title": MARKUP, "court": MARKUP[:10], MARKUP: MARKUP}
    load(url, [{"id": MARKUP, "text": f"😀 xylophone {MARKUP}", "fields": fields}])
    page.get_by_role("button", name="Choose").click()
    page.get_by_label(MARKUP[:10]).check()
    page.get_by_label("Count every match").check()
    search(page, "xylophone")
    expect(page.locator("#counts a")).to_have_text(MARKUP[:10])
    expect(titles(page)).to_have_text(MARKUP)
    expect(page.locator("mark")).to_have_text("xylophone")
    titles(page).click()
    expect(page.locator("article")).to_have_text(f"😀 xylophone {MARKUP}")
    assert (page.title(), page.locator("body img, body script").count()) == (
        f'xylophone, "{MARKUP[:10]}" | Tidemark',
        0,
    )


@pytest.mark.skipif(not OPINIONS.exists(), reason="needs the real opinions")
def test_a_newcomer_imports_real_opinions_cites_one_and_seals_another(url, page):
    subprocess.run([PROGRAM, "import", OPINIONS, "--blank-vectors", "--url", url], check=True)
    search(page, '"qualified immunity" AND officer! /s arrest!')
    expect(page.locator("#hits li").first.locator("mark").first).to_be_visible()
    picture(page, "search")
    titles(page).first.click()
    expect(page.locator("article")).to_contain_text("immunity")
    picture(page, "filing")
    close_dialog(page)

    search(page, "warrant AND automobile")
    expect(titles(page)).to_have_count(10)
    for word in ["warrant", "automobile"]:
        expect(page.locator("#hits li", has=page.locator("mark", has_text=word))).to_have_count(10)
    picture(page, "both-words")

    found = [facts.split(" · ")[0] for facts in page.locator("#hits .facts").all_inner_texts()]
    receipt = cite(page, 0)
    subprocess.run([PROGRAM, "seal", found.pop(1), "--forever", "--url", url], check=True)
    page.goto(receipt)
    expect(page.locator("#hits .cited .facts")).to_contain_text(found[0])
    replayed = [facts.split(" · ")[0] for facts in page.locator("#hits .facts").all_inner_texts()]
    assert replayed == found
