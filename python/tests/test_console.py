"""The web console in a real browser. Set TIDEMARK_SCREENSHOTS to a folder to keep pictures of each step."""

import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import PROGRAM
from playwright.sync_api import expect, sync_playwright

from tidemark import Client, Delete, Put

BROWSER = os.environ.get("TIDEMARK_BROWSER") or shutil.which("chromium") or shutil.which("google-chrome")
OPINIONS = Path(__file__).parents[3] / "shared/data/opinions.jsonl.gz"
MARKUP = "<img src=x onerror=\"document.title='run'\"><script>document.title='run'</script>"

pytestmark = pytest.mark.skipif(not BROWSER, reason="needs Chromium")
expect.set_options(timeout=60_000)


@pytest.fixture
def page(url):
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
    page.get_by_label("Label").fill("Brief in 24-1138")
    page.get_by_role("button", name="Place hold").click()
    return page.locator("#receipt").get_attribute("href")


def titles(page):
    return page.locator("#hits .title")


def test_a_receipt_replays_its_search_without_what_was_sealed_since(url, page):
    filings = [
        {
            "id": f"lease-{n}",
            "text": "A zyzzyva lease. " + "More words. " * n,
            "fields": {"title": f"Case {n}", "court": f"ca{n % 2}", "filed": f"{2000 + n}-01-01"},
        }
        for n in range(25)
    ]
    load(url, filings)
    search(page, "zyzzyva")
    expect(titles(page)).to_have_text([f"Case {n}" for n in range(10)])
    expect(page.locator("#stages tr")).to_have_count(4)
    page.get_by_role("button", name="More results").click()
    receipt = cite(page, 12)
    picture(page, "receipt")

    load(url, [{"id": "later", "text": "zyzzyva zyzzyva", "fields": {"title": "Later", "court": "ca9"}}])
    with Client(url) as client:
        assert [hold.label for hold in client.holds()] == ["Brief in 24-1138"]
        client.write("token", [Delete("lease-1", 1)])
        page.goto(receipt)
        expect(titles(page)).to_have_text([f"Case {n}" for n in range(21) if n != 1])
        expect(page.locator("#hits .cited .title")).to_have_text("Case 12")
        client.write("token", [Delete("lease-12", 1)])
    page.reload()
    expect(page.get_by_text("it has been sealed")).to_be_visible()
    picture(page, "replay")

    page.get_by_label("Courts").fill("ca1, ca9")
    page.get_by_label("Filed from").fill("2019-01-01")
    search(page, "zyzzyva")
    expect(titles(page)).to_have_text(["Case 19", "Case 21", "Case 23"])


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
    assert replayed[: len(found)] == found
