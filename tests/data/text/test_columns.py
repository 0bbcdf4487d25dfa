import json

import numpy as np
import pytest

from samebits import Refused, prepare
from samebits.data.text.encoding import pieces
from samebits.data.text.tokenizer import Bytes
from tests import needs


def saved(folder, values, **keys):
    table = needs.module("pyarrow").table({"text": values})
    needs.module("pyarrow.parquet").write_table(table, folder / "a.parquet", **keys)
    return folder / "a.parquet"


def test_a_binary_column_is_text_if_it_is_utf8(tmp_path):
    path = saved(tmp_path, ["caf\u00e9".encode(), b"\xff"])
    done = prepare(path, tmp_path / "t.npy", skip_bad=True)
    assert np.load(done.path).tobytes().decode() == "caf\u00e9\n"
    assert "row 2, is not UTF-8" in done.problems[0]


def test_a_page_that_fails_its_checksum_is_refused(tmp_path):
    keys = {"compression": "none", "write_statistics": False, "write_page_checksum": True}
    path = saved(tmp_path, ["ten grams"], **keys)
    path.write_bytes(path.read_bytes().replace(b"ten", b"two"))
    with pytest.raises(Refused, match="damaged"):
        prepare(path, tmp_path / "t.npy")


def test_a_run_on_text_keeps_its_tokens_if_the_text_spells_messages(tmp_path):
    text = json.dumps([{"role": "user", "content": "a"}])
    (tmp_path / "a.jsonl").write_text(json.dumps({"log": text}))
    (piece,) = pieces([tmp_path / "a.jsonl"], Bytes(), "log")
    assert bytes(piece.tokens).decode() == text + "\n"
