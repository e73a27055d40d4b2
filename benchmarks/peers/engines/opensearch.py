"""OpenSearch, for the keyword stage alone: conda-forge's build has no vector plugin."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psutil

from dataset import CANDIDATES, HITS, Item
from engines.base import Setup, free_port, pinned
from engines.peer import Peer, Search, Write
from engines.server import Connections, start_server

LOAD_BATCH = 5000
INDEX = {
    "settings": {
        "number_of_shards": 1,
        "number_of_replicas": 0,
        "refresh_interval": "-1",
        "translog.flush_threshold_size": "2gb",
        # It spends more CPU to cut the latency of one search.
        "search.concurrent_segment_search.mode": "none",
    },
    "mappings": {
        "_source": {"enabled": False},
        "properties": {
            "number": {"type": "integer", "index": False},
            "text": {"type": "text", "analyzer": "whitespace", "index_options": "freqs"},
            "court": {"type": "keyword"},
            "filed": {"type": "integer"},
        },
    },
}


def start(folder: Path, cores: list[int]) -> tuple[psutil.Popen, Connections]:
    installed, home, port = Path(os.environ["OPENSEARCH_PREFIX"]), folder / "home", free_port()
    shutil.copytree(installed / "libexec/opensearch", home)
    for part in (home / "logs", home / "plugins", folder / "data"):
        part.mkdir(exist_ok=True)
    settings = {
        "network.host": "127.0.0.1",
        "http.port": port,
        "transport.port": free_port(),
        "discovery.type": "single-node",
        # It would refuse writes on a disk that is 95% full, however much room that leaves.
        "cluster.routing.allocation.disk.threshold_enabled": False,
        "path.data": str(folder / "data"),
    }
    (home / "config/opensearch.yml").write_text(json.dumps(settings))
    # OpenSearch must run as an ordinary user.
    user = "nobody" if os.geteuid() == 0 else None
    if user:
        for path in folder.rglob("*"):
            shutil.chown(path, user)
    java = {"OPENSEARCH_JAVA_HOME": str(installed / "lib/jvm"), "OPENSEARCH_JAVA_OPTS": "-Xms8g -Xmx8g"}
    command = pinned(cores, home / "bin/opensearch")
    launch = partial(psutil.Popen, command, env=os.environ | java, user=user, cwd=home)
    return start_server(launch, folder / "server.log", "] started"), Connections(port)


class OpenSearch(Peer):
    whole_job = False
    search_threads = 24
    batch_seconds = 0.2

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        self.process, self.http = start(setup.folder, setup.cores)
        self.version = self.http.call("GET", "/")["version"]["number"]

    def load(self) -> float:
        self.http.call("PUT", "/documents", INDEX)
        data = self.setup.data

        def send(first: int) -> None:
            self.prepare_write(data.documents.items(first, min(first + LOAD_BATCH, data.size)), [])()

        with ThreadPoolExecutor(len(self.setup.cores) + 1) as pool:
            list(pool.map(send, range(0, data.size, LOAD_BATCH)))
        self.http.call("PUT", "/documents/_settings", {"refresh_interval": "1s"})
        self.http.call("POST", "/documents/_refresh")
        self.http.call("POST", "/documents/_flush")
        return self.settle()

    def keyword(self, search: Item) -> list[int]:
        return self.prepare_search(search, CANDIDATES)()

    def prepare_search(self, search: Item, returned: int = HITS) -> Search:
        """Collects all the candidates but, like the whole job, fetches only ten."""
        filters: list[object] = []
        if search.court is not None:
            filters.append({"term": {"court": search.court}})
        if search.days is not None:
            filters.append({"range": {"filed": {"gte": search.days[0], "lte": search.days[1]}}})
        request = {
            "query": {"bool": {"must": {"match": {"text": search.text}}, "filter": filters}},
            "from": CANDIDATES - returned,
            "size": returned,
            "track_total_hits": False,
            "stored_fields": "_none_",
            "docvalue_fields": ["number"],
        }
        send = partial(self.http.call, "POST", "/documents/_search", json.dumps(request).encode())
        return lambda: [hit["fields"]["number"][0] for hit in send()["hits"]["hits"]]

    def prepare_write(self, puts: list[Item], deletes: list[int]) -> Write:
        lines: list[object] = [{"delete": {"_id": number}} for number in deletes]
        for item in puts:
            lines += [{"index": {"_id": item.id}}, {"number": item.id, "text": item.text, **item.fields}]
        body = "".join(json.dumps(line) + "\n" for line in lines).encode()

        def write() -> None:
            if self.http.call("POST", "/documents/_bulk?filter_path=errors", body)["errors"]:
                raise RuntimeError("OpenSearch refused part of a batch")

        return write

    def count(self) -> int:
        self.http.call("POST", "/documents/_refresh")
        return int(self.http.call("GET", "/documents/_count")["count"])
