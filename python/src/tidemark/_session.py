"""Commit numbers, one for each index."""

from typing import Literal, NamedTuple, get_args

Index = Literal["keyword", "dense", "token"]

LEAST_JUMP = 2**16
"""Commit numbers take a random step of up to 2**36, or a larger one, wherever commits may have been lost."""


class Commits(NamedTuple):
    """One commit of each index: a pinned view, or a session. `str()` gives the form `K.D.T`."""

    keyword: int = 0
    dense: int = 0
    token: int = 0

    @classmethod
    def parse(cls, text: str) -> "Commits":
        keyword, dense, token = map(int, text.split("."))
        return cls(keyword, dense, token)

    def merge(self, other: "Commits") -> "Commits":
        return Commits(*map(max, self, other))

    def before_a_jump(self, other: "Commits") -> list[tuple[Index, int]]:
        """The commits that a merge would drop, and for which the later ones cannot stand."""
        pairs = zip(get_args(Index), map(min, self, other), map(max, self, other), strict=True)
        return [(index, low) for index, low, high in pairs if low and high - low >= LEAST_JUMP]

    def __str__(self) -> str:
        return ".".join(map(str, self))
