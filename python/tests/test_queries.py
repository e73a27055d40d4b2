"""Whole numbers, exclusions beside fields, and an `&` with two readings, through a real cluster."""

import numpy as np
import pytest
from conftest import running_cluster
from console import load

from tidemark import Client

FILINGS = {
    "fine": ("A fine of $1,000 under § 10(a) guards privacy.", "Brennan"),
    "award": ("At 10, a jury gave $1,000,000 for a right of privacy.", "Brennan"),
    "libel": ("A libel under § 20-54, as in Hishon v. King & Spalding.", "Brennan"),
    "lien": ("A lien under section 54 of title 28.", "Brennan"),
    "bail": ("No bail, and no privacy.", "Marshall"),
}
WAYS = {
    "as it is": {},
    "legal": {"ranking": "legal", "passages": 1, "plurals": True},
    "with a vector": {"vector": np.ones(64), "tokens": np.ones((1, 32))},
    "sorted": {"sort": {"judges": "asc"}},
    "followed": {"since": "0.0.0", "ranking": "legal"},
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with running_cluster(tmp_path_factory.mktemp("cluster"), "--replicas", "1") as url:
        load(url, [{"id": id, "text": it[0], "fields": {"judges": it[1]}} for id, it in FILINGS.items()])
        with Client(url) as client:
            yield client


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("§ 10(a)", "fine"),
        ('"$1,000"', "fine"),
        ('privacy NOT "$1,000"', "award bail"),
        ("§ 54", "lien"),
        ("28 U.S.C. § 54", "lien"),
        ("ju(brennan) NOT privacy", "libel lien"),
        ('ju(brennan) NOT "right of privacy" NOT § 54', "fine libel"),
        ("ju(brennan) BUT NOT priva! libel", "lien"),
        ("privacy NOT ju(brennan)", "bail"),
    ],
)
def test_hits_and_counts_agree_however_they_are_asked_for(client, text, expected, way):
    pages = list(client.pages(text, total=True, limit=1, **WAYS[way]))
    found = sorted(hit.id for page in pages for hit in page.hits)
    assert (found, pages[0].total, pages[0].warnings) == (expected.split(), len(found), ())
    assert client.search(pages[0].understood, total=True, limit=1, **WAYS[way]).hits == pages[0].hits


def test_a_receipt_of_a_list_by_exclusion_withholds_its_cursor(client):
    _, second = client.pages("ju(brennan) NOT privacy", limit=1, receipt=True)
    opened = client.open_receipt(second.receipt)
    assert (opened.hits, opened.request["cursor"]) == (second.hits, "withheld")


@pytest.mark.parametrize(
    ("text", "code", "advice"),
    [
        ("Hishon v. King & Spalding", "two_readings", "character 16 was read as part of the case's name"),
        ("hishon v. king & spalding", "two_readings", "character 16 was read as AND"),
        ("libel NOT ti(roe)", "unknown_field", "title"),
    ],
)
def test_a_doubtful_reading_gets_a_warning(client, text, code, advice):
    page = client.search(text, limit=1)
    [warning] = page.warnings
    assert (page.hits[0].id, warning.code, advice in warning.message) == ("libel", code, True)
    assert client.search(text, syntax="plain").warnings == ()
