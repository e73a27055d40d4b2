"""Drives the web console in a real browser. Set TIDEMARK_SCREENSHOTS to a folder to keep pictures."""

import os
import shutil
import time
from contextlib import contextmanager
from pathlib import Path

import httpx
import numpy as np
import pytest
from playwright.sync_api import expect, sync_playwright

from tidemark import Client, Delete, Put

BROWSER = os.environ.get("TIDEMARK_BROWSER") or shutil.which("chromium") or shutil.which("google-chrome")
PATIENCE_SECONDS = 60

# `.ci/run` installs Chromium, so there its absence is a failure.
needs_browser = pytest.mark.skipif(not BROWSER and os.environ.get("CI") != "true", reason="needs Chromium")
expect.set_options(timeout=PATIENCE_SECONDS * 1000)


@contextmanager
def running_browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=BROWSER)


@contextmanager
def browsing(browser, url, **options):
    with browser.new_context(**{"viewport": {"width": 1200, "height": 800}} | options) as context:
        page = context.new_page()
        trouble = []
        page.on("pageerror", trouble.append)
        page.on("request", lambda request: request.url.startswith(url) or trouble.append(request.url))
        page.goto(url)
        yield page
        assert trouble == []


def wait_until(page, condition):
    """Playwright's own wait needs `eval`, which the console's content policy forbids."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not page.evaluate(condition):
        assert time.monotonic() < deadline, condition
        page.wait_for_timeout(20)


def wait_until_ready(url):
    deadline = time.monotonic() + PATIENCE_SECONDS
    with httpx.Client(transport=httpx.HTTPTransport(retries=8)) as http:
        while http.get(f"{url}/readyz").is_error:
            assert time.monotonic() < deadline
            time.sleep(0.05)


def stop_timers(page):
    """Keeps the console from finding a seal by itself, so that only the check of a click can."""
    page.clock.install(time=0)
    page.clock.pause_at(3600)
    page.reload()


def close_dialog(page):
    page.keyboard.press("Escape")
    wait_until(page, "!document.querySelector('dialog').open && !history.state?.dialog")


def option(page, label):
    """One of the controls under "Other options"."""
    if not page.get_by_label(label).is_visible():
        page.get_by_text("Other options").click()
    return page.get_by_label(label)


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


def paste(page, draft):
    page.get_by_role("link", name="Briefs").click()
    page.get_by_label("Draft").fill(draft)
    page.get_by_role("button", name="Check", exact=True).click()


def notes(page):
    return page.locator(".finding > small")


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
