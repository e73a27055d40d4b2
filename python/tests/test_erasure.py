from datetime import timedelta

import pytest
from conftest import running_cluster

from tidemark import Client, Delete, Put


def test_erase_lists_and_ends_the_holds_and_waits_for_every_node(tmp_path):
    options = ["--partitions", "1", "--replicas", "1", "--retention", "2s"]
    with running_cluster(tmp_path, *options) as url, Client(url) as client:
        client.write(
            "keyword", [Put("a", 1, text="x", fields={"witness": "Quillfeather"})], wait="searchable"
        )
        hold = client.hold("A matter", timedelta(hours=1))
        assert client.holds_to_erase() == []
        client.write("dense", [Delete("a", 1)])
        assert [listed.id for listed in client.holds_to_erase()] == [hold.id]

        with pytest.raises(TimeoutError, match="still"):
            client.erase(wait=True, timeout=timedelta(0))
        erasure = client.erasure(wait=True)
        assert [ended["id"] for ended in erasure["ended_holds"]] == [hold.id]
        assert {node["state"] for node in erasure["nodes"]} == {"erased"}
    assert not [
        file for file in tmp_path.rglob("*") if file.is_file() and b"Quillfeather" in file.read_bytes()
    ]
