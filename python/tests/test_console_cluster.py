"""The Cluster tab says what is so, and why."""

import subprocess
from contextlib import ExitStack

from conftest import PROGRAM, free_address
from console import browsing, load, needs_browser, picture, wait_until_ready
from playwright.sync_api import expect

pytestmark = needs_browser


def test_puts_are_not_called_taken_while_the_log_has_no_majority(browser, tmp_path):
    logs, http = [free_address() for _ in range(3)], free_address()
    join = ["--join", ",".join(logs)]
    with ExitStack() as running:

        def start(role, address, *options):
            command = [PROGRAM, "node", "--role", role, "--listen", address, *join, *options]
            node = running.enter_context(subprocess.Popen([*command, "--data", tmp_path / address]))
            running.callback(node.kill)
            return node

        voters = [start("log", address) for address in logs]
        start("shard", free_address())
        start("gateway", free_address(), "--http", http)
        subprocess.run([PROGRAM, "init", *join, "--partitions", "1", "--replicas", "1"], check=True)
        wait_until_ready(f"http://{http}")
        with browsing(browser, f"http://{http}") as page:
            page.get_by_role("link", name="Cluster").click()
            puts = page.locator("[data-heading='Puts']")
            expect(puts).to_have_text(["taken"] * 3)
            for voter in voters[:2]:
                voter.kill()
            expect(puts).to_have_text(["refused"] * 3)
            picture(page, "no-majority")


def test_an_index_that_is_behind_says_why(url, page):
    load(url, [{"id": "half", "text": "laches", "fields": {}}], ["keyword", "token"])

    def a_minute_later(route):
        answer = route.fetch().json()
        answer["stages"]["dense"]["staleness_ms"] += 61_000
        route.fulfill(json=answer)

    page.route("**/v1/search", a_minute_later)
    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#verdict")).to_contain_text(
        "behind: it has not been sent a filing that another index has"
    )
    picture(page, "half-delivered")
    page.unroute_all(behavior="ignoreErrors")
