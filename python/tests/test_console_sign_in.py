"""Signing in to the console with a token, behind a wall."""

import base64
import json
import subprocess
import time
from contextlib import ExitStack

import pytest
from conftest import PROGRAM, free_address
from console import browsing, cases, load, needs_browser, picture, search, titles, wait_until_ready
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
            filing["fields"]["matter"] = "M-7"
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
