"""Qdrant Edge, which is Qdrant's shard as a library, doing the whole job in one query.

Its calls hold Python's interpreter lock and one process owns the shard, so it serves one call at a time. It
is loaded on all its cores, and then searched and written on one.
"""

import os
from collections import Counter
from functools import partial
from importlib.metadata import version

import qdrant_edge as edge

from dataset import CANDIDATES, DENSE_DIMS, HITS, TOKEN_DIMS, Item
from engines.base import Setup, allocated_bytes
from engines.peer import Peer, Search, Write

LOAD_BATCH = 2000
# The default, in kB of vectors.
FULL_SCAN_THRESHOLD = 10_000
# More than any load, in kB, so that the load ends as one segment: the fewer, the cheaper a search.
LARGEST_SEGMENT = 100_000_000
# Room for new segments to merge with each other, and leave the loaded one alone.
SEGMENTS_UNDER_WRITES = 4


class Qdrant(Peer):
    efforts = (100, 125, 150, 175, 200, 240, 280, 330, 390, 460, 540, 640, 750, 900, 1100, 1400, 2000, 3000)
    search_threads = 1
    batch_seconds = 0.1

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.version = version("qdrant-edge-py")
        self.bm25 = edge.Bm25(
            edge.Bm25Config(
                avg_len=setup.data.mean_words,
                tokenizer=edge.TokenizerType.Whitespace,
                stopwords=edge.StopwordsSet(),
                stemmer=edge.DisabledStemmer(),
            )
        )
        graph = partial(edge.HnswIndexConfig, ef_construct=128, full_scan_threshold=FULL_SCAN_THRESHOLD)
        dense = edge.EdgeVectorParams(
            DENSE_DIMS, edge.Distance.Dot, hnsw_config=graph(m=32, max_indexing_threads=len(setup.cores))
        )
        # Vectors that only rerank need no graph.
        tokens = edge.EdgeVectorParams(
            TOKEN_DIMS,
            edge.Distance.Dot,
            multivector_config=edge.MultiVectorConfig(edge.MultiVectorComparator.MaxSim),
            hnsw_config=graph(m=0, payload_m=0),
        )
        self.config = partial(
            edge.EdgeConfig,
            vectors={"dense": dense, "tokens": tokens},
            sparse_vectors={"text": edge.EdgeSparseVectorParams(modifier=edge.Modifier.Idf)},
        )
        optimizers = edge.EdgeOptimizersConfig(default_segment_number=1, max_segment_size=LARGEST_SEGMENT)
        self.path = str(setup.folder / "data")
        os.mkdir(self.path)
        self.shard = edge.EdgeShard.create(self.path, self.config(optimizers=optimizers))
        # Before the load, so that the graph gets links for the filters.
        for field, index in [
            ("court", edge.IntegerIndexParams(lookup=True, range=False)),
            ("filed", edge.IntegerIndexParams(lookup=False, range=True)),
        ]:
            self.shard.update(edge.UpdateOperation.create_field_index(field, index))

    def load(self) -> float:
        for batch in self.setup.data.load_batches(LOAD_BATCH):
            self.prepare_write(batch, [])()
        self.upkeep()
        self.shard.close()
        self.use_cores(1)
        optimizers = edge.EdgeOptimizersConfig(default_segment_number=SEGMENTS_UNDER_WRITES)
        self.shard = edge.EdgeShard.load(self.path, self.config(optimizers=optimizers, max_search_threads=1))
        return 0

    def upkeep(self) -> None:
        self.shard.optimize()
        self.shard.flush()

    def keyword(self, search: Item) -> list[int]:
        return self.run(edge.QueryRequest(**self.keyword_stage(search)))

    def dense(self, search: Item) -> list[int]:
        return self.run(edge.QueryRequest(**self.dense_stage(search)))

    def prepare_search(self, search: Item) -> Search:
        stages = [edge.Prefetch(**self.keyword_stage(search)), edge.Prefetch(**self.dense_stage(search))]
        rerank = edge.Query.Nearest(search.tokens.tolist(), "tokens")
        return partial(self.run, edge.QueryRequest(HITS, query=rerank, prefetches=stages))

    def keyword_stage(self, search: Item) -> dict[str, object]:
        # Word by word, so that a repeated word counts each time, as it does in the other engines.
        counts = Counter(self.bm25.embed_query(word).indices[0] for word in search.text.split())
        query = edge.Query.Nearest(edge.SparseVector(list(counts), list(counts.values())), "text")
        return {"limit": CANDIDATES, "query": query, "filter": restriction(search)}

    def dense_stage(self, search: Item) -> dict[str, object]:
        query = edge.Query.Nearest(search.vector.tolist(), "dense")
        params = edge.SearchParams(hnsw_ef=self.effort[search.filtered])
        return {"limit": CANDIDATES, "query": query, "filter": restriction(search), "params": params}

    def run(self, request: edge.QueryRequest) -> list[int]:
        return [point.id for point in self.shard.query(request)]

    def prepare_write(self, puts: list[Item], deletes: list[int]) -> Write:
        operations = [edge.UpdateOperation.upsert_points([self.point(item) for item in puts])]
        if deletes:
            operations.append(edge.UpdateOperation.delete_points(deletes))
        return lambda: [self.shard.update(operation) for operation in operations]

    def point(self, item: Item) -> edge.Point:
        text = self.bm25.embed_document(item.text)
        vectors = {"text": text, "dense": item.vector.tolist(), "tokens": item.tokens.tolist()}
        return edge.Point(item.id, vectors, item.fields)

    def disk_bytes(self) -> dict[str, int]:
        data = self.setup.folder / "data"
        return {"index": allocated_bytes(data / "segments"), "logs": allocated_bytes(data / "wal")}

    def count(self) -> int:
        return int(self.shard.count(edge.CountRequest()))


def restriction(search: Item) -> edge.Filter | None:
    if search.court is not None:
        return edge.Filter([edge.FieldCondition("court", match=edge.MatchValue(search.court))])
    if search.days is not None:
        days = edge.RangeFloat(gte=search.days[0], lte=search.days[1])
        return edge.Filter([edge.FieldCondition("filed", range=days)])
    return None
