"""Bugs that take real processes to show. The scripts in `open` are expected to fail, and those in `fixed` must pass.

A script exits 1 if its bug shows, 0 if the product behaves, and 2 if its set-up failed. With `--control` it
leaves the trigger out.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
CHECKOUT = HERE.parents[1]
PROGRAM = os.environ.get("TIDEMARK_PROGRAM", str(CHECKOUT / "target/debug/tidemark"))
OPEN = sorted(f"open/{path.stem}" for path in HERE.glob("open/*.py"))
FIXED = sorted(f"fixed/{path.stem}" for path in HERE.glob("fixed/*.py"))
LONGEST_SECONDS = 240


def run(name):
    """The script's exit status, or None if it took too long, and what it printed."""
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+") as said,
    ):
        environment = os.environ | {
            "TIDEMARK": PROGRAM,
            "CHECKOUT": str(CHECKOUT),
            "TMPDIR": folder,
            "PYTHONPATH": str(HERE / "lib"),
        }
        command = [sys.executable, HERE / f"{name}.py"]
        streams = {"stdin": subprocess.DEVNULL, "stdout": said, "stderr": said}
        script = subprocess.Popen(command, cwd=folder, env=environment, start_new_session=True, **streams)
        try:
            status = script.wait(LONGEST_SECONDS)
        except subprocess.TimeoutExpired:
            status = None
            script.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                script.wait(20)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(script.pid, signal.SIGKILL)
        said.seek(0)
        return status, said.read()


@pytest.fixture(scope="module")
def runs(request):
    """The scripts mostly wait, so those that were chosen run side by side."""
    chosen = [item.callspec.params["name"] for item in request.session.items if item.module is request.module]
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 2)) as pool:
        yield {name: pool.submit(run, name) for name in chosen}


@pytest.mark.parametrize("name", FIXED)
def test_a_fixed_bug_stays_fixed(runs, name):
    status, said = runs[name].result()
    if "libfaketime is not installed" in said and "CI" not in os.environ:
        pytest.skip(f"{name} needs libfaketime")
    assert status == 0, said


# Several turn on a race or a timing, so a pass does not prove a fix.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue")
@pytest.mark.parametrize("name", OPEN)
def test_an_open_bug_is_gone(runs, name):
    status, said = runs[name].result()
    if status not in (0, 1) or "Traceback (most recent call last)" in said:
        pytest.skip(f"{name} gave no verdict: {said[-300:]}")
    assert status == 0, said
