"""The web console in a real browser. Set TIDEMARK_SCREENSHOTS to a folder to keep pictures of each step."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from playwright.sync_api import expect, sync_playwright

from tidemark import Client, Delete, Put

BROWSER = os.environ.get("TIDEMARK_BROWSER") or shutil.which("chromium") or shutil.which("google-chrome")
OPINIONS = Path(__file__).parents[3] / "shared/data/opinions.jsonl.gz"
MARKUP = "<img src=x onerror=\"document.title='run'\"><script>document.title='run'</script>"

# `.ci/run` installs Chromium, so there its absence is a failure.
pytestmark = pytest.mark.skipif(not BROWSER and os.environ.get("CI") != "true", reason="needs Chromium")
expect.set_options(timeout=60_000)


@contextmanager
def browsing(url):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=BROWSER).new_page(
            viewport={"width": 1200, "height": 800}
        )
        trouble = []
        page.on("pageerror", trouble.append)
        page.on("request", lambda request: request.url.startswith(url) or trouble.append(request.url))
        page.goto(url)
        yield page
        assert trouble == []


@pytest.fixture
def page(url):
    with browsing(url) as page:
        yield page


def picture(page, name):
    if folder := os.environ.get("TIDEMARK_SCREENSHOTS"):
        page.screenshot(path=Path(folder) / f"{name}.png")


def load(url, filings, indexes=("keyword", "dense", "token")):
    contents = {"dense": {"vector": np.ones(64)}, "token": {"tokens": np.ones((1, 32))}}
    with Client(url) as client:
        for index in indexes:
            ops = [Put(**{"revision": 1} | it) for it in filings]
            if index in contents:
                ops = [Put(op.id, op.revision, **contents[index]) for op in ops]
            client.write(index, ops, wait="searchable")


def search(page, text):
    page.get_by_role("searchbox").fill(text)
    page.get_by_role("button", name="Search", exact=True).click()


def cite(page, place):
    """Returns the receipt's link."""
    page.locator("#hits li").nth(place).get_by_role("button", name="Cite").click()
    return page.locator("#receipt").get_attribute("href")


def titles(page):
    return page.locator("#hits .title")


def cases(word, count):
    """Filings that rank in the order of their numbers."""
    return [
        {
            "id": f"{word}-{n}",
            "text": f"A {word} lease. " + "More words. " * n,
            "fields": {"title": f"Case {n}", "court": ["scotus", "ca1"][n % 2], "filed": f"{1800 + n}-01-01"},
        }
        for n in range(1, count + 1)
    ]


def seal(url, id):
    with Client(url) as client:
        client.write("token", [Delete(id, 1)])


def show_more(page, total):
    while (shown := titles(page).count()) < total:
        page.get_by_role("button", name="More results").click()
        expect(titles(page)).to_have_count(shown + 10)


def test_every_match_is_counted_and_listed_by_date(url, page):
    load(url, cases("usufruct", 125))
    page.get_by_label("Order").select_option("newest first")
    page.get_by_label("Count every match").check()
    search(page, "usufruct")
    expect(page.locator("#notices")).to_contain_text("125 filings match.")
    expect(page.locator("#stages table").last.locator("td")).to_have_text(["ca1", "63", "scotus", "62"])
    picture(page, "counted")
    show_more(page, 120)
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(125, 5, -1)])
    link = cite(page, 0)
    assert "Order: filed, descending" in page.get_by_label("Citation").input_value()
    page.goto(link)
    expect(page.locator("#notices")).to_contain_text("in order of filed, descending,")


def test_a_citation_reopens_the_same_hits_less_the_sealed(url, page):
    load(url, cases("zyzzyva", 180))
    page.get_by_label("List up to 2,000").check()
    search(page, "zyzzyva")
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(1, 11)])
    expect(page.locator("#stages tr")).to_have_count(4)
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


def test_a_list_can_be_cited_after_its_commits_have_expired(tmp_path):
    with running_cluster(tmp_path, "--retention", "1s") as url, browsing(url) as page, Client(url) as client:
        load(url, cases("replevin", 12))
        search(page, "replevin")
        expect(titles(page)).to_have_count(10)
        pinned = client.search("replevin").at
        while client.status()["indexes"]["keyword"]["oldest_commit"] <= pinned.keyword + 4:
            page.wait_for_timeout(100)
        page.get_by_role("button", name="More results").click()
        expect(page.locator("#end")).to_contain_text("too old to continue")
        page.goto(cite(page, 2))
        expect(page.locator("#hits .cited .title")).to_have_text("Case 3")
        titles(page).first.click()
        expect(page.locator("article mark")).to_have_text("replevin")


def test_a_sealed_filing_leaves_the_list_and_is_never_cited(url, page):
    load(url, cases("trover", 5))
    search(page, "trover")
    expect(titles(page)).to_have_count(5)
    for number, button in [(1, "Case 1"), (2, "Cite")]:
        seal(url, f"trover-{number}")
        page.locator("#hits li").first.get_by_role("button", name=button).click()
        expect(page.locator("#dialog-body")).to_have_text("This filing has been sealed.")
        assert f"Case {number}" not in page.content() and f"trover-{number}" not in page.content()
        page.get_by_role("button", name="Close").click()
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
    expect(page.get_by_text("keeps this text until")).to_be_visible()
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
        page.get_by_label("Other field").fill(f"{field}=ca1")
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
    load(url, [{"id": MARKUP, "text": f"😀 xylophone {MARKUP}", "fields": {"title": MARKUP, MARKUP: MARKUP}}])
    search(page, "xylophone")
    expect(titles(page)).to_have_text(MARKUP)
    expect(page.locator("mark")).to_have_text("xylophone")
    titles(page).click()
    expect(page.locator("article")).to_have_text(f"😀 xylophone {MARKUP}")
    assert (page.title(), page.locator("body img, body script").count()) == ("Tidemark", 0)


def test_left_out_filings_and_bad_queries_are_explained(url, page):
    load(url, [{"id": "early", "text": "quokka", "fields": {}}], ["keyword", "dense"])
    search(page, "quokka")
    expect(page.locator(".warning")).to_contain_text("left out, because the token index had not received it")
    search(page, "(quokka AND")
    expect(page.locator(".error")).to_contain_text("at character 12")


def test_the_cluster_view_keeps_itself_current(url, page):
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_text("Nodes: 8 of 8 ready")).to_be_visible()
    saved = page.locator("#cluster td").nth(2)
    expect(saved).not_to_have_text(saved.inner_text())
    picture(page, "cluster")


@pytest.mark.skipif(not OPINIONS.exists(), reason="needs the real opinions")
def test_a_newcomer_imports_real_opinions_cites_one_and_seals_another(url, page):
    subprocess.run([PROGRAM, "import", OPINIONS, "--blank-vectors", "--url", url], check=True)
    search(page, '"qualified immunity" AND officer! /s arrest!')
    expect(page.locator("#hits li").first.locator("mark").first).to_be_visible()
    picture(page, "search")
    titles(page).first.click()
    expect(page.locator("article")).to_contain_text("immunity")
    picture(page, "filing")
    page.get_by_role("button", name="Close").click()

    found = [facts.split(" · ")[0] for facts in page.locator("#hits .facts").all_inner_texts()]
    receipt = cite(page, 0)
    subprocess.run([PROGRAM, "seal", found.pop(1), "--forever", "--url", url], check=True)
    page.goto(receipt)
    expect(page.locator("#hits .cited .facts")).to_contain_text(found[0])
    replayed = [facts.split(" · ")[0] for facts in page.locator("#hits .facts").all_inner_texts()]
    assert replayed == found
