import json
import os
import random
import runpy
import shutil
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from console import PATIENCE_SECONDS, browsing, running_browser

from tidemark import ApiError
from tidemark._calls import Calls

PROGRAM = os.environ.get("TIDEMARK_PROGRAM", Path(__file__).parents[2] / "target/debug/tidemark")
MODEL = str((Path(__file__).parents[2] / "crates/tools/encoder/tests/models/sentence").resolve())
Span = runpy.run_path(Path(__file__).parents[2] / "tests/outside/crowding.py")["Span"]


def free_address():
    """Linux has all of 127/8, so each gets a host of its own, where no other test can take its port."""
    host = "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))
    with socket.create_server((host, 0)) as listener:
        return f"{host}:{listener.getsockname()[1]}"


@contextmanager
def running_cluster(folder, *options):
    address = free_address()
    # The legal ranking favours recent dates, which would undo the order of `console.cases`.
    command = [PROGRAM, "up", "--dir", folder, "--http", address, "--date-field", "unused", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert any("is ready" in line for line in up.stdout)
            yield f"http://{address}"
        finally:
            up.terminate()
    # A release build would have aborted. Here a panic ends one task, and can pass for a retry.
    for log in Path(folder).glob("*.log"):
        assert " panicked at " not in log.read_text(), log


@pytest.fixture(scope="module", autouse=True)
def free_the_disk(request, tmp_path_factory):
    """Removes a file's folders once its tests have passed. Each cluster reserves about 200 MB."""
    base = tmp_path_factory.getbasetemp()
    before, failures = set(base.iterdir()), request.session.testsfailed
    yield
    if request.session.testsfailed == failures:
        for folder in set(base.iterdir()) - before:
            if not folder.is_symlink():
                shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="session", autouse=True)
def outlast_crowding():
    """A search that runs out of time while the machine is short of cores is sent again, with more time.

    On a quiet machine nothing is repeated. Nor is a search whose test chose a short limit.
    """
    send = Calls.send

    def patient_send(calls, method, path, body=b"", **options):
        query = json.loads(body) if path == "/v1/search" else None
        if query is None or 0 < (query.get("timeout_ms") or 0) < 2000:
            return (yield from send(calls, method, path, body, **options))
        end = time.monotonic() + PATIENCE_SECONDS

        def is_starved(span):
            return span.start + 0.5 < time.monotonic() < end and span.was_crowded()

        while True:
            span = Span()
            try:
                answer = yield from send(calls, method, path, body, **options)
                # A gateway waits 2 s at most for the warnings about a filter, whatever the search's limit.
                codes = [warning["code"] for warning in answer.get("warnings", ())]
                if "filter_unchecked" not in codes or not is_starved(span):
                    return answer
            except ApiError as error:
                if "raise `timeout_ms`" not in error.message or not is_starved(span):
                    raise
            body = json.dumps(query | {"timeout_ms": 1000 * PATIENCE_SECONDS}).encode()
            options["seconds"] = PATIENCE_SECONDS + 1

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Calls, "send", patient_send)
        yield


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    """A real cluster, shared by one file's tests."""
    with running_cluster(tmp_path_factory.mktemp("cluster")) as url:
        yield url


@pytest.fixture(scope="module")
def browser():
    with running_browser() as browser:
        yield browser


@pytest.fixture
def page(browser, url):
    """The console, in a tab of its own."""
    with browsing(browser, url) as page:
        yield page
