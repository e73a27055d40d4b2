"""The console on a cluster with models, where a search finds filings that have none of its words."""

import json
import subprocess

import pytest
from conftest import MODEL, PROGRAM, running_cluster
from console import cite, load, needs_browser, option, search, titles
from playwright.sync_api import expect

pytestmark = needs_browser


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--models", MODEL, "--replicas", "1") as url:
        yield url


@pytest.fixture
def bring_in(url, tmp_path):
    def run(filings):
        file = tmp_path / f"{filings[0]['id']}.jsonl"
        file.write_text("\n".join(map(json.dumps, filings)))
        subprocess.run([PROGRAM, "import", file, "--url", url], check=True)

    return run


@pytest.mark.parametrize("text", ["Fernandez v. California", "can the occupant object to a search"])
def test_unrelated_filings_are_not_new(page, bring_in, text):
    related = "Under Fernandez v. California, an absent occupant can not object to a search."
    bring_in([{"id": f"first {text}", "text": related, "title": "Fernandez v. California"}])
    search(page, text)
    page.goto(cite(page, 0))
    bring_in([{"id": f"tax {n} {text}", "text": "The tax is due. Doe v. Roe."} for n in range(8)])
    bring_in([{"id": f"suit {text}", "text": "In 1973 the United States sued. Doe Co. v. Roe."}])
    bring_in([{"id": f"later {text}", "text": related, "title": "Later"}])
    page.get_by_role("link", name="What is new since").click()
    expect(titles(page)).to_have_text(["Later"])


@pytest.mark.parametrize(
    ("text", "citing"),
    [
        ("Brown v. Board of Education", "See Brown v. Bd. of Educ., 347 U.S. 483 (1954)."),
        ("Massachusetts v. Environmental Protection Agency", "See Massachusetts v. EPA, 549 U.S. 497."),
        ("NLRB v. Gissel", "National Labor Relations Board v. Gissel Packing Co. controls."),
        ("Katz v. United States wiretap", "Katz v. United States governs.\n\nThe wiretap was unlawful."),
        ("Korematsu v. United States (1944)", "Korematsu v. United States was overruled."),
        ("United States v. Quill", "See U.S. v. Quill."),
        ("Arden Railway Co. v. Tott Due Process", "See Arden Ry. v. Tott."),
        ("Hale v. Moss, 410 U.S. 113, 120 (1973)", "See 410 U. S. 113."),
        ("In re Gault", "Gault controls."),
    ],
)
def test_what_is_new_for_a_name_has_the_filings_that_cite_it_otherwise(page, bring_in, text, citing):
    bring_in([{"id": f"first {text}", "text": text}])
    search(page, text)
    page.goto(cite(page, 0))
    unrelated = {"id": f"tax {text}", "text": "In 1973 the United States sued. Doe Co. v. Roe."}
    bring_in([{"id": f"later {text}", "text": citing, "title": "Later"}, unrelated])
    page.get_by_role("link", name="What is new since").click()
    expect(titles(page)).to_have_text(["Later"])


def test_a_repeated_import_is_not_new(page, bring_in):
    first = [{"id": "replevin-1", "text": "A writ of replevin.", "title": "First"}]
    bring_in(first)
    search(page, "replevin")
    page.goto(cite(page, 0))
    bring_in(first)
    page.get_by_role("link", name="What is new since").click()
    expect(page.get_by_text("Nothing is new.")).to_be_visible()

    bring_in([{"id": "replevin-2", "text": "A writ of replevin.", "title": "Later"}])
    page.reload()
    expect(titles(page)).to_have_text(["Later"])


def test_two_courts_keep_their_equal_dockets(page, bring_in):
    courts = ["ca1", "ca9", "ca9", "ca9"]
    fields = {"text": "A bailment.", "docket": "23-1001"}
    bring_in([{"id": f"bail-{n}", "title": it, "court": it} | fields for n, it in enumerate(courts)])
    option(page, "One result for each docket").check()
    option(page, "Other field").fill("docket=23-1001")
    page.get_by_label("Count every match").check()
    search(page, "bailment")
    expect(page.locator("#notices")).to_contain_text("2 are folded away, which leaves 2")
    assert sorted(titles(page).all_text_contents()) == ["ca1", "ca9"]


def test_it_is_not_said_that_nothing_is_new_while_a_match_is_left_out(url, page, bring_in):
    bring_in([{"id": "champerty-1", "text": "champerty"}])
    search(page, "champerty")
    page.goto(cite(page, 0))
    load(url, [{"id": "champerty-2", "text": "champerty"}], indexes=["keyword"])
    page.get_by_role("link", name="What is new since").click()
    expect(page.locator("#end")).to_contain_text("No match can be listed yet")
