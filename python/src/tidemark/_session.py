"""Commit numbers, one for each index."""

from typing import Literal, NamedTuple

Index = Literal["keyword", "dense", "token"]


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

    def __str__(self) -> str:
        return ".".join(map(str, self))
