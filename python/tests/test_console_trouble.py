"""What the console says when results are stale, a search is refused, or the cluster is unwell."""

import re
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import httpx
import pytest
from conftest import PROGRAM, free_address
from console import (
    browsing,
    cases,
    cite,
    load,
    needs_browser,
    option,
    picture,
    seal,
    search,
    titles,
    wait_until_ready,
)
from playwright.sync_api import expect

from tidemark import Client

pytestmark = needs_browser


def run(*arguments):
    return subprocess.run([PROGRAM, *arguments], check=True, capture_output=True, text=True).stdout.strip()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A log node, a shard, a gateway without keys and one with them."""
    folder, log, open_http, keyed_http = (
        tmp_path_factory.mktemp("cluster"),
        *(free_address() for _ in range(3)),
    )
    key_file = folder / "keys.json"
    keys = {
        role: run("key", "api", key_file, "--name", role[:5], "--role", role)
        for role in ["search", "write:dense"]
    }
    with ExitStack() as running:

        def start(role, address, *options):
            command = [PROGRAM, "node", "--role", role, "--listen", address, "--join", log, *options]
            node = running.enter_context(subprocess.Popen([*command, "--data", folder / address]))
            running.callback(node.kill)
            return node

        start("log", log)
        shard = start("shard", free_address())
        gateway = start("gateway", free_address(), "--http", open_http)
        start("gateway", free_address(), "--http", keyed_http, "--api-keys", key_file)
        run("init", "--join", log, "--partitions", "1", "--replicas", "1")
        url, keyed_url = f"http://{open_http}", f"http://{keyed_http}"
        wait_until_ready(url)
        wait_until_ready(keyed_url)
        load(url, cases("laches", 12))
        yield SimpleNamespace(url=url, keyed_url=keyed_url, keys=keys, shard=shard, gateway=gateway)


@pytest.fixture
def url(cluster):
    wait_until_ready(cluster.url)
    return cluster.url


@contextmanager
def frozen(node):
    node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        node.send_signal(signal.SIGCONT)


@pytest.fixture
def three_days_ago(url):
    """The watermark of a writer that is that far behind."""
    watermark = datetime.now(UTC).replace(microsecond=0) - timedelta(days=2, hours=23)
    with Client(url) as client:
        write = {
            "ops": [],
            "writer": "fleet-7",
            "complete_through": watermark.isoformat(),
            "wait": "searchable",
        }
        httpx.post(f"{url}/v1/indexes/dense/write", json=write).raise_for_status()
        yield watermark
        client.remove_writer("dense", "fleet-7")
        client.write("dense", [], wait="searchable")


def test_freshness_is_one_sentence_that_ages_with_the_commits_behind_it(page):
    page.clock.install()
    page.reload()
    search(page, "laches")
    sentence = page.locator("#freshness p")
    expect(sentence).to_have_text(
        re.compile(r"^These results are current as of .* UTC \(under a minute ago\)\.$")
    )
    expect(page.locator("#freshness table")).to_be_hidden()
    page.get_by_text("Commits").click()
    expect(page.locator("#freshness td:first-child")).to_have_text(["keyword", "dense", "token"])
    page.clock.fast_forward("01:59:00")
    expect(sentence).to_contain_text("(2 hours ago)")


def test_a_filing_that_is_left_out_is_a_warning_at_once(url, page):
    load(url, [{"id": "partial", "text": "quokka", "fields": {}}], ["keyword", "dense"])
    search(page, "quokka")
    expect(page.locator(".warning")).to_contain_text("at least 1 filing that could rank here is left out")
    seal(url, "partial")


def test_a_late_writer_and_a_missing_filing_make_one_warning(url, page, three_days_ago):
    search(page, "laches")
    warning = page.locator(".warning")
    expect(warning).to_contain_text("(3 days ago), so later filings may be missing.")
    stated = re.search(r"current only as of (.*) UTC", warning.inner_text())[1]
    assert timedelta(0) <= three_days_ago - datetime.fromisoformat(f"{stated}Z") < timedelta(seconds=30)

    load(url, [{"id": "early", "text": "laches", "fields": {}}], ["keyword"])
    search(page, "laches")
    expect(warning).to_contain_text("(3 days ago), and at least 1 filing that could rank here is left out")
    picture(page, "stale")
    cite(page, 0)
    assert "current only as of" in page.get_by_label("Citation").input_value()
    seal(url, "early")


def test_a_refusal_for_staleness_says_what_to_do(page, three_days_ago):
    option(page, "Current to within").select_option("1 hour")
    search(page, "laches")
    expect(page.locator(".error")).to_contain_text("would be 3 days out of date")
    assert not re.search(r"\d ms|/v1/", page.locator("#results").inner_text())
    picture(page, "too-stale")
    page.get_by_role("link", name="show them anyway").click()
    expect(titles(page)).to_have_count(10)

    page.get_by_role("link", name="Cluster").click()
    expect(page.locator("#verdict .warning")).to_contain_text("The dense index is 3 days behind")
    expect(page.get_by_role("cell", name="fleet-7")).to_be_visible()


def test_a_malformed_search_is_explained_and_can_be_run_as_words(page):
    search(page, "(laches AND")
    expect(page.locator(".error")).to_contain_text("This search can't be read at its end: a word")
    search(page, "laches w/5 lease or its reassignment later")
    expect(page.locator(".error")).to_contain_text("at “w/5 lease or its reassignment”")
    search(page, "laches w/5 lease")
    expect(page.locator(".error")).to_contain_text("at “w/5 lease”: this is not a connector; use /5")
    expect(page.locator(".error")).not_to_contain_text("syntax")
    expect(page.get_by_role("searchbox")).to_be_focused()
    assert page.evaluate("document.activeElement.selectionStart") == len("laches ")
    picture(page, "malformed")
    page.get_by_role("link", name="search for the words alone").click()
    expect(titles(page)).to_have_count(10)
    expect(page.get_by_label("Pasted text")).to_be_visible()


def test_a_key_that_is_mistyped_or_may_not_search_is_asked_for_again(browser, cluster):
    with browsing(browser, cluster.keyed_url) as page:
        search(page, "laches")
        expect(page.locator(".error")).to_contain_text("Paste your API key")
        attempts = [
            (cluster.keys["search"][:-1], "mistyped or has been revoked"),
            ("“curly”", "not an API key"),
            (cluster.keys["write:dense"], "may not search"),
        ]
        for key, reason in attempts:
            expect(page.get_by_label("API key")).to_be_focused()
            page.keyboard.type(f"{key}\n")
            expect(page.locator(".error")).to_contain_text(reason)
        picture(page, "key")
        page.get_by_label("API key").fill(cluster.keys["search"])
        page.keyboard.press("Enter")
        expect(titles(page)).to_have_count(10)
        expect(page.get_by_label("API key")).to_be_hidden()


def test_a_proxys_error_page_gets_a_plain_message_and_more_can_be_tried_again(page):
    search(page, "laches")
    expect(titles(page)).to_have_count(10)
    page.route("**/v1/search", lambda route: route.fulfill(status=502, body="<h1>Bad Gateway</h1>"), times=1)
    page.get_by_role("button", name="More results").click()
    expect(page.locator(".error")).to_have_text(
        "The search service could not be reached (HTTP 502). Try again."
    )
    expect(page.locator(".error")).to_be_in_viewport()
    page.get_by_role("button", name="More results").click()
    expect(titles(page)).to_have_count(12)
    expect(page.locator(".error")).to_have_count(0)


def test_the_cluster_tab_keeps_current_and_shows_each_nodes_disk_and_warnings(page):
    page.get_by_role("link", name="Cluster").click()
    expect(page.get_by_text("Nodes: 4 of 4 ready")).to_be_visible()
    expect(page.locator("#verdict")).to_contain_text("Search is working")
    saved = page.locator("[data-heading='Saved commit']").first
    expect(saved).not_to_have_text(saved.inner_text())
    expect(page.locator("[data-heading='Disk free']")).to_have_text([re.compile("GB of .* GB")] * 4)
    expect(page.locator("[data-heading^='Warnings']")).to_have_text([re.compile(r"^\d+$")] * 4)
    expect(page.locator("[data-heading='Search delay']:not(.absent)")).to_have_text(re.compile(r"^\d"))
    picture(page, "cluster")

    def with_a_full_disk(route):
        status = route.fetch().json()
        for node in status["nodes"]:
            free = 10**9 if node["role"] == "shard" else 10**11
            node.update(disk_free_bytes=free, disk_total_bytes=10**11)
        route.fulfill(json=status)

    page.route("**/v1/status", with_a_full_disk)
    expect(page.locator("#verdict .warning")).to_contain_text("is short of disk")
    expect(page.locator("[data-heading='Disk free']").first.locator(".bad")).to_have_text("1 GB of 100 GB")
    page.unroute_all(behavior="ignoreErrors")


def test_back_during_an_outage_hides_the_list_and_then_shows_it_without_the_sealed(cluster, page):
    load(cluster.url, cases("socage", 3))
    search(page, "socage")
    expect(titles(page)).to_have_count(3)
    search(page, "laches")
    expect(titles(page)).to_have_count(10)
    seal(cluster.url, "socage-2")
    with frozen(cluster.shard):
        page.go_back()
        expect(page.locator("#results .doubt")).to_contain_text("Search is not available at the moment.")
        assert "Case" not in page.locator("body").inner_text()
    expect(titles(page).first).to_be_visible()
    assert titles(page).all_inner_texts() == ["Case 1", "Case 3"]


def test_an_outage_is_told_while_the_search_waits_and_on_the_cluster_tab(cluster, page):
    with frozen(cluster.shard):
        # Holding the request back shows that the message does not depend on the search's deadline.
        page.route("**/v1/search", lambda route: None, times=1)
        while httpx.get(f"{cluster.url}/readyz").is_success:
            page.wait_for_timeout(100)
        search(page, "laches")
        expect(page.locator(".error")).to_contain_text("Search is not available at the moment.")
        assert "/v1/" not in page.locator(".error").inner_text()
        picture(page, "outage")

        def hurry(route):
            route.continue_(post_data=route.request.post_data_json | {"timeout_ms": 200})

        page.route("**/v1/search", hurry, times=1)
        search(page, "lease")
        expect(page.locator("#hits")).to_have_attribute("aria-busy", "false")
        expect(page.locator(".error")).to_contain_text("Search is not available at the moment.")
        page.get_by_role("link", name="Cluster").click()
        expect(page.locator("#verdict .error")).to_contain_text("Search is not working.")
        said = page.locator("#verdict").inner_text()
        assert "tell your operator" in said and not re.search(r"partition|/v1/|127\.0", said)
        expect(page.locator("[data-heading='State']").first).to_have_text("down")
        picture(page, "cluster-outage")
    expect(page.locator("#verdict")).to_contain_text("Search is working")

    with frozen(cluster.gateway):
        expect(page.locator("#verdict .error")).to_contain_text("did not answer")
        expect(page.locator(".good")).to_have_count(0)
