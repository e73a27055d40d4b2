"""What callers send, and its JSON form."""

import base64
import json
from collections.abc import Iterable, Mapping
from copy import deepcopy
from dataclasses import KW_ONLY, dataclass, replace
from datetime import date, datetime
from typing import Any, Literal, TypedDict

import numpy as np
from numpy.typing import ArrayLike

from ._session import Commits


@dataclass(frozen=True, slots=True)
class Put:
    """One revision of a document, with the content that its index takes."""

    id: str
    revision: int
    _: KW_ONLY
    text: str | None = None
    fields: Mapping[str, Any] | None = None
    vector: ArrayLike | None = None
    tokens: ArrayLike | None = None
    text_sha256: str | None = None
    """With vectors: `hashlib.sha256(text.encode()).hexdigest()` of the text that they were made of."""


@dataclass(frozen=True, slots=True)
class Delete:
    """Seals a document's revisions up to and including this one, in all three indexes and for good."""

    id: str
    revision: int


Op = Put | Delete


@dataclass(frozen=True, slots=True)
class Patch:
    """Changes some fields of a revision that the keyword index shows. `Client.patch` sends it."""

    id: str
    revision: int
    _: KW_ONLY
    set: Mapping[str, Any] | None = None
    unset: Iterable[str] = ()


class Query(TypedDict, total=False):
    """The options of a search."""

    vector: ArrayLike
    tokens: ArrayLike
    cites: str
    like: str
    filter: Mapping[str, Any]
    limit: int
    candidates: int
    max_staleness_ms: int
    tolerate_missing: int
    timeout_ms: int
    at: Commits
    cursor: str
    syntax: Literal["legal", "plain"]
    ranking: Literal["legal", "stages"]
    plurals: bool
    collapse: str | list[str]
    folded: bool
    passages: int
    keyword_only: bool
    same_revision: bool
    exact: bool
    snippets: bool
    elsewhere: bool
    receipt: bool
    total: bool
    facets: list[str]
    sort: Mapping[str, Literal["asc", "desc"]]
    since: Commits | str


def copied(op: Op) -> Op:
    """The op as it is now, whatever the caller does next with its arrays and fields."""
    if not isinstance(op, Put):
        return op
    return replace(op, fields=_copy(op.fields), vector=_copy(op.vector), tokens=_copy(op.tokens))


def _copy(value: Any) -> Any:
    if isinstance(value, np.ndarray):
        return value.copy()
    if isinstance(value, Mapping):
        return {key: _copy(inner) for key, inner in value.items()}
    if isinstance(value, list):
        is_flat = not value or isinstance(value[0], float | int | str)
        return value.copy() if is_flat else [_copy(inner) for inner in value]
    # What can't be copied is kept as it is, so that it fails when it is sent and loses no other op.
    try:
        return deepcopy(value)
    except Exception:
        return value


def several(name: str, texts: Iterable[str]) -> list[str]:
    """Refuses a lone string, which would otherwise be read letter by letter."""
    if isinstance(texts, str | bytes):
        raise TypeError(f"{name} must be a list, as in [{texts!r}]")
    return list(texts)


def encode(body: Mapping[str, Any]) -> bytes:
    """JSON, less the keys that are `None`, with vectors as base64."""
    present = {key: value for key, value in body.items() if value is not None}
    if "vector" in present:
        present["vector"] = _base64(_floats("vector", present["vector"], dimensions=1))
    if "tokens" in present and not isinstance(present["tokens"], dict):
        rows = _floats("tokens", present["tokens"], dimensions=2)
        # Row by row, so that the gateway can refuse rows of the wrong length.
        present["tokens"] = [_base64(row) for row in rows]
    if isinstance(present.get("at"), Commits):
        present["at"] = present["at"]._asdict()
    if isinstance(present.get("since"), Commits):
        present["since"] = str(present["since"])
    return _ENCODER.encode(present).encode()


def encode_patch(patch: Patch) -> bytes:
    change = {"set": patch.set, "unset": several("unset", patch.unset) or None}
    return encode({"op": "patch", "id": patch.id, "revision": patch.revision, **change})


def encode_op(op: Op) -> bytes:
    if isinstance(op, Patch):
        raise TypeError(f"the Patch of {op.id!r} needs its own stamp, so send it with Client.patch")
    if isinstance(op, Delete):
        return encode({"op": "delete", "id": op.id, "revision": op.revision})
    content = {"text": op.text, "fields": op.fields, "vector": op.vector, "tokens": op.tokens}
    try:
        if op.tokens is not None:
            content["tokens"] = _rounded(_floats("tokens", op.tokens, dimensions=2))
        return encode(
            {"op": "put", "id": op.id, "revision": op.revision, **content} | {"text_sha256": op.text_sha256}
        )
    except (TypeError, ValueError) as error:
        error.add_note(f"in the put of {op.id!r}")
        raise


def encode_write(ops: list[bytes], options: Mapping[str, Any]) -> bytes:
    """A batch of ops that are already encoded."""
    return encode({**options, "ops": []}).removesuffix(b"]}") + b",".join(ops) + b"]}"


def _floats(name: str, values: ArrayLike, dimensions: int) -> np.ndarray[Any, Any]:
    try:
        array = np.asarray(values)
        # A data frame holds a Parquet cell of token vectors as an array of arrays.
        array = np.asarray(array.tolist() if array.dtype == object else array, dtype="<f4")
    except ValueError as error:
        raise ValueError(f"{name} must be numbers, in rows of one length") from error
    if array.ndim != dimensions:
        raise ValueError(f"{name} must be a {dimensions}-dimensional array, not one of shape {array.shape}")
    return array


def _rounded(rows: np.ndarray[Any, Any]) -> Any:
    """A put's tokens as the index stores them, a byte a dimension, unless that is too coarse for them."""
    scales = np.abs(rows).max(axis=1, keepdims=True, initial=0) / np.float32(127)
    if rows.size == 0 or not (np.isfinite(scales) & (scales >= np.finfo(np.float32).tiny)).all():
        return rows
    exact = rows / scales
    rounded = np.rint(exact)
    if (np.square(rounded - exact).sum(axis=1) > _MOST_ERROR**2 * np.square(exact).sum(axis=1)).any():
        return rows
    return {"int8": _base64(rounded.astype(np.int8)), "scales": _base64(scales.astype("<f4"))}


def _base64(array: np.ndarray[Any, Any]) -> str:
    return base64.b64encode(array.tobytes()).decode()


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray):
        return list(value) if value.ndim else value[()]
    if isinstance(value, np.datetime64):
        return _moment(value)
    if isinstance(value, np.floating):
        # As it prints: a float32 of 0.1 is otherwise 0.10000000149.
        return float(str(value))
    if isinstance(value, np.generic) and not isinstance(value, np.timedelta64):
        return value.item()
    if isinstance(value, date | datetime):
        # Pandas' NaT is a datetime, and the only one that differs from itself.
        if value != value:
            raise ValueError("a date is missing (NaT); leave out the field or the bound")
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"a {type(value).__name__} cannot be sent")


def _moment(value: np.datetime64) -> object:
    """NumPy gives a bare count for a time that Python's types can't hold, as for any in nanoseconds."""
    if np.datetime_data(value.dtype)[0] in ("Y", "M") and not np.isnat(value):
        # Python's types would make it its first day.
        return str(value)
    for candidate in value, value.astype("datetime64[us]"):
        if (candidate == value or np.isnat(value)) and not isinstance(candidate.item(), int):
            return candidate.item()
    return str(value)


# How far the index lets rounding move a token vector, relative to its length.
_MOST_ERROR = 0.018
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, default=_plain)


def is_in_memory(ops: Iterable[Op]) -> bool:
    """Any other may be slow to read, or readable only once."""
    return isinstance(ops, list | tuple)


def may_have_puts(ops: Iterable[Op]) -> bool:
    return not is_in_memory(ops) or any(isinstance(op, Put) for op in ops)
