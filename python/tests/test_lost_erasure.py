import pytest

from tidemark import TidemarkError
from tidemark._calls import Calls


def wait_through(*answers):
    """Waits for an erasure while the cluster gives these (number, began, phase) in turn."""
    remaining = [dict(zip(("number", "began", "phase"), answer, strict=True)) for answer in answers]

    class Scripted(Calls):
        def send(self, *_):
            yield 0
            return remaining.pop(0)

        _change = send

    list(Scripted(None, None).erase(wait=True))
    assert not remaining


def test_a_wait_ends_with_its_own_erasure_or_a_later_one():
    wait_through((2, "noon", "deleting"), (2, "noon", "cleaning"), (2, "noon", "finished"))
    wait_through((2, "noon", "deleting"), (3, "evening", "finished"))


@pytest.mark.parametrize("other", [(1, "morning", "finished"), (2, "evening", "finished")])
def test_a_wait_fails_if_a_forced_recovery_has_lost_its_erasure(other):
    with pytest.raises(TidemarkError, match="lost erasure 2"):
        wait_through((2, "noon", "deleting"), other)
