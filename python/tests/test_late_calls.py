"""A real cluster, behind a proxy that keeps an admin's call and passes it on later."""

import threading
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from tidemark import Client, TidemarkError

CALLS = {
    "erase": lambda client: client.erase(),
    "waive": lambda client: client.waive("token", "scans with no text"),
    "lift_waiver": lambda client: client.lift_waiver("token"),
    "remove_writer": lambda client: client.remove_writer("dense", "old"),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_copy_that_arrives_after_the_call_has_returned_is_refused(url, call):
    kept = []

    class Relay(BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward():
                return httpx.request(self.command, url + self.path, content=body, timeout=30)

            if not self.path.endswith("/write") and not kept:
                kept.append(forward)
                return
            answer = forward()
            self.send_response(answer.status_code)
            self.end_headers()
            self.wfile.write(answer.content)

        do_GET = do_POST = do_DELETE = relay

    with Client(url) as client:
        client.writer("dense", "old").write(complete_through=datetime(2020, 1, 1, tzinfo=UTC))
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            with Client([f"http://127.0.0.1:{proxy.server_port}"] * 2) as client:
                CALLS[call](client)
        finally:
            proxy.shutdown()
    late = kept[0]()
    assert late.status_code == 503
    assert "`land_within`" in late.text


@pytest.mark.parametrize("call", ["end_hold", "lift_seal_rule", "remove_writer"])
def test_a_call_whose_answer_is_lost_is_not_reported_as_refused(url, monkeypatch, call):
    send, lost = httpx.Client.send, []

    def lose_an_answer(http, request):
        answer = send(http, request)
        if request.method == "DELETE" and not lost:
            lost.append(answer)
            raise httpx.ReadError("reset")
        return answer

    with Client([url] * 2) as client:
        client.writer("dense", "old").write(complete_through=datetime.now(UTC))
        client.seal({"docket": call}, through="forever")
        hold, rule = client.hold("exhibit", timedelta(minutes=5)), client.seal_rules()[-1]
        arguments = {"end_hold": [hold.id], "lift_seal_rule": [rule["id"]], "remove_writer": ["dense", "old"]}
        monkeypatch.setattr(httpx.Client, "send", lose_an_answer)
        is_refused = False
        try:
            getattr(client, call)(*arguments[call])
        except TidemarkError as error:
            is_refused = not error.transient
    assert (lost[0].is_success, is_refused) == (True, False)


@pytest.mark.parametrize("by_another", [False, True])
def test_a_role_can_be_changed_back_at_once(url, monkeypatch, by_another):
    monkeypatch.setattr("tidemark._landing.RECENT_SECONDS", 60)
    with Client(url) as client, Client(url) as other:
        client.change_field_roles(citation="cites")
        (other if by_another else client).change_field_roles(citation="reported")
        assert client.change_field_roles(citation="cites")["citation"] == "cites"


def test_a_late_copy_undoes_no_change_of_roles(url, monkeypatch):
    send, sent = httpx.Client.send, []
    monkeypatch.setattr(httpx.Client, "send", lambda http, it: sent.append(it) or send(http, it))
    with Client(url) as client, httpx.Client(trust_env=False) as proxy:
        for title in ("first", "second"):
            client.change_field_roles(title=title)
        send(proxy, next(request for request in sent if b"first" in request.content))
        assert client.field_roles()["title"] == "second"
