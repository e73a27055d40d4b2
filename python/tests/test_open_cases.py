"""Known wrong counts of a case's name. Each test is expected to fail."""

import pytest
from console import load

from tidemark import Client

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")


def counted(url, name, texts):
    load(url, [{"id": id, "text": text, "fields": {"title": id}} for id, text in texts.items()])
    with Client(url) as client:
        return {hit.id for hit in client.search(name, ranking="legal", total=True).hits} & set(texts)


def test_a_name_whose_ampersand_may_mean_and_counts_only_its_case(url):
    name = "Washington, Alexandria & Georgetown Steam Packet Co. v. Sickles"
    texts = {"names": f"See {name}.", "other": "A steam packet left Washington for Georgetown."}
    assert counted(url, name, texts) == {"names"}


def test_a_name_counts_the_filings_that_give_its_partys_initials(url):
    texts = {"initials": "See Continental Baking v. E. I. du Pont de Nemours."}
    assert counted(url, "Continental Baking v. du Pont", texts) == {"initials"}
