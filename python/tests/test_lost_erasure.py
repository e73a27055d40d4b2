import pytest

from tidemark import TidemarkError
from tidemark._calls import Calls


def erasure(number, began, phase, state="erased", doubted_holds=(), withheld=(), previous=None):
    nodes, holds = [{"state": state}], [{"id": id} for id in doubted_holds]
    return {
        "number": number,
        "began": began,
        "phase": phase,
        "nodes": nodes,
        "doubted_holds": holds,
        "withheld": None if withheld is None else len(withheld),
        "withheld_ids": withheld or [],
        "previous": previous,
    }


def wait_through(*answers, **options):
    """Waits for an erasure while the cluster gives the erasures with these arguments in turn."""
    remaining = [erasure(*answer) for answer in answers]

    class Scripted(Calls):
        def send(self, *_):
            yield 0
            return remaining.pop(0)

        _change = send

    list(Scripted(None, None).erase(wait=True, **options))
    assert not remaining


def test_a_wait_ends_with_its_own_erasure_or_a_later_one():
    wait_through((2, "noon", "deleting"), (2, "noon", "cleaning"), (2, "noon", "finished"))
    wait_through((2, "noon", "deleting"), (3, "evening", "finished"))


def test_a_wait_ends_with_its_own_erasure_although_later_ones_keep_coming():
    after = lambda number: ("deleting", "erased", [], None, erasure(number, "noon", "finished"))  # noqa: E731
    wait_through((2, "noon", *after(1)), (3, "evening", *after(1)), (4, "night", *after(2)))


@pytest.mark.parametrize("other", [(1, "morning", "finished"), (2, "evening", "finished")])
def test_a_wait_fails_if_a_forced_recovery_has_lost_its_erasure(other):
    with pytest.raises(TidemarkError, match="lost erasure 2"):
        wait_through((2, "noon", "deleting"), other)


def test_a_wait_goes_on_until_each_node_is_clean_or_away():
    wait_through((2, "noon", "finished", "rewriting"), (2, "noon", "finished", "away"))


def test_a_wait_fails_and_names_the_holds_that_keep_an_old_codebook():
    with pytest.raises(TidemarkError, match="a-matter"):
        wait_through((2, "noon", "finished", "waiting", ["a-matter"]))


@pytest.mark.parametrize(
    ("while_cleaning", "at_the_end", "message"),
    [(None, ["a-motion"], "a-motion"), (["a-motion"], [], "a-motion"), ([], None, "without a ready replica")],
)
def test_a_wait_fails_if_withheld_filings_may_be_stored_unless_they_are_to_be_kept(
    while_cleaning, at_the_end, message
):
    answers = [
        (2, "noon", "deleting", "erased", [], None),
        (2, "noon", "cleaning", "erased", [], while_cleaning),
        (2, "noon", "finished", "erased", [], at_the_end),
    ]
    with pytest.raises(TidemarkError, match=message):
        wait_through(*answers)
    wait_through(*answers, keep_withheld=True)
