"""Signing in to the console with a token, behind a wall."""

import base64
import json
import re
import subprocess
import time
from contextlib import ExitStack

import pytest
from conftest import PROGRAM, free_address
from console import (
    BROWSER,
    browsing,
    cases,
    cite,
    close_dialog,
    load,
    needs_browser,
    paste,
    picture,
    search,
    titles,
    wait_until_ready,
)
from playwright.sync_api import expect

pytestmark = needs_browser


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def output(*command):
    return subprocess.run(command, check=True, capture_output=True).stdout


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    output("openssl", "genpkey", "-algorithm", "ed25519", "-out", folder / "key.pem")
    public = output("openssl", "pkey", "-in", folder / "key.pem", "-pubout", "-outform", "DER")[-32:]
    keys = [{"kty": "OKP", "crv": "Ed25519", "x": encoded(public)}]
    (folder / "jwks.json").write_text(json.dumps({"keys": keys}))
    return folder


def token(folder, **claims):
    claims = {"iss": "firm", "aud": "tidemark", "exp": time.time() + 3600, "tidemark_filter": {}} | claims
    message = folder / "message"
    message.write_text(".".join(encoded(json.dumps(part).encode()) for part in [{"alg": "EdDSA"}, claims]))
    signature = output("openssl", "pkeyutl", "-sign", "-rawin", "-inkey", folder / "key.pem", "-in", message)
    return f"{message.read_text()}.{encoded(signature)}"


@pytest.fixture(scope="module")
def url(folder):
    """A gateway that takes only tokens. Three of the cluster's five filings are in the matter M-7."""
    log, open_http, http = (free_address() for _ in range(3))
    with ExitStack() as running:
        for role, address, *options in [
            ("log", log),
            ("shard", free_address()),
            ("gateway", free_address(), "--http", open_http),
            ("gateway", free_address(), "--http", http, "--jwks", folder / "jwks.json"),
        ]:
            options += ["--issuer", "firm", "--audience", "tidemark"] * ("--jwks" in options)
            command = [PROGRAM, "node", "--role", role, "--listen", address, "--join", log, *options]
            node = running.enter_context(subprocess.Popen([*command, "--data", folder / address]))
            running.callback(node.kill)
        output(PROGRAM, "init", "--join", log, "--partitions", "1", "--replicas", "1")
        wait_until_ready(f"http://{open_http}")
        wait_until_ready(f"http://{http}")
        filings = cases("laches", 5)
        for filing in filings[2:]:
            filing["fields"] |= {"matter": "M-7", "court": "merger-court"}
        load(f"http://{open_http}", filings)
        yield f"http://{http}"


def sign_in(page, secret):
    page.get_by_label("API key or token").fill(secret)
    page.keyboard.press("Enter")


def test_the_console_shows_who_is_signed_in_and_keeps_nothing_for_the_next_person(browser, url, folder):
    with browsing(browser, url) as page:
        search(page, "laches")
        sign_in(page, token(folder, sub="bob", exp=time.time() - 1))
        expect(page.locator(".error")).to_contain_text("has expired")
        sign_in(page, token(folder, sub="bob", aud="mail"))
        expect(page.locator(".error")).to_contain_text("`aud`")
        expect(page.locator("#person")).to_be_hidden()
        sign_in(page, token(folder, sub="bob"))
        expect(titles(page)).to_have_count(5)
        expect(page.locator("#person")).to_contain_text("Signed in as bob")
        picture(page, "signed-in")
        page.reload()
        expect(page.locator("#person")).to_contain_text("Signed in as bob")

        with page.expect_navigation():
            page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#person")).to_be_hidden()
        expect(titles(page)).to_have_count(0)
        search(page, "laches")
        sign_in(page, token(folder, sub="ann", tidemark_filter={"$not": {"matter": "M-7"}}))
        expect(titles(page)).to_have_count(2)
        expect(page.locator("#person")).to_contain_text("Signed in as ann")


TRACE = "merger|tmr1_"
WALL = {"$not": {"matter": "M-7"}}
SECRET = "The merger is “quite off.” Acme v. Zenith, 7 F.3d 7."


def signed_in(page, secret, name):
    if page.url.endswith("/"):
        search(page, "laches")
    sign_in(page, secret)
    expect(page.locator("#person")).to_contain_text(f"Signed in as {name}")
    expect(page.locator("#person")).to_be_visible()


def leave_traces(page):
    """Each has the word “merger”, or is the receipt of a draft that has."""
    search(page, "laches OR merger")
    cite(page, 0)
    page.get_by_label("Label").fill("The merger")
    close_dialog(page)
    page.get_by_role("button", name="Choose").click()
    expect(page.locator("#courts")).to_contain_text("merger-court")
    paste(page, SECRET)
    page.get_by_role("link", name="Link to these findings").click()
    expect(page.locator("#findings")).to_contain_text("merger")


def assert_no_trace(page):
    everything = """() => JSON.stringify([
        location.href, document.title, document.body.innerHTML, {...sessionStorage}, {...localStorage},
        [...document.querySelectorAll('input, textarea')].map((it) => it.value),
    ])"""
    assert not re.findall(TRACE, page.evaluate(everything))


def assert_no_trace_in_history(page):
    history = page.context.new_cdp_session(page).send("Page.getNavigationHistory")
    assert not re.findall(TRACE, json.dumps(history))


def expire(page):
    """Makes the tab's token one that the gateway refuses."""
    page.evaluate("sessionStorage.setItem('key', sessionStorage.getItem('key') + 'A')")
    expect(page.get_by_label("API key or token")).to_be_visible()


@pytest.mark.parametrize("has_forward_steps", [False, True])
def test_signing_out_leaves_nothing_in_the_history(browser, url, folder, has_forward_steps):
    with browsing(browser, url) as page:
        search(page, "merger")
        signed_in(page, token(folder, sub="bob"), "bob")
        leave_traces(page)
        page.get_by_role("link", name="Search", exact=True).click()
        if has_forward_steps:
            page.go_back()
        page.get_by_role("button", name="Sign out").click()
        signed_in(page, token(folder, sub="ann", tidemark_filter=WALL), "ann")
        assert_no_trace(page)
        assert_no_trace_in_history(page)


@pytest.mark.parametrize("switches", [[], ["--disable-back-forward-cache"]])
def test_a_step_beyond_another_site_is_blanked_for_the_next_person(browser, url, folder, switches):
    options = {"executable_path": BROWSER, "ignore_default_args": switches}
    with browser.browser_type.launch(**options) as own, browsing(own, url) as page:
        signed_in(page, token(folder, sub="bob"), "bob")
        leave_traces(page)
        page.goto("about:blank")
        page.goto(url)
        page.get_by_role("button", name="Sign out").click()
        signed_in(page, token(folder, sub="ann", tidemark_filter=WALL), "ann")
        browser_itself = page.context.new_cdp_session(page)

        def private_steps():
            return [
                it
                for it in browser_itself.send("Page.getNavigationHistory")["entries"]
                if re.search(TRACE, it["url"])
            ]

        assert len(private_steps()) >= 2
        while steps := private_steps():
            with page.expect_navigation(url=f"{url}/"):
                browser_itself.send("Page.navigateToHistoryEntry", {"entryId": steps[-1]["id"]})
            # A page from the browser's memory has its own copy of the storage, and so knows nothing of Ann.
            expect(page.locator("#person:visible, #sign-in:visible")).to_contain_text(re.compile("ann|Paste"))
            assert_no_trace(page)


def test_a_person_whose_key_has_expired_can_sign_out(browser, url, folder):
    with browsing(browser, url) as page:
        signed_in(page, token(folder, sub="bob"), "bob")
        leave_traces(page)
        expire(page)
        page.get_by_role("button", name="Sign out").click()
        signed_in(page, token(folder, sub="bob", tidemark_filter=WALL), "bob")
        assert_no_trace(page)


def test_back_finds_nothing_of_the_last_person_in_a_browser_without_the_navigation_api(browser, url, folder):
    with browsing(browser, url) as page:
        page.add_init_script("Object.defineProperty(window, 'navigation', {value: undefined})")
        page.reload()
        signed_in(page, token(folder, sub="bob"), "bob")
        leave_traces(page)
        for name in "Cluster", "Briefs":
            page.get_by_role("link", name=name).click()
        page.get_by_role("button", name="Sign out").click()
        signed_in(page, token(folder, sub="ann", tidemark_filter=WALL), "ann")
        browser_itself = page.context.new_cdp_session(page)
        history = browser_itself.send("Page.getNavigationHistory")["entries"]
        [cluster], [link] = (
            [it["id"] for it in history if word in it["url"]] for word in ("#cluster", "tmr1_")
        )
        # This loads Bob's page again, so the step before it loads nothing.
        browser_itself.send("Page.navigateToHistoryEntry", {"entryId": cluster})
        expect(page.locator("#cluster-view")).to_be_visible()
        browser_itself.send("Page.navigateToHistoryEntry", {"entryId": link})
        expect(page.locator("#search-view")).to_be_visible()
        assert_no_trace(page)


def test_a_key_that_follows_an_expired_one_finds_nothing_of_its_holder(browser, url, folder):
    with browsing(browser, url) as page:
        signed_in(page, token(folder, sub="bob"), "bob")
        leave_traces(page)
        expire(page)
        signed_in(page, token(folder, sub="ann", tidemark_filter=WALL), "ann")
        assert_no_trace(page)
        assert_no_trace_in_history(page)
        page.get_by_role("button", name="Choose").click()
        expect(page.locator("#courts label")).to_have_count(2)


def test_a_person_who_renews_her_token_keeps_only_what_she_typed(browser, url, folder):
    with browsing(browser, url) as page:
        signed_in(page, token(folder, sub="bob"), "bob")
        search(page, "laches")
        expect(titles(page)).to_have_count(5)
        paste(page, SECRET)
        expect(page.locator("#findings")).to_be_visible()
        expire(page)
        sign_in(page, "mistyped")
        signed_in(page, token(folder, sub="bob", tidemark_filter=WALL), "bob")
        expect(page.get_by_label("Draft")).to_have_value(SECRET)
        page.go_back()
        expect(titles(page)).to_have_count(2)


def test_another_person_whom_a_proxy_signs_in_finds_nothing_of_the_last(browser, url, folder):
    def through_proxy(**claims):
        return {"Authorization": f"Bearer {token(folder, **claims)}"}

    with browsing(browser, url, extra_http_headers=through_proxy(sub="bob")) as page:
        leave_traces(page)
        page.context.set_extra_http_headers(through_proxy(sub="ann", tidemark_filter=WALL))
        page.reload(wait_until="commit")
        expect(page.locator("#person")).to_contain_text("Signed in as ann")
        assert_no_trace(page)
        assert_no_trace_in_history(page)


def test_the_form_shows_at_once_and_one_true_message_with_it(browser, url, folder):
    with browsing(browser, url) as page:
        expect(page.locator(".error")).to_contain_text("Paste your API key")
        paste(page, SECRET)
        sign_in(page, token(folder, sub="bob", exp=time.time() - 1))
        expect(page.locator(".error")).to_contain_text("has expired")
        expect(page.get_by_label("API key or token")).to_be_visible()
        signed_in(page, token(folder, sub="bob"), "bob")
        expect(page.locator(".error")).to_contain_text("1 with a fault")
        expect(page.get_by_label("API key or token")).to_be_hidden()


def test_on_a_phone_the_header_covers_no_button_of_the_findings(browser, url, folder):
    with browsing(browser, url, viewport={"width": 360, "height": 640}) as page:
        signed_in(page, token(folder, sub="bob"), "bob")
        paste(page, SECRET + "\n\nMore words." * 200)
        expect(page.locator("#findings")).to_be_visible()
        page.evaluate("scrollTo(0, 3000)")
        header = page.locator("header").bounding_box()
        for name in "Next fault", "Save the receipt":
            top = page.get_by_role("button", name=name).bounding_box()["y"]
            assert header["y"] + header["height"] <= top < 640
