"""LanceDB, which is embedded. It gathers and fetches; the rerank is MaxSim in NumPy.

Fetching rows costs twice as much when its threads wake each other across cores, so at rest it is searched on
one core, as if there were a process for each. Under writes it gets all its cores.
"""

import asyncio
import math
import threading
from abc import abstractmethod
from collections.abc import Coroutine
from datetime import timedelta
from importlib.metadata import version
from typing import Any, TypeVar

import lancedb
import numpy as np
import pyarrow as pa
from lancedb.index import FTS, Bitmap, BTree, HnswSq, IvfSq

from dataset import CANDIDATES, DENSE_DIMS, TOKEN_DIMS, Item, best_by_tokens
from engines.base import Setup, Trial
from engines.peer import Peer, Search, Write

LOAD_BATCH = 20_000
CACHE_BYTES = 16 << 30
SCHEMA = pa.schema(
    {
        "id": pa.int64(),
        "court": pa.int32(),
        "filed": pa.int32(),
        "text": pa.string(),
        "dense": pa.list_(pa.float32(), DENSE_DIMS),
        "tokens": pa.large_binary(),
    }
)

T = TypeVar("T")


class Lance(Peer):
    search_threads = 4
    # Each write makes a version and a fragment, so batches are as large as a second's freshness allows.
    batch_seconds = 1.0

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.version = version("lancedb")
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        session = lancedb.Session(index_cache_size_bytes=CACHE_BYTES, metadata_cache_size_bytes=CACHE_BYTES)
        database = self.wait(lancedb.connect_async(setup.folder / "data", session=session))
        self.table = self.wait(database.create_table("documents", schema=SCHEMA))

    @abstractmethod
    def dense_index(self) -> object: ...

    @abstractmethod
    def with_effort(self, query: Any, effort: int) -> Any: ...

    def wait(self, work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def load(self) -> float:
        batches = map(record_batch, self.setup.data.load_batches(LOAD_BATCH))
        self.wait(self.table.add(pa.Table.from_batches(batches)))
        text = FTS(base_tokenizer="whitespace", stem=False, remove_stop_words=False, ascii_folding=False)
        indexes = {
            "id": BTree(),
            "court": Bitmap(),
            "filed": BTree(),
            "text": text,
            "dense": self.dense_index(),
        }
        for column, index in indexes.items():
            self.wait(self.table.create_index(column, config=index))
        self.upkeep()
        self.use_cores(1)
        return 0

    def trial(self, searches: float, writes: int, seconds: int) -> Trial:
        if writes:
            self.use_cores(len(self.setup.cores))
        return super().trial(searches, writes, seconds)

    def upkeep(self) -> None:
        self.wait(self.table.optimize(cleanup_older_than=timedelta(0)))
        for index in self.wait(self.table.list_indices()):
            self.wait(self.table.prewarm_index(index.name))

    def keyword(self, search: Item) -> list[int]:
        return self.ids(self.keyword_query(search).select(["id", "_score"]))

    def dense(self, search: Item) -> list[int]:
        return self.ids(self.dense_query(search).select(["id", "_distance"]))

    def ids(self, query: Any) -> list[int]:
        return list(self.wait(query.to_arrow())["id"].to_pylist())

    def keyword_query(self, search: Item) -> Any:
        return restricted(self.table.query().nearest_to_text(search.text, "text"), search)

    def dense_query(self, search: Item) -> Any:
        query = self.table.query().nearest_to(search.vector).column("dense").distance_type("dot")
        return restricted(self.with_effort(query, self.effort[search.filtered]), search)

    def prepare_search(self, search: Item) -> Search:
        keyword = self.keyword_query(search).select(["id", "tokens", "_score"])
        dense = self.dense_query(search).select(["id", "tokens", "_distance"])

        async def run() -> list[int]:
            found: dict[int, bytes] = {}
            for rows in await asyncio.gather(keyword.to_arrow(), dense.to_arrow()):
                found.update(zip(rows["id"].to_pylist(), rows["tokens"].to_pylist(), strict=True))
            tokens = np.frombuffer(b"".join(found.values()), np.float32).reshape(-1, TOKEN_DIMS)
            counts = [len(rows) // tokens[0].nbytes for rows in found.values()]
            return best_by_tokens(search, list(found), tokens, counts)

        return lambda: self.wait(run())

    def prepare_write(self, puts: list[Item], deletes: list[int]) -> Write:
        rows, deleted = record_batch(puts), f"id IN ({', '.join(map(str, deletes))})"

        async def write() -> None:
            upsert = self.table.merge_insert("id").when_matched_update_all().when_not_matched_insert_all()
            await upsert.execute(rows)
            await self.table.delete(deleted)

        return lambda: self.wait(write())

    def count(self) -> int:
        return int(self.wait(self.table.count_rows()))


class LanceGraph(Lance):
    """The index that LanceDB's guide gives the best trade of recall and latency."""

    efforts = (100, 150, 200, 250, 320, 400, 500, 620, 760, 920, 1100, 1400, 1800, 2400, 3200, 5000, 10_000)

    def dense_index(self) -> object:
        return HnswSq(distance_type="dot", num_partitions=1, m=20, ef_construction=150)

    def with_effort(self, query: Any, effort: int) -> Any:
        return query.nprobes(1).ef(effort)


class LanceCells(Lance):
    """The kind of index that Tidemark uses, which may suit this corpus better."""

    efforts = (4, 6, 8, 12, 16, 20, 25, 32, 40, 50, 64, 80, 100, 128, 160, 200, 256, 320, 400, 512, 1024)

    def dense_index(self) -> object:
        return IvfSq(distance_type="dot", num_partitions=math.isqrt(self.setup.data.size))

    def with_effort(self, query: Any, effort: int) -> Any:
        return query.nprobes(effort)


def restricted(query: Any, search: Item) -> Any:
    if search.court is not None:
        query = query.where(f"court = {search.court}")
    if search.days is not None:
        query = query.where(f"filed BETWEEN {search.days[0]} AND {search.days[1]}")
    return query.limit(CANDIDATES)


def record_batch(items: list[Item]) -> pa.RecordBatch:
    vectors = np.concatenate([item.vector for item in items])
    columns = {
        "id": [item.id for item in items],
        "court": [item.fields["court"] for item in items],
        "filed": [item.fields["filed"] for item in items],
        "text": [item.text for item in items],
        "dense": pa.FixedSizeListArray.from_arrays(vectors, DENSE_DIMS),
        "tokens": [item.tokens.tobytes() for item in items],
    }
    return pa.record_batch(columns, schema=SCHEMA)
