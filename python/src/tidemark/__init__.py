"""Client for the Tidemark search cluster. `Client` blocks; `AsyncClient` is the same for asyncio."""

from ._async import AsyncClient, AsyncWriter
from ._errors import ApiError, NotSaved, TidemarkError, TooStale, Unreachable, Withheld
from ._findings import Citation, Quotation, QuotedSource, Unchecked
from ._requests import Delete, Op, Patch, Put, Query
from ._results import (
    Checked,
    Document,
    Held,
    Hit,
    Hold,
    OpenedReceipt,
    Page,
    Passage,
    Saved,
    SearchWarning,
    Snippet,
    Stage,
    WithheldPut,
)
from ._session import Commits, Index
from ._sync import Client, Writer

__all__ = [
    "ApiError",
    "AsyncClient",
    "AsyncWriter",
    "Checked",
    "Citation",
    "Client",
    "Commits",
    "Delete",
    "Document",
    "Held",
    "Hit",
    "Hold",
    "Index",
    "NotSaved",
    "Op",
    "OpenedReceipt",
    "Page",
    "Passage",
    "Patch",
    "Put",
    "Query",
    "Quotation",
    "QuotedSource",
    "Saved",
    "SearchWarning",
    "Snippet",
    "Stage",
    "TidemarkError",
    "TooStale",
    "Unchecked",
    "Unreachable",
    "Withheld",
    "WithheldPut",
    "Writer",
]
