"""Checking a brief from Python."""

import asyncio
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
from conftest import PROGRAM
from console import load, seal

from tidemark import ApiError, AsyncClient, Client

HARLOW = (
    "JUSTICE LYNCH delivered the opinion of the Court.\n\nWe agree. *101 The rule applies to every officer, "
    "and it *102 protects the public.\n\nJUSTICE STAHL, dissenting.\n\n"
    "No officer should escape. *103 I dissent."
)
DRAFT = (
    "🏛 A rule “applies to every officer.” Harlow v. Venn, 512 U.S. 100, 101 (1994). "
    "It “applies to any officer, and it protects the public.” Id. at 102.\n\n"
    "See Smith v. Jones, 392 U.S. 1 (1968); Varghese v. China Southern, 925 F.3d 1339 (11th Cir. 2019). "
    "That is all. He said “nothing more than that.”"
)
LIBRARY = [
    {
        "id": "harlow",
        "text": HARLOW,
        "fields": {"title": "Harlow v. Venn", "citation": "512 U.S. 100", "filed": "1994-05-02"},
    },
    {"id": "stahl", "text": "A frisk.", "fields": {"title": "Stahl v. Ohio", "citation": "392 U.S. 1"}},
]


@pytest.fixture(scope="module", autouse=True)
def has_dates(url):
    subprocess.run([PROGRAM, "fields", "--date-field", "filed", "--url", url], check=True)


def test_both_clients_check_a_draft_and_reopen_its_receipt(url):
    load(url, LIBRARY)

    async def check_async():
        async with AsyncClient(url) as client:
            return await client.check_brief(DRAFT)

    with Client(url) as client:
        checked = client.check_brief(DRAFT, receipt=True)
        first, second, *_ = checked.citations
        assert [it.status for it in checked.citations] == ["found", "found", "name_differs", "not_found"]
        assert [it.has_fault for it in checked.citations] == [False, True, True, True]
        assert DRAFT[first.start : first.end] == "Harlow v. Venn, 512 U.S. 100, 101 (1994)"
        assert (first.quotation.page, first.quotation.pin, first.quotation.part) == (101, "right", "majority")
        assert HARLOW[first.quotation.source.start : first.quotation.source.end] == "applies to every officer"
        assert "every officer" in second.quotation.source.text
        assert [DRAFT[it.start : it.end] for it in checked.unchecked] == ["nothing more than that."]
        assert client.session == checked.at
        [nameless] = client.check_brief("See 512 U.S. 100.").unchecked
        assert (nameless.kind, nameless.reason) == ("citation", "name")
        assert asyncio.run(check_async()).citations == checked.citations
        assert client.check_brief(DRAFT, at=checked.at).citations == checked.citations

        seal(url, "harlow")
        opened = client.open_receipt(checked.receipt)
        assert (opened.citations, opened.withheld) == (checked.citations[2:], [1, 2])
        with pytest.raises(ApiError, match="limit"):
            client.check_brief("a" * (2**20 + 1))


def test_a_planted_fault_of_each_kind_is_flagged_in_each_format_and_nothing_is_without_it(url):
    planted = Path(__file__).parents[2] / "benchmarks" / "planted.py"
    done = subprocess.run(
        [sys.executable, planted, "--program", PROGRAM, "--url", url], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_schema_describes_the_check(url):
    schema = httpx.get(f"{url}/openapi.json").json()
    assert "CheckRequest" in str(schema["paths"]["/v1/check"]["post"]["requestBody"])
    assert {"CheckResponse", "CheckedCitation", "CheckedQuotation"} <= set(schema["components"]["schemas"])
