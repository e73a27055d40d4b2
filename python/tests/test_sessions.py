"""A client outlives the cluster that gave it its session."""

import json
from datetime import timedelta

import httpx
import pytest

from tidemark import ApiError, Client, Commits, Delete, Put


def test_a_session_from_another_cluster_is_reported_once_and_then_given_up(url):
    with Client(url) as client:
        client.advance(Commits(10**9, 10**9, 10**9))
        with pytest.raises(ApiError, match="does not exist yet"):
            client.search("filing")
        saved = client.write("keyword", [Put("a", 1, text="filing")])
        assert client.session.keyword == saved.commit
        assert client.read("keyword", ["a"])[0].revision == 1


@pytest.mark.parametrize("op", [Put("c", 1, text="filing"), Delete("d", 1)])
def test_a_client_that_only_writes_is_told_too(url, op):
    with Client(url) as client:
        client.advance(Commits(10**9, 0, 0))
        with pytest.raises(ApiError) as refusal:
            client.write("keyword", [op])
        assert refusal.value.unknown_session
        assert client.write("keyword", [op]).commit == client.session.keyword


def test_a_mistaken_at_does_not_cost_the_session(url):
    with Client(url) as client:
        saved = client.write("keyword", [Put("b", 1, text="filing")])
        with pytest.raises(ApiError, match="does not exist yet"):
            client.read("keyword", ["b"], at=10**9)
        assert client.session.keyword == saved.commit


def test_a_silent_gateway_does_not_hide_from_a_writer_that_its_session_is_lost(url, monkeypatch):
    def time_out_once(*_):
        monkeypatch.undo()
        raise httpx.ReadTimeout("silence")

    with Client([url, url]) as client:
        client.advance(Commits(10**9, 0, 0))
        monkeypatch.setattr(httpx.Client, "send", time_out_once)
        with pytest.raises(ApiError, match="may have taken effect") as raised:
            client.writer("keyword").write([Delete("e", 1)])
        assert (raised.value.unknown_session, raised.value.status) == (True, 503)


@pytest.mark.parametrize("is_lost", [True, False])
@pytest.mark.parametrize("writes", [True, False])
def test_a_lost_commit_is_reported_though_a_later_session_was_merged(monkeypatch, is_lost, writes):
    earlier, later = Commits(812, 0, 0), Commits(2**41, 0, 0)
    named = []

    def answer(_, request):
        named.append(json.loads(request.content)["session"])
        if is_lost and named[-1] == str(earlier):
            error = {"code": "invalid_request", "message": "it is lost", "unknown_session": True}
            return httpx.Response(400, json={"error": error})
        saved = {"commit": later.keyword, "commit_time": "2027-01-05T12:00:00.000Z"}
        return httpx.Response(200, json=saved | {"session": str(later), "documents": []})

    monkeypatch.setattr(httpx.Client, "send", answer)
    for sessions in (earlier, later), (later, earlier):
        with Client("http://gateway.invalid") as client:
            named.clear()
            for session in sessions:
                client.advance(session)
            call = client.write if writes else client.read
            if is_lost:
                with pytest.raises(ApiError, match="it is lost"):
                    call("keyword", [])
            call("keyword", [])
            call("keyword", [])
            assert (named.count(str(earlier)), client.session) == (1, later)


def test_a_search_has_the_cluster_check_a_commit_that_the_session_jumped_past(url):
    with Client(url) as client:
        client.advance(Commits(0, 10**9, 0))
        client.advance(Commits(0, 2**41, 0))
        with pytest.raises(ApiError, match=f"{10**9} does not exist yet"):
            client.search("filing")
        client.search("filing")


@pytest.mark.parametrize("call", ["changes", "open_receipt", "hold", "holds", "missing"])
def test_every_answer_that_shows_a_commit_advances_the_session(url, call):
    with Client(url) as writer, Client(url) as reader:
        put = writer.write("keyword", [Put(call, 1, text="filing")])
        page = writer.search("filing", receipt=True)
        held = writer.hold("a", timedelta(minutes=1))
        assert held.at.merge(page.at) == held.at
        if call == "hold":
            # With no session it is placed where every partition can serve, which may trail the writer.
            shown = reader.hold("b", timedelta(minutes=1)).at
            assert reader.session == shown and min(shown) > 0
            return
        if call == "open_receipt":
            reader.open_receipt(page.receipt)
            shown = page.at
        elif call == "holds":
            assert held.id in [hold.id for hold in reader.holds()]
            shown = held.at
        elif call == "changes":
            reader.changes()
            shown = Commits(keyword=page.at.keyword)
        else:
            while call not in reader.missing("dense"):
                assert reader.session.keyword < put.commit
            shown = Commits(keyword=put.commit)
        assert reader.session.merge(shown) == reader.session
