import json
from pathlib import Path

import pytest

from samebits import data
from samebits.data import table
from samebits.errors import Refused
from tests.data.text.test_turns import PLAIN, chat, save
from tests.data.tokenizers import byte_level
from tests.data.writers import everything, npy, some_tokens


def test_pydoc_is_the_documentation_as_bytes():
    train, held_out = data.from_table({"kind": "pydoc", "seq": 64, "held_out": 5}, Path(), 256)
    assert b'The "assert" statement' in bytes(everything(train)["inputs"].ravel().tolist())
    assert len(train) > 5000 and len(held_out) == 5


def test_paths_are_relative_to_the_config_even_in_a_folder_with_brackets(tmp_path):
    (base := tmp_path / "runs [old]").mkdir()
    for name, count in [("train-b", 20), ("train-a", 21), ("val", 11)]:
        npy(base, some_tokens(count), name)
    keys = {"files": "train-*.npy", "held_out": "val.npy", "seq": 10}
    resolved = data.resolve(keys, base)
    assert resolved["files"] == [str(base / "train-a.npy"), str(base / "train-b.npy")]
    for sets in data.from_table(keys, base, 1000), data.from_table(resolved, Path("/"), 1000):
        assert list(map(len, sets)) == [4, 1]


def test_text_for_a_pretrained_model_uses_its_tokenizer(tmp_path):
    tokenizer = byte_level(tmp_path / "model")
    (tmp_path / "a.txt").write_text(text := "the cat sat on the mat")
    keys = data.resolve({"kind": "text", "files": "a.txt", "seq": 1}, tmp_path, "model")
    train, _ = data.from_table(keys, tmp_path, 1000)
    assert everything(train)["inputs"].ravel().tolist() == tokenizer.encode(text).ids


def test_text_over_the_limit_is_sent_to_prepare(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "MAX_TEXT", 10)
    (tmp_path / "a.txt").write_text("x" * 11)
    with pytest.raises(Refused, match="samebits prepare"):
        data.from_table({"kind": "text", "files": "a.txt", "seq": 1}, tmp_path, 256)


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"seq": 8}, r"needs data\.kind"),
        ({"kind": "csv", "seq": 8}, "kinds are tokens, text, pydoc, zipf"),
        ({"kind": "zipf"}, r"needs data\.seq"),
        ({"kind": "zipf", "seq": 8, "sede": 1}, r"data\.sede\. Did you mean seed"),
        ({"kind": "pydoc", "seq": 8}, r"token \d+ at offset \d+, outside .* of 100"),
        ({"kind": "tokens", "seq": 8, "files": []}, "No files"),
    ],
)
def test_a_bad_table_is_refused(keys, cause):
    with pytest.raises(Refused, match=cause):
        data.from_table(keys, Path(), 100)


def test_chats_in_json_text_are_prose_only_for_a_run_that_began_so(tmp_path):
    save(tmp_path, PLAIN)
    text = json.dumps(chat("a", "1"))
    (tmp_path / "a.jsonl").write_text(json.dumps({"messages": text}))
    keys = {"kind": "text", "seq": 4, "files": str(tmp_path / "a.jsonl"), "field": "messages"}
    with pytest.raises(Refused, match=r"holds chats|no chat template"):
        data.from_table(keys, tmp_path, 512)
    with pytest.raises(Refused, match="holds chats"):
        data.from_table(keys | {"tokenizer": str(tmp_path)}, tmp_path, 512)
    recorded, _ = table.from_record(keys, 512)
    assert text.encode().startswith(bytes(everything(recorded)["inputs"].ravel().tolist()))
