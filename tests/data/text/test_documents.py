import json
from pathlib import Path

import pytest

from samebits import data
from samebits.data.text import json_records
from samebits.data.text.encoding import pieces
from samebits.data.text.tokenizer import Bytes
from samebits.errors import Refused
from tests.data.writers import npy, some_tokens

TEXTS = ["one", 'two ], {"text": "x"}', "caf\u00e9 " * 30]
RECORDS = [{"id": [n, {}], "text": text} for n, text in enumerate(TEXTS)]
LINES = "".join(json.dumps(record) + "\n" for record in RECORDS)


def read(folder, name, content, field=None):
    (path := folder / name).write_text(content)
    return b"".join(bytes(piece.tokens) for piece in pieces([path], Bytes(), field)).decode()


@pytest.mark.parametrize(
    "content",
    [
        LINES.replace("{}", "NaN"),
        LINES.replace("{}", '"\\ud83d"'),
        LINES.replace("{}", "9" * 5000),
        '{"text": null}\n' + LINES,
        json.dumps(RECORDS),
        "\n " + json.dumps(RECORDS, indent=2) + "\n\n",
    ],
    ids=["NaN", "surrogate", "long number", "null", "array", "indented array"],
)
def test_ordinary_json_gives_its_texts(tmp_path, monkeypatch, content):
    monkeypatch.setattr(json_records, "_READ", 3)
    assert read(tmp_path, "a.json", content) == "".join(text + "\n" for text in TEXTS)


def test_an_array_may_be_larger_than_the_limit_on_one_record(tmp_path, monkeypatch):
    monkeypatch.setattr(json_records, "MAX_RECORD", 50)
    monkeypatch.setattr(json_records, "_READ", 7)
    assert read(tmp_path, "a.json", json.dumps([{"text": "a b"}] * 99)) == "a b\n" * 99
    with pytest.raises(Refused, match=r"item 2, .* over the limit"):
        read(tmp_path, "a.json", json.dumps([{"text": "a"}, {"text": "b" * 999}]))


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.jsonl", '{"text": "a\\ud83d"}', "line 1, has the lone surrogate"),
        ("a.json", json.dumps(RECORDS)[:-1], "item 4, is not valid JSON"),
        ("a.json", json.dumps(RECORDS)[:-9], "item 3, is not valid JSON"),
        ("a.json", json.dumps(RECORDS) * 2, "after its array"),
        ("a.json", "[" * 100_000, "item 1, is not valid JSON"),
        ("a.csv", "id,text\n1,one\n", "is a table"),
        ("a.TSV", "id\ttext\n1\tone\n", "is a table"),
        ("a.txt", LINES, "holds JSON"),
        ("part-0", json.dumps(RECORDS, indent=1), "holds JSON"),
    ],
    ids=range(9),
)
def test_what_would_be_misread_is_refused(tmp_path, name, content, cause):
    with pytest.raises(Refused, match=cause):
        read(tmp_path, name, content)


def test_a_field_or_an_empty_one_says_how_to_read_such_a_file(tmp_path):
    assert read(tmp_path, "a.txt", LINES, "text").startswith("one\n")
    assert read(tmp_path, "a.txt", LINES, "") == read(tmp_path, "a.csv", LINES, "") == LINES


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.bin", b"PAR1" + bytes(96), "Parquet"),
        ("a.bin", b"ARROW1" + bytes(94), "Arrow"),
        ("a.arrow", bytes(100), "run samebits prepare"),
        ("a.pkl", bytes(100), "more than tokens"),
        ("a.csv", b"1,2\n" * 25, "is a table"),
        ("a.bin", LINES.encode() * 2, "is text"),
    ],
    ids=range(6),
)
def test_other_formats_are_not_taken_for_bare_tokens(tmp_path, name, content, cause):
    (tmp_path / name).write_bytes(content)
    with pytest.raises(Refused, match=cause):
        data.Tokens(tmp_path / name, seq=4, vocab=1 << 16, dtype="uint16")


@pytest.mark.parametrize("kind", ["tokens", "text"])
@pytest.mark.parametrize("files", ["*.{}", ["train.{}", "link"]])
def test_a_held_out_file_among_the_training_files_is_refused(tmp_path, kind, files):
    suffix = "npy" if kind == "tokens" else "txt"
    for name in "train", "val":
        npy(tmp_path, some_tokens(30), name)
        (tmp_path / f"{name}.txt").write_text(name * 10)
    (tmp_path / "link").symlink_to(f"val.{suffix}")
    files = [each.format(suffix) for each in ([files] if isinstance(files, str) else files)]
    table = {"kind": kind, "files": files, "held_out": f"val.{suffix}", "seq": 4}
    with pytest.raises(Refused, match=rf"val\.{suffix} is among the training files"):
        data.from_table(table, Path(tmp_path), 1000)
