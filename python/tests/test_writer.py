"""The writer against a gateway that follows a script."""

import json
import socket
import sys
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count

import numpy as np
import pytest

import tidemark
from tidemark import ApiError, Client, Delete, NotSaved, Put, TidemarkError, Unreachable

NOON = datetime(2027, 1, 5, 12, tzinfo=UTC)
CODES = {400: "invalid_request", 409: "needs_stamp", 429: "index_lagging", 503: "unavailable"}


class Gateway(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"<h1>Back soon</h1>")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if len(body) > self.server.proxy_limit:
            return self.send_error(413)
        batch = json.loads(body)
        del batch["session"]
        status = 200
        # An empty write only asks for the time, or for the newest commit.
        if batch != {"ops": []}:
            status = self.server.script.pop(0) if self.server.script else 200
            self.server.seen.append((status, [op["id"] for op in batch["ops"]], "complete_through" in batch))
            self.server.lead_ms = batch.get("clock_lead_ms")
        commit = next(self.server.commits)
        saved = {
            "commit": commit,
            "commit_time": self.server.commit_time.isoformat(),
            "session": f"{commit}.0.0",
            "withheld": [op | {"cause": "value"} for op in batch["ops"] if op.get("text") == "doubtful"],
        } | (self.server.reports.pop(0) if self.server.reports and "stamp" in batch else {})
        self.send_response(status)
        self.end_headers()
        self.wfile.write(
            json.dumps(saved if status == 200 else {"error": {"code": CODES[status], "message": ""}}).encode()
        )


@pytest.fixture
def gateway():
    with (
        HTTPServer(("127.0.0.1", 0), Gateway) as server,
        Client(f"http://127.0.0.1:{server.server_port}") as client,
    ):
        server.script, server.seen, server.client = [], [], client
        server.proxy_limit, server.commits = 64 << 20, count(2)
        server.commit_time, server.reports = NOON, []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def put(id, text=""):
    return Put(id, 1, text=text)


def test_only_the_last_batch_carries_the_watermark(gateway):
    ops = [put("big", "a" * (8 << 20)), *(put(str(number)) for number in range(6000))]
    gateway.client.writer("keyword", "w").write(ops, complete_through=NOON)
    assert [(len(ids), marked) for _, ids, marked in gateway.seen] == [
        (1, False),
        (5000, False),
        (1000, True),
    ]


def test_throttled_deletes_go_alone_and_without_the_watermark(gateway):
    gateway.script = [429, 200, 429, 503]
    gateway.client.writer("keyword", "w").write(
        [put("a"), Delete("sealed", 1), put("b")], complete_through=NOON
    )
    assert gateway.seen == [
        (429, ["a", "sealed", "b"], True),
        (200, ["sealed"], False),
        (429, ["a", "b"], True),
        (503, ["a", "b"], True),
        (200, ["a", "b"], True),
    ]


def test_deletes_go_ahead_of_puts_that_a_gateway_cannot_take(gateway):
    gateway.script = [503]
    gateway.client.writer("keyword").write([put("a"), Delete("sealed", 1)])
    assert [(status, ids) for status, ids, _ in gateway.seen] == [
        (503, ["a", "sealed"]),
        (200, ["sealed"]),
        (200, ["a"]),
    ]


def test_a_later_watermark_never_passes_ops_that_failed(gateway):
    writer = gateway.client.writer("keyword", "w", patience=0)
    gateway.script = [503, 400]
    for ops in [put("a")], [put("b")]:
        with pytest.raises(ApiError):
            writer.write(ops, complete_through=NOON)
    # The batch in doubt keeps its stamp, so it goes again alone.
    assert gateway.seen[-1] == (400, ["a"], False)
    unsaved = writer.discard()
    assert [op.id for op in unsaved] == ["a", "b"]
    writer.write(unsaved[:1], complete_through=NOON)
    assert gateway.seen[-1] == (200, ["a"], True)


def test_batches_shrink_to_a_proxys_limit_and_an_op_that_cannot_fit_is_an_error(gateway):
    gateway.proxy_limit = 1 << 20
    writer = gateway.client.writer("keyword", "w")
    ops = [put(str(number), "a" * 300_000) for number in range(20)]
    writer.write(ops, complete_through=NOON)
    assert [id for _, ids, _ in gateway.seen for id in ids] == [op.id for op in ops]
    assert [marked for *_, marked in gateway.seen] == [False] * (len(gateway.seen) - 1) + [True]
    with pytest.raises(ApiError, match="too large for a proxy"):
        writer.write([put("small"), put("big", "a" * (1 << 20))])
    assert [op.id for op in writer.discard()] == ["big"]


def test_a_seal_does_not_wait_for_a_frozen_gateway(gateway, monkeypatch):
    monkeypatch.setattr("random.shuffle", lambda _: None)
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        ports = [frozen.getsockname()[1], gateway.server_port]
        with Client([f"http://127.0.0.1:{port}" for port in ports]) as client:
            started = time.monotonic()
            client.writer("keyword").write([Delete("sealed", 1)])
    assert gateway.seen == [(200, ["sealed"], False)]
    assert time.monotonic() - started < 30


def test_a_watermark_needs_a_zone_and_a_name(gateway):
    for name, through in [("w", NOON.replace(tzinfo=None)), (None, NOON)]:
        with pytest.raises(ValueError, match="time zone"):
            gateway.client.writer("keyword", name).write(complete_through=through)


def test_a_watermark_goes_with_the_lead_of_this_machines_clock(gateway, monkeypatch):
    started = time.monotonic()
    monkeypatch.setattr(time, "time", lambda: NOON.timestamp() + 60 + time.monotonic() - started)
    gateway.client.writer("keyword", "w").write(complete_through=NOON)
    assert 60_000 <= gateway.lead_ms <= 60_001 + 1000 * (time.monotonic() - started)


def test_a_slow_answer_is_not_taken_for_a_fast_clock(gateway, monkeypatch):
    monkeypatch.setattr(time, "time", NOON.timestamp)
    writer = gateway.client.writer("keyword", "w")
    gateway.commit_time = NOON - timedelta(seconds=30)
    writer.write([put("answered late")])
    gateway.commit_time = NOON
    writer.write(complete_through=NOON)
    assert gateway.lead_ms == 0


def test_batches_grow_again_after_an_op_that_cannot_fit(gateway):
    gateway.proxy_limit = 1 << 20
    writer = gateway.client.writer("keyword")
    with pytest.raises(ApiError):
        writer.write([put("big", "a" * (1 << 20)), put("small")])
    writer.discard()
    writer.write([put(str(number), "a" * 1000) for number in range(900)])
    assert [len(ids) for _, ids, _ in gateway.seen] == [900]


def test_a_write_in_doubt_is_not_waited_out_on_another_cluster(gateway):
    gateway.commits, gateway.script = count(10**9), [503, 400]
    with pytest.raises(ApiError):
        gateway.client.write("keyword", [put("a")])
    gateway.commits = iter(range(1, 10))
    with pytest.raises(ApiError, match="invalid_request"):
        gateway.client.write("keyword", [put("a")])


def test_a_refusal_after_an_unknown_outcome_does_not_say_that_nothing_was_saved(gateway):
    gateway.script = [503, 400]
    with Client([f"http://127.0.0.1:{gateway.server_port}"] * 2) as client, pytest.raises(ApiError) as raised:
        client.write("keyword", [Delete("a", 1)])
    assert (raised.value.status, len(gateway.seen)) == (503, 2)


def test_nor_does_a_refusal_of_a_second_attempt_at_the_same_gateway(gateway):
    # So many commits pass that the first attempt seems to have come too late.
    gateway.script, gateway.commits = [503, 429], count(1, 1000)
    with pytest.raises(ApiError) as raised:
        gateway.client.writer("keyword", "w", patience=0).write([put("a")], complete_through=NOON)
    assert (raised.value.status, len(gateway.seen)) == (503, 2)


@pytest.mark.parametrize("way", ["writer", "patch"])
def test_nor_does_a_refusal_of_a_retry(gateway, way):
    gateway.script = [503, 400]
    with pytest.raises(ApiError, match="may have been saved") as raised:
        if way == "writer":
            gateway.client.writer("keyword").write([put("a")])
        else:
            gateway.client.patch([tidemark.Patch("a", 1, set={"status": "closed"})])
    assert (raised.value.status, raised.value.transient, len(gateway.seen)) == (503, False, 2)


def test_patches_whose_filings_are_written_too_often_go_in_smaller_batches(gateway, monkeypatch):
    monkeypatch.setattr("tidemark._calls.PATCHED_AT_ONCE", 4)
    gateway.script = [409] * 7
    gateway.client.patch([tidemark.Patch(id, 1, set={"status": "closed"}) for id in "abcdefgh"])
    sent = ["".join(ids) for _, ids, _ in gateway.seen]
    assert sent == ["abcd"] * 2 + ["ab"] * 2 + ["a"] * 4 + ["bc", "defg", "h"]


def test_a_key_is_trimmed_and_never_shown(gateway):
    url = f"http://127.0.0.1:{gateway.server_port}"
    with Client(url, key="secret\r\n") as client:
        client.write("keyword", [])
    with pytest.raises(ValueError, match="key") as raised:
        Client(url, key="secret\nmore")
    assert "secret" not in str(raised.value)


def test_ops_that_are_kept_do_not_change_with_the_callers_buffers(gateway):
    writer, gateway.script = gateway.client.writer("keyword"), [400]
    fields, vector, tokens = {"parties": ["a"]}, np.ones(2), [[1.0, 1.0]]
    with pytest.raises(ApiError):
        writer.write([Put("a", 1, fields=fields, vector=vector, tokens=tokens)])
    fields["parties"][0], vector[0], tokens[0][0] = "b", 2, 2.0
    [kept] = writer.discard()
    assert (kept.fields, list(kept.vector), kept.tokens) == ({"parties": ["a"]}, [1, 1], [[1, 1]])


def test_a_proxys_page_is_no_answer(gateway):
    with pytest.raises(Unreachable, match="not as a Tidemark gateway"):
        gateway.client.status()


def test_an_op_that_cannot_be_copied_loses_no_other(gateway):
    writer = gateway.client.writer("keyword")
    with pytest.raises(TypeError):
        writer.write([Put("a", 1, text="", fields={"parties": (name for name in "ab")}), Delete("b", 1)])
    assert [op.id for op in writer.discard()] == ["a", "b"]


def test_a_put_that_a_refused_one_was_to_replace_can_be_taken_back(gateway):
    writer, gateway.script = gateway.client.writer("keyword"), [400]
    ops = [put("a", text) for text in ("first", "second", "refused")]
    with pytest.raises(ApiError):
        writer.write(ops)
    assert writer.discard() == ops


def interrupt_at(step, call, *args, **options):
    """Raises Ctrl-C as the call enters or resumes its `step`th function. Says whether it got that far."""
    steps = count()

    def trace(frame, *_):
        if frame.f_code.co_filename.startswith(tidemark.__path__[0]) and next(steps) == step:
            raise KeyboardInterrupt

    sys.settrace(trace)
    try:
        with suppress(KeyboardInterrupt):
            call(*args, **options)
    finally:
        sys.settrace(None)
    return next(steps) > step


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_call_that_is_interrupted_at_any_step_keeps_its_ops(gateway, monkeypatch):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 2)
    monkeypatch.setattr("tidemark._stamps.PACE_SECONDS", 0)
    for step in count(1):
        writer, ops = gateway.client.writer("keyword", "w"), [Delete("a", 1), put("b"), put("c"), put("b")]
        gateway.seen.clear()
        if not interrupt_at(step, writer.write, ops, complete_through=NOON):
            break
        ops.clear()
        writer.write(complete_through=NOON)
        marked = [is_marked for *_, is_marked in gateway.seen].index(True)
        assert {id for _, ids, _ in gateway.seen[: marked + 1] for id in ids} == set("abc"), step
    assert step > 50


def test_no_signal_can_come_while_httpx_holds_a_lock(gateway):
    entered = set()
    sys.settrace(lambda frame, *_: entered.add(frame.f_globals.get("__name__", "").partition(".")[0]))
    try:
        gateway.client.writer("keyword").write([put("a")])
    finally:
        sys.settrace(None)
    assert "tidemark" in entered and "httpcore" not in entered


def test_no_watermark_passes_an_iterator_that_raised_until_its_ops_are_taken_back(gateway):
    def ops():
        yield put("read")
        raise OSError

    writer = gateway.client.writer("keyword", "w")
    with pytest.raises(OSError):
        writer.write(ops(), complete_through=NOON)
    for id in "ab":
        with pytest.raises(NotSaved, match="no watermark"):
            writer.write([put(id)], complete_through=NOON)
    assert writer.discard() == []
    writer.write(complete_through=NOON)
    assert [it[1:] for it in gateway.seen] == [(["read"], False), (["a"], False), (["b"], False), ([], True)]


def test_a_call_with_a_bad_watermark_keeps_its_ops(gateway):
    writer = gateway.client.writer("keyword", "w")
    with pytest.raises(ValueError, match="time zone"):
        writer.write([Delete("a", 1)], complete_through=NOON.replace(tzinfo=None))
    writer.write(complete_through=NOON)
    assert gateway.seen == [(200, ["a"], True)]


def test_withheld_puts_are_raised_once_all_is_saved(gateway, monkeypatch):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    writer, ops = gateway.client.writer("keyword", "w"), [put("a", "doubtful"), put("b")]
    with pytest.raises(TidemarkError, match="withheld") as raised:
        writer.write(ops, complete_through=NOON)
    assert raised.value.puts == [tidemark.WithheldPut("a", 1, "value")]
    writer.write()
    assert gateway.seen == [(200, ["a"], False), (200, ["b"], True)]
    with pytest.raises(tidemark.Withheld):
        gateway.client.write("keyword", ops)


def test_neither_an_error_nor_discard_loses_the_report_of_a_withheld_put(gateway, monkeypatch, caplog):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    writer, gateway.script = gateway.client.writer("keyword"), [200, 400]
    with pytest.raises(ApiError):
        writer.write([put("a", "doubtful"), put("b")])
    assert "withheld" in caplog.text
    assert writer.discard() == [put("b")]
    with pytest.raises(tidemark.Withheld):
        writer.write()


def test_a_lost_put_is_raised_once_all_is_saved_but_one_that_a_rule_took_is_logged(
    gateway, monkeypatch, caplog
):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 1)
    gateway.reports = [{"superseded": ["a"], "lost": ["a"]}, {"superseded": ["ruled"]}]
    with pytest.raises(NotSaved) as raised:
        gateway.client.writer("keyword").write([put("a"), put("ruled"), put("b")])
    assert raised.value.ops == [put("a")]
    assert "ruled" in caplog.text
    assert [ids for _, ids, _ in gateway.seen] == [["a"], ["ruled"], ["b"]]


def test_an_unchecked_put_is_sent_again_until_its_fate_is_known_and_holds_up_no_delete(gateway, monkeypatch):
    monkeypatch.setattr("tidemark._delivery.BATCH_OPS", 2)
    gateway.reports = [{"unchecked": ["a"]}, {"unchecked": ["a"]}, {"superseded": ["a"], "lost": ["a"]}]
    with pytest.raises(NotSaved):
        gateway.client.writer("keyword").write([put("a"), put("b"), Delete("c", 1)])
    assert [ids for _, ids, _ in gateway.seen] == [["a", "b"], ["c"], ["a"], ["a"]]


def test_a_put_that_stays_unchecked_fails_its_call_and_is_kept(gateway):
    writer, gateway.reports = gateway.client.writer("keyword", patience=0), [{"unchecked": ["a"]}]
    with pytest.raises(TidemarkError, match="may have lost"):
        writer.write([put("a"), put("b")])
    assert writer.discard() == [put("a")]
