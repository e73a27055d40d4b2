import numpy as np
import pytest
from conftest import MODEL, running_cluster

from tidemark import ApiError, Client, Put


def test_a_cluster_with_models_encodes_text_and_takes_only_their_vectors(tmp_path):
    with running_cluster(tmp_path, "--models", MODEL) as url:
        with Client(url) as unnamed, pytest.raises(ApiError, match="only from the model"):
            unnamed.write("dense", [Put("a", 1, vector=np.ones(36))])
        with Client(url, models={"dense": MODEL, "token": MODEL}) as client:
            client.write("keyword", [Put("a", 1, text="water rights")])
            client.write("dense", [Put("a", 1, vector=np.ones(36))])
            client.write("token", [Put("a", 1, tokens=np.ones((1, 36)))])
            assert [hit.id for hit in client.search("immunity", timeout_ms=30_000).hits] == ["a"]
            assert not client.search("immunity", keyword_only=True, timeout_ms=30_000).hits
