import base64
import json
from datetime import datetime
from typing import Any

import numpy as np
import pytest

from tidemark import Put
from tidemark._calls import Calls
from tidemark._requests import encode, encode_op


def sent(tokens: list[list[float]]) -> Any:
    return json.loads(encode_op(Put("a", 1, tokens=tokens)))["tokens"]


def test_a_put_sends_a_texts_hash_only_if_it_has_one() -> None:
    assert json.loads(encode_op(Put("a", 1, vector=[1.0], text_sha256="ab")))["text_sha256"] == "ab"
    assert b"text_sha256" not in encode_op(Put("a", 1, vector=[1.0]))


def test_a_put_sends_its_tokens_as_bytes_unless_that_is_too_coarse() -> None:
    rounded = sent([[127, -3.2], [10, -254]])
    assert np.frombuffer(base64.b64decode(rounded["int8"]), np.int8).tolist() == [127, -3, 5, -127]
    assert np.frombuffer(base64.b64decode(rounded["scales"]), "<f4").tolist() == [1, 2]
    for tokens in [[127] + [0.49] * 127], [[0.0, 0.0]], [[np.nan, 1.0]]:
        assert isinstance(sent(tokens), list)


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (np.datetime64("2019-04-02", "ns"), "2019-04-02T00:00:00"),
        (np.datetime64("2019-04-02T10:11:12.000000005"), "2019-04-02T10:11:12.000000005"),
        (np.datetime64("2019-04-02"), "2019-04-02"),
        (np.datetime64("2019-04"), "2019-04"),
        (np.array(["1850", "NaT"], "datetime64[Y]"), ["1850", None]),
        (np.array(["2019-04-02", "NaT"], "datetime64[ns]"), ["2019-04-02T00:00:00", None]),
        (np.array(np.datetime64("2019-04-02", "ns")), "2019-04-02T00:00:00"),
        (np.array([0.1, 12.5], np.float32), [0.1, 12.5]),
        (np.int64(7), 7),
    ],
)
def test_a_numpy_value_is_sent_as_it_prints(value, expected):
    assert json.loads(encode_op(Put("a", 1, fields={"filed": value})))["fields"]["filed"] == expected


def test_a_numpy_duration_is_refused():
    with pytest.raises(TypeError, match="timedelta64"):
        encode_op(Put("a", 1, fields={"term": np.timedelta64(5, "ns")}))


class NaT(datetime):
    """Behaves as the missing date of pandas does."""

    def __ne__(self, other):
        return True

    def isoformat(self):
        return "NaT"


def test_a_data_frames_missing_date_is_refused():
    with pytest.raises(ValueError, match="a date is missing"):
        encode_op(Put("a", 1, fields={"heard": [NaT(1, 1, 1)]}))
    with pytest.raises(ValueError, match="a date is missing"):
        encode({"filter": {"filed": {"lte": NaT(1, 1, 1)}}})


def test_a_lone_id_is_not_read_letter_by_letter():
    with pytest.raises(TypeError, match=r"as in \['ca1-7'\]"):
        next(Calls(None, None).read("keyword", "ca1-7"))


def test_tokens_may_be_an_array_of_arrays_as_a_data_frame_holds_them() -> None:
    cell = np.empty(2, dtype=object)
    cell[:] = [np.array([127.0, -3.0]), np.array([10.0, -254.0])]
    assert encode_op(Put("a", 1, tokens=cell)) == encode_op(Put("a", 1, tokens=np.stack(list(cell))))
    cell[1] = np.array([1.0])
    with pytest.raises(ValueError, match="tokens must be numbers, in rows of one length"):
        encode_op(Put("a", 1, tokens=cell))
