"""The console shows nothing untested as sound and no separate opinion as the court's, and loses no draft."""

import pytest
from conftest import running_cluster
from console import cite, close_dialog, load, needs_browser, notes, paste, seal, search, titles, wait_until
from playwright.sync_api import expect

pytestmark = needs_browser

# The field that `running_cluster` gives the role of the date.
DATE_FIELD = "unused"
COURT = "JUSTICE LYNCH delivered the opinion of the Court.\n\n"
FILLER = "The parties then went on at some length about other things.\n\n"
TERRY = "Terry v. Ohio, 392 U.S. 1 (1968)"


def case(title, citation, text, year=1968, **fields):
    fields = {"title": title, "citation": citation, DATE_FIELD: f"{year}-06-10", **fields}
    return {"id": title.split()[0].lower(), "text": text, "fields": fields}


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    miranda = (
        f"{COURT}We reverse. *437 {FILLER * 9}JUSTICE CLARK, dissenting.\n\n{FILLER * 9}*438 {FILLER * 9}"
        'I would affirm, and "[t]he rest . . . too." '
        + "In California v. Stewart, No. 584, I would dismiss; " * 12
        + f"{FILLER * 9}*439 So I vote."
    )
    split = (
        f"{COURT}We affirm. *11 {FILLER * 9}JUSTICE STAHL, concurring in part and dissenting in part.\n\n"
        f"*12 {FILLER * 9}No bailiff is immune here. {FILLER * 9}*13 That is all."
    )
    cases = [
        case("Terry v. Ohio", "392 U.S. 1", f"{COURT}So. *2 A frisk is a search of the person. *3 Yes."),
        case("Gideon v. Wainwright", "83 S. Ct. 792", f"{COURT}Lawyers in courts are necessities.", 1963),
        case("Miranda v. Arizona", "384 U.S. 436", miranda, 1966),
        case("Split v. Bench", "400 U.S. 10", split),
        case("Long v. Short", "401 U.S. 1", f"A remittitur. {FILLER * 150}See {TERRY}. {FILLER * 150}"),
        case(
            "Dash v. Box",
            ["402 U.S. 20", "91 S. Ct. 500"],
            f"{COURT}So. *21 {FILLER * 9}The escheat\x97as we held,[6] is void under ¶ 2.07[2]. "
            f"{FILLER * 9}*22 Yes.",
        ),
    ]
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "1", "--replicas", "1") as url:
        load(url, cases)
        yield url


def quotation(page, query):
    search(page, query)
    cite(page, 0)
    return page.get_by_label("Quotation").input_value()


def test_cite_places_a_passage_that_has_names_and_quotations_in_it(page):
    text = quotation(page, '"would affirm" AND Stewart AND dismiss')
    assert text.endswith("” Miranda v. Arizona, 384 U.S. 436, 438 (1966) (dissenting opinion).")
    expect(page.locator("dialog .warning")).to_have_count(0)


@pytest.mark.parametrize("options", ["", "&passages=on"])
def test_cite_says_when_it_does_not_know_whose_words_they_are(url, page, options):
    page.goto(f"{url}/#search?q=bailiff{options}")
    cite(page, 0)
    unknown = "Unknown: whether these are the court's words or a separate opinion's."
    assert page.get_by_label("Quotation").input_value().endswith(f"400 U.S. 10, 12 (1968). [{unknown}]")
    expect(page.locator("dialog .warning")).to_contain_text(unknown)


def test_cite_says_when_it_could_not_look_for_the_page(page):
    page.route("**/v1/check", lambda route: route.abort())
    assert "[Unknown: the page, and whether" in quotation(page, "frisk")


OWN_SIGNS = {
    "subdivision": "The subdivision (a)[1] controls.",
    "clause": "The clause reads: '[1] The Times and Places' and so on.",
    "index": "The index of buffer[2] and No.[3] is wrong.",
    "unreported": "The unreported case is 2010 WL 3386569, at *3 (1st Cir.).",
    "burglar": "The burglar was 5' 5\" tall.",
}


@pytest.mark.parametrize("options", ["", "&passages=on"])
def test_cite_changes_no_sign_of_the_authors(url, page, options):
    sentences = [*OWN_SIGNS.values(), "A replevin[4] is *{next} not detinue."]
    pages = [f"*{2 * n + 31} {FILLER * 9}{it.format(next=2 * n + 32)}\n\n" for n, it in enumerate(sentences)]
    text = "".join(f"{it}{FILLER * 9}*{2 * n + 32} {FILLER * 9}" for n, it in enumerate(pages[:-1]))
    text += f"{pages[-1]}{FILLER * 9}*43 Yes.\n\nNOTES\n\n[1] One.\n\n[4] Four."
    load(url, [case("Sign v. Author", "403 U.S. 30", f"{COURT}So. {text}")])
    for word, sentence in (OWN_SIGNS | {"replevin": "A replevin is not detinue."}).items():
        page.goto(f"{url}/#search?q={word}{options}")
        expect(page.locator(".snippet").first).to_contain_text(word)
        cite(page, 0)
        copied = page.get_by_label("Quotation").input_value()
        assert sentence in copied and ("footnote omitted" in copied) == (word == "replevin")
        close_dialog(page)


def test_each_citation_has_its_own_name(page):
    paste(page, "Terry v. Ohio, No. 67 (U.S. 1968); Doe v. Roe, 392 U.S. 1 (1968).")
    expect(page.locator(".finding.bad")).to_contain_text("Doe v. Roe, 392 U.S. 1 (1968)Another name")
    expect(page.locator(".finding.good")).to_have_count(0)
    paste(page, f"Doe v. Roe, No. 67 (U.S. 1968); {TERRY}.")
    expect(page.locator(".finding.good")).to_contain_text(TERRY)
    expect(page.locator(".finding.doubtful")).to_contain_text("Doe v. Roe")


@pytest.mark.parametrize(
    ("draft", "said"),
    [
        (
            "“Lawyers in courts are necessities.” Gideon v. Wainwright, 83 S. Ct. 792, 9999 (1963).",
            "the page",
        ),
        ("See 392 U.S. 1 (1968).", "the name"),
        ("Terry v. Ohio, 392 U.S. 1 (1967).", "the year"),
    ],
)
def test_what_was_not_tested_is_never_green(page, draft, said):
    paste(page, draft)
    expect(notes(page).filter(has_text="Not checked")).to_contain_text(said)
    expect(notes(page).filter(has_text="Partly checked")).to_have_count(1)
    expect(page.locator(".finding.good, #findings .success")).to_have_count(0)


def test_a_quotation_is_green_only_if_it_is_known_to_be_the_courts(page):
    paste(page, "“No bailiff is immune here.” Split v. Bench, 400 U.S. 10, 12 (1968).")
    expect(page.locator(".finding.doubtful > small")).to_have_text(
        [
            "Quoted at 12, perhaps in a separate opinion",
            "Not checked: it is another of the case's opinions than the draft says",
            "Partly checked: Split v. Bench",
        ]
    )
    expect(page.locator("#findings .success")).to_have_count(0)
    paste(page, "“A frisk is a search of the person.” Terry v. Ohio, 392 U.S. 1, 2 (1968).")
    expect(page.locator(".finding.good")).to_have_count(2)
    expect(page.locator("#findings .success")).to_be_visible()


def test_a_filing_opens_after_a_check(page):
    paste(page, TERRY)
    page.locator(".finding a").click()
    titles(page).first.click()
    expect(page.locator("dialog article")).to_be_visible()


@pytest.mark.parametrize("steps", [1, 2])
def test_back_never_replaces_a_corrected_draft(page, steps):
    paste(page, f"It is old. See {TERRY}.")
    page.get_by_role("link", name="Link to these findings").click()
    if steps == 2:
        page.get_by_role("link", name="Briefs").click()
    page.get_by_label("Draft").fill(f"It is new. See {TERRY}.")
    page.get_by_role("button", name="Check", exact=True).click()
    page.locator(".finding a").click()
    expect(titles(page).first).to_be_visible()
    for _ in range(steps):
        page.go_back()
    expect(page.locator("#findings article")).to_be_visible()
    expect(page.locator("#findings article")).to_contain_text("It is new.")
    expect(page.get_by_label("Draft")).to_have_value(f"It is new. See {TERRY}.")
    page.reload()
    expect(page.get_by_label("Draft")).to_have_value(f"It is new. See {TERRY}.")


def test_a_reload_keeps_a_draft_whose_link_was_followed(page):
    paste(page, TERRY)
    page.get_by_role("link", name="Link to these findings").click()
    page.get_by_role("link", name="Search", exact=True).click()
    page.reload()
    page.get_by_role("link", name="Briefs").click()
    expect(page.get_by_label("Draft")).to_have_value(TERRY)


def test_a_withheld_finding_is_marked_and_counts_as_a_fault(url, page):
    load(url, [case("Hush v. Money", "7 F.3d 7", "The hidden words of the order.")])
    paste(page, f"“The hidden phrase of the order.” Hush v. Money, 7 F.3d 7 (1968). See {TERRY}.")
    link = page.get_by_role("link", name="Link to these findings").evaluate("it => it.href")
    seal(url, "hush")
    for _ in "as it is sealed", "from the receipt":
        expect(notes(page)).to_contain_text(["Withheld", "Withheld", "Found: Terry v. Ohio"])
        expect(page.get_by_text("2 case citations, 1 with a fault.")).to_be_visible()
        assert "hidden words" not in page.content()
        page.goto("about:blank")
        page.goto(link)


def test_the_list_of_courts_forgets_a_sealed_filing(url, page):
    load(url, [case(f"{court} v. Us", "", "A cloture.", court=court) for court in ("fisa", "star")])
    choose, courts = page.get_by_role("button", name="Choose"), page.locator("#courts label")
    choose.click()
    expect(courts).to_have_text(["fisa (1)", "star (1)"])
    seal(url, "fisa")
    search(page, "cloture")
    expect(titles(page)).to_have_count(1)
    choose.click()
    expect(courts).to_have_text(["star (1)"])
    seal(url, "star")
    expect(page.locator("#courts")).to_have_text("No filing names its court.")


def test_back_returns_to_the_citation_that_was_followed_in_a_filing(page):
    search(page, "remittitur")
    titles(page).click()
    link = page.locator("dialog article a")
    link.click()
    expect(titles(page).first).to_have_text("Terry v. Ohio")
    page.go_back()
    expect(link).to_be_in_viewport()


def test_back_returns_to_the_finding_that_was_followed_in_a_draft(page):
    paste(page, f"{FILLER * 100}See {TERRY}. {FILLER * 100}")
    link = page.locator(".finding a")
    link.click()
    expect(titles(page).first).to_have_text("Terry v. Ohio")
    page.go_back()
    wait_until(page, "scrollY > 0")
    expect(link).to_be_in_viewport()


def test_old_dashes_calls_and_parallel_citations_read_as_a_lawyer_writes_them(url, page):
    page.goto(f"{url}/#search?q=escheat")
    expect(page.locator(".snippet")).to_contain_text("escheat—as")
    expect(page.locator("#hits .facts")).to_contain_text("402 U.S. 20, 91 S. Ct. 500")
    titles(page).click()
    expect(page.locator("dialog article")).to_contain_text("escheat—as")
    expect(page.locator("dialog .facts")).to_contain_text("402 U.S. 20, 91 S. Ct. 500")
    page.go_back()
    cite(page, 0)
    text = page.get_by_label("Quotation").input_value()
    assert "The escheat—as we held, is void under ¶ 2.07[2]." in text
    assert text.endswith("(1968) (footnote omitted).")
    page.go_back()
    paste(page, text)
    expect(page.locator(".finding.good").first).to_contain_text("Quoted at 2")
