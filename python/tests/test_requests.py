import base64
import json
from typing import Any

import numpy as np

from tidemark import Put
from tidemark._requests import encode_op


def sent(tokens: list[list[float]]) -> Any:
    return json.loads(encode_op(Put("a", 1, tokens=tokens)))["tokens"]


def test_a_put_sends_its_tokens_as_bytes_unless_that_is_too_coarse() -> None:
    rounded = sent([[127, -3.2], [10, -254]])
    assert np.frombuffer(base64.b64decode(rounded["int8"]), np.int8).tolist() == [127, -3, 5, -127]
    assert np.frombuffer(base64.b64decode(rounded["scales"]), "<f4").tolist() == [1, 2]
    for tokens in [[127] + [0.49] * 127], [[0.0, 0.0]], [[np.nan, 1.0]]:
        assert isinstance(sent(tokens), list)
