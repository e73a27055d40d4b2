import os
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

PROGRAM = os.environ.get("TIDEMARK_PROGRAM", Path(__file__).parents[2] / "target/debug/tidemark")


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextmanager
def running_cluster(folder, *options):
    address = free_address()
    command = [PROGRAM, "up", "--dir", folder, "--http", address, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert any("is ready" in line for line in up.stdout)
            yield f"http://{address}"
        finally:
            up.terminate()


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    """A real cluster, shared by one file's tests."""
    with running_cluster(tmp_path_factory.mktemp("cluster")) as url:
        yield url
