"""Checking a brief and following citations, in the console and from Python."""

import pytest
from conftest import running_cluster
from console import load, needs_browser, notes, paste, picture, seal, search, titles
from playwright.sync_api import expect
from test_briefs import DRAFT, LIBRARY

from tidemark import Client

pytestmark = needs_browser


def filing(id, text, **fields):
    return {"id": id, "text": text, "fields": {"title": id.title(), **fields}}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        older = "🏛 Good faith is a defence. Harlow v. Venn, 512 U.S. 100, 101 (1994). It is old. Id. at 102."
        newer = "We overrule the rule for every officer. See 512 U. S. 100."
        # This cluster's dates are in the field `unused`.
        library = [
            it | {"fields": it["fields"] | {"unused": it["fields"].get("filed", "")}} for it in LIBRARY
        ]
        load(
            url, [*library, filing("older", older, filed="2001-01-01"), filing("newer", newer, filed="2009")]
        )
        yield url


def drop(page, name, text):
    make = (
        "([name, text]) => { const it = new DataTransfer(); it.items.add(new File([text], name)); return it }"
    )
    page.get_by_label("Draft").dispatch_event(
        "drop", {"dataTransfer": page.evaluate_handle(make, [name, text])}
    )


WITHHELD = "Withheld: its case is or may be sealed"
FINDINGS = [
    "Quoted at 101",
    "Found: Harlow v. Venn",
    "Words not found. The case has: ",
    "Found: Harlow v. Venn",
    "Another name: Stahl v. Ohio",
    "Not found",
    "Not checked",
]


def test_each_finding_stands_in_its_place_and_the_receipt_shows_them_again(page):
    paste(page, DRAFT)
    expect(notes(page)).to_contain_text(FINDINGS)
    expect(page.get_by_text("4 case citations, 3 with a fault.")).to_be_visible()
    expect(page.locator(".finding.good").nth(1)).to_have_text(
        "Harlow v. Venn, 512 U.S. 100, 101 (1994)Found: Harlow v. Venn"
    )
    page.get_by_role("button", name="Next fault").click()
    expect(page.locator(".finding.current")).to_contain_text("applies to any officer")
    picture(page, "brief")
    with page.expect_download() as saved:
        page.get_by_role("button", name="Save the receipt").click()
    link = page.get_by_role("link", name="Link to these findings").evaluate("it => it.href")

    page.get_by_label("Draft").fill("Another draft.")
    expect(notes(page)).to_have_count(0)
    page.get_by_label("Or take a file").set_input_files(saved.value.path())
    expect(notes(page)).to_contain_text(FINDINGS)
    expect(page.get_by_label("Draft")).to_have_value(DRAFT)
    page.goto(link)
    page.reload()
    expect(notes(page)).to_contain_text(FINDINGS)
    page.goto(link[:-9])
    expect(page.get_by_text("damaged")).to_be_visible()


def test_a_dropped_file_is_checked_unless_it_is_not_text(page):
    page.get_by_role("link", name="Briefs").click()
    drop(
        page,
        "draft.txt",
        "<b>Bold</b> is text. “No officer should escape.” Harlow v. Venn, 512 U.S. 100, 102 (dissent).",
    )
    expect(notes(page)).to_have_text(["Quoted at 102, in a dissent", "Found: Harlow v. Venn"])
    expect(page.locator("#findings article")).to_contain_text("<b>Bold</b>")
    drop(page, "draft.pdf", "%PDF-1.7")
    expect(page.get_by_text("draft.pdf is not plain text")).to_be_visible()
    expect(notes(page)).to_have_count(0)
    drop(page, "long.txt", "é" * 2**20)
    expect(page.get_by_text("Check it in parts")).to_be_visible()


def test_a_finding_leaves_the_page_when_its_case_is_sealed_or_cannot_be_checked(page, url):
    load(
        url, [filing("secret", "The hidden words of the order.", citation="7 F.3d 7", title="Sealed v. Case")]
    )
    paste(page, "“The hidden phrase of the order.” 7 F.3d 7; Stahl v. Ohio, 392 U.S. 1.")
    expect(page.locator("#findings")).to_contain_text("hidden words")
    page.route("**/v1/receipts/open", lambda route: route.abort())
    expect(page.locator("#findings")).to_be_hidden()
    seal(url, "secret")
    page.unroute("**/v1/receipts/open")
    expect(page.get_by_text("Findings withheld")).to_be_visible()
    expect(notes(page)).to_have_text([WITHHELD, WITHHELD, "Found: Stahl v. Ohio"])
    assert "Sealed v. Case" not in page.content()


def test_a_filing_leads_to_what_it_cites_and_to_what_cites_it(page):
    search(page, "defence 512 U.S. 100")
    titles(page).filter(has_text="Older").click()
    links = page.locator("article a")
    expect(links.last).to_have_text("Id. at 102")
    assert "".join(links.all_text_contents()) == "Harlow v. Venn, 512 U.S. 100, 101 (1994)Id. at 102"
    links.last.click()
    expect(titles(page).first).to_have_text("Harlow v. Venn")

    page.get_by_role("link", name="Cited by").first.click()
    expect(page.locator("#subject")).to_have_text("Citing: Harlow v. Venn")
    expect(page.get_by_text("2 filings match.")).to_be_visible()
    expect(titles(page)).to_have_text(["Newer", "Older"])
    expect(page.locator(".snippet")).to_contain_text(["We overrule the rule", "Good faith is a defence"])
    picture(page, "cited-by")
    search(page, "overrule")
    expect(titles(page)).to_have_text(["Newer"])
    page.get_by_role("button", name="Drop this").click()
    search(page, "frisk")
    expect(titles(page)).to_have_text(["Stahl v. Ohio"])

    page.get_by_role("link", name="More like this").click()
    expect(page.locator("#subject")).to_have_text("Like: Stahl v. Ohio")
    expect(titles(page).first).to_be_visible()
    assert "Stahl v. Ohio" not in titles(page).all_text_contents()


def test_the_name_of_a_cited_case_goes_when_it_is_sealed(page, url):
    load(url, [filing("gone", "So held.", citation="8 F.3d 8"), filing("citer", "See 8 F.3d 8.")])
    page.goto(f"{url}/#search?cites=gone")
    expect(page.locator("#subject")).to_have_text("Citing: Gone")
    seal(url, "gone")
    expect(page.locator("#subject")).to_be_empty()
    page.reload()
    expect(page.get_by_text("begins from is not available")).to_be_visible()


def test_cite_gives_a_quotation_with_its_page_that_passes_the_check(page, url):
    text = 'PER CURIAM.\n\nIt is so. *201 Costs follow. *202 A "stale" bailment *203 lapses.'
    load(
        url,
        [
            filing(
                "bail", text, title="Bail v. Lee", citation=["9 S. Ct. 9", "500 U.S. 200"], filed="1991-02-03"
            )
        ],
    )
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    for options in ["", "&passages=on"]:
        page.goto(f"{url}/#search?q=bailment{options}")
        page.get_by_role("button", name="Cite").click()
        page.get_by_role("button", name="Copy for a brief").click()
        expect(page.get_by_role("button", name="Copied")).to_be_visible()
        copied = page.evaluate("navigator.clipboard.readText()")
        assert copied == "“A 'stale' bailment lapses.” Bail v. Lee, 500 U.S. 200, 202-203 (1991)."
    with Client(url) as client:
        assert client.check_brief(copied).citations[0].quotation.pin == "right"
        assert {hit.id for hit in client.search(cites="harlow").hits} == {"older", "newer"}
        assert "harlow" not in [hit.id for hit in client.search(like="harlow").hits]
