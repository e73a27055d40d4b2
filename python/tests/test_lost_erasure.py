import pytest

from tidemark import TidemarkError
from tidemark._calls import Calls


def erasure(number, began, phase, state="erased", doubted_holds=(), spared=()):
    nodes, holds = [{"state": state}], [{"id": id} for id in doubted_holds]
    return {
        "number": number,
        "began": began,
        "phase": phase,
        "nodes": nodes,
        "doubted_holds": holds,
        "spared": spared,
    }


def wait_through(*answers):
    """Waits for an erasure while the cluster gives the erasures with these arguments in turn."""
    remaining = [erasure(*answer) for answer in answers]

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


def test_a_wait_goes_on_until_each_node_is_clean_or_away():
    wait_through((2, "noon", "finished", "rewriting"), (2, "noon", "finished", "away"))


def test_a_wait_fails_and_names_the_holds_that_keep_an_old_codebook():
    with pytest.raises(TidemarkError, match="a-matter"):
        wait_through((2, "noon", "finished", "waiting", ["a-matter"]))


def test_a_wait_fails_and_names_the_filings_whose_vectors_were_spared():
    with pytest.raises(TidemarkError, match="a-motion"):
        wait_through((2, "noon", "finished", "erased", [], ["a-motion"]))
