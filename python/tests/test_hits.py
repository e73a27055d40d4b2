"""`collapse`, `plurals` and `passages`, across pages, seals and receipts."""

import random
import re
import subprocess
from base64 import urlsafe_b64decode

import numpy as np
import pytest
from conftest import PROGRAM, running_cluster
from console import cite, load, needs_browser, option, picture, seal, search, titles
from playwright.sync_api import expect

from tidemark import ApiError, Client

FILLER = "The café went on at some length. " * 20
GORE = f"Punitive damages were sought. {FILLER}*560 {FILLER}The jury gave punitive damages. {FILLER}"


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--partitions", "3", "--replicas", "1") as url:
        texts = {"gore": GORE, "order": "No punitive damage."}
        load(url, [{"id": id, "text": text, "fields": {"docket": "94-896"}} for id, text in texts.items()])
        yield url


def load_dockets(url, word):
    """Returns each filing's group. Dockets 1.1 and 1.10 differ, and the spellings of 7 do not."""
    draw = random.Random(1)
    dockets = [("1.1", "1.1"), ("1.10", "1.10"), (7, "7"), (" 7", "7"), (["9", "7"], "7"), ([], None)] * 3
    dockets += [(f"24-{number}",) * 2 for number in range(12)] + [(None, None), ("", None), (" ", None)]
    filings, groups = [], {}
    for number in range(90):
        docket, group = draw.choice(dockets)
        fields = {"filed": draw.randrange(20)} | ({} if docket is None else {"docket": docket})
        filings.append({"id": f"{word}-{number}", "text": word + " x" * draw.randrange(30), "fields": fields})
        groups[f"{word}-{number}"] = group or number
    for first in (0, 30, 60):
        load(url, filings[first : first + 30])
    return groups


def firsts(hits, groups):
    seen = {}
    return [hit for hit in hits if seen.setdefault(groups[hit.id], hit) is hit]


@pytest.mark.parametrize(
    ("word", "order"),
    [
        ("ouster", {}),
        ("trover", {"ranking": "legal", "tokens": np.ones((1, 32))}),
        ("escheat", {"sort": {"filed": "desc"}}),
        ("replevin", {"since": "0.0.0"}),
    ],
)
def test_collapse_keeps_each_groups_first_hit_on_every_page(url, word, order):
    groups = load_dockets(url, word)
    with Client(url) as client:
        whole = client.search(word, limit=100, **order)
        # A page takes many rounds to the shards, which can outlast the default deadline on a busy machine.
        order = {**order, "timeout_ms": 60_000}
        query = {"collapse": "docket", "at": whole.at, "total": True, "folded": True, **order}
        expected = firsts(whole.hits, groups)
        for limit in (1, 4, len(expected)):
            pages = list(client.pages(word, limit=limit, **query))
            assert [hit for page in pages for hit in page.hits] == expected
            assert all(page.hits and page.total == 90 and not page.warnings for page in pages)
            assert {page.folded for page in pages} == {90 - len(expected)}

        pages = client.pages(word, limit=2, **query)
        first = next(pages)
        with pytest.raises(ApiError, match="another query"):
            client.search(word, cursor=first.cursor, **order)
        for hit in expected[:8]:
            seal(url, hit.id)
        pages = list(pages)
        assert [hit for page in pages for hit in page.hits] == expected[8:]
        assert {warning.code for page in pages for warning in page.warnings} == {"groups_left_out"}
        unsealed = client.search(word, limit=100, at=whole.at, **order).hits
        assert client.search(word, limit=100, **query).hits == firsts(unsealed, groups) != expected[8:]


@pytest.mark.parametrize("order", [{}, {"sort": {"n": "asc"}}])
@pytest.mark.parametrize(
    ("sealed", "lacks_group"),
    [("0", False), ("1", False), ("3", False), ("23", False), ("2", True), ("5", True)],
)
def test_a_later_page_warns_only_of_a_lost_group_that_a_new_search_would_show(
    url, order, sealed, lacks_group
):
    word = f"laches{sealed}x{len(order)}"
    fields = [{"docket": docket, "n": n} for n, docket in enumerate("abccdeae")]
    load(url, [{"id": f"{word}-{it['n']}", "text": word + " x" * it["n"], "fields": it} for it in fields])
    with Client(url) as client:
        pages = client.pages(word, limit=1, collapse="docket", **order)
        next(pages)
        for n in sealed:
            seal(url, f"{word}-{n}")
        pages = list(pages)
    assert [hit.id[-1] for page in pages for hit in page.hits] == [n for n in "1245" if n not in sealed]
    assert {it.code for page in pages for it in page.warnings} == set(["groups_left_out"] * lacks_group)


@pytest.mark.parametrize("order", [{}, {"sort": {"n": "asc"}}])
def test_further_fields_tell_equal_dockets_apart(url, order):
    pairs = [("1", "ca1"), ("1", "ca9"), ("1", None), ("11", "ca"), ("", "ca1"), (None, "ca1")] * 2
    fields = [{"docket": docket, "court": court, "n": n} for n, (docket, court) in enumerate(pairs)]
    fields = [{name: value for name, value in it.items() if value is not None} for it in fields]
    load(url, [{"id": f"a-{n}", "text": "assize" + " x" * n, "fields": it} for n, it in enumerate(fields)])
    with Client(url) as client:
        pages = list(client.pages("assize", collapse=["docket", "court"], folded=True, limit=3, **order))
        assert [hit.fields["n"] for page in pages for hit in page.hits] == [0, 1, 2, 3, 4, 5, 10, 11]
        assert {page.folded for page in pages} == {4}
        for wrong, said in [
            ({"collapse": "docket", "cursor": pages[0].cursor}, "another query"),
            ({"collapse": []}, "must name a field"),
            ({"collapse": list("abcde")}, "`collapse`"),
            ({"collapse": 7}, "a list of names"),
            ({"folded": True}, "needs `collapse`"),
        ]:
            with pytest.raises(ApiError, match=said):
                client.search("assize", **order, **wrong)


def decoded(cursor):
    """A cursor wraps another in base64, at any offset."""
    inner = max(re.findall(rb"[\w-]+", urlsafe_b64decode(cursor + "==")), key=len)
    return b"".join(urlsafe_b64decode(inner[skip:].ljust(1000, b"A")) for skip in range(4))


def test_a_collapsed_pages_cursor_quotes_no_filing_that_was_sealed_after_the_first_page(url):
    names = ["Abel", "Baker", "Clark", "Doe, a minor", "Evans", "Frank"]
    load(url, [{"id": it, "text": "adoption", "fields": {"docket": it, "party": it}} for it in names])
    with Client(url) as client:
        pages = client.pages("adoption", limit=2, collapse="docket", sort={"party": "asc"})
        next(pages)
        seal(url, "Doe, a minor")
        second, third = pages
    assert [it for it in names if it.encode() in decoded(second.cursor)] == []
    assert [[hit.id for hit in page.hits] for page in (second, third)] == [["Clark", "Evans"], ["Frank"]]


def test_plurals_bind_the_dense_stage_and_a_receipt_keeps_the_passages(url):
    with Client(url) as client:
        query = {"text": '"punitive damage" jury', "vector": np.ones(64), "ranking": "legal", "total": True}
        assert [hit.id for hit in client.search(**query).hits] == ["order"]
        page = client.search(**query, plurals=True, passages=3, receipt=True)
        hits = {hit.id: hit for hit in page.hits}
        assert (page.total, set(hits), hits["gore"].snippet) == (2, {"gore", "order"}, None)
        quoted = [(GORE[it.start : it.end] == it.text, it.page) for it in hits["gore"].passages]
        assert quoted == [(True, 560), (True, None)]
        assert client.open_receipt(page.receipt).hits == page.hits

        letters = "abcdefghjkl"
        longest = ["juries", *[f"w{a}{b}{c}" for a in letters for b in letters for c in letters][:1023]]
        assert client.search(" ".join(longest), plurals=True, timeout_ms=60_000).hits[0].id == "gore"
        for count in (0, 11):
            with pytest.raises(ApiError, match="`passages` is"):
                client.search("jury", passages=count)


def test_the_command_line_prints_pages(url):
    options = ["--url", url, "--plurals", "--collapse", "docket", "--passages", "2"]
    shown = subprocess.check_output([PROGRAM, "search", "damage AND juries", *options], text=True)
    assert "[at 560] The jury" in shown
    assert "[no page] Punitive" in shown


def test_the_command_line_can_leave_snippets_out(url):
    command = [PROGRAM, "search", "jury", "--url", url]
    assert "The jury gave" in subprocess.check_output(command, text=True)
    shown = subprocess.check_output([*command, "--no-snippets"], text=True)
    assert "gore" in shown
    assert "The jury gave" not in shown


@needs_browser
def test_the_console_finds_plurals_unless_told_not_to(page):
    search(page, '"punitive damage" jury')
    expect(titles(page)).to_have_count(2)
    option(page, "One result for each docket").check()
    search(page, '"punitive damage" jury')
    expect(titles(page)).to_have_count(1)
    option(page, "Exact words").check()
    search(page, "juries")
    expect(page.get_by_text("No filing matches.")).to_be_visible()

    option(page, "Exact words").uncheck()
    option(page, "Three passages").check()
    search(page, '"punitive damage" AND juries')
    expect(page.locator(".snippet small")).to_have_text(["At 560: ", "No page: "])
    picture(page, "passages")
    page.goto(cite(page, 0))
    expect(page.locator(".cited .snippet small")).to_have_text(["At 560: ", "No page: "])
    expect(page.locator("#notices")).to_contain_text("one result for each docket")
    titles(page).click()
    expect(page.locator("article mark")).to_have_text(["Punitive damages", "jury", "punitive damages"])
