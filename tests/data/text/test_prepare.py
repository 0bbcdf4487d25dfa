import codecs
import gzip
import json
import os
import tomllib
import tracemalloc

import numpy as np
import pytest
from click.testing import CliRunner

from samebits import data
from samebits.cli import main
from samebits.data.new_files import require_sound_files
from samebits.data.text import documents, encoding
from samebits.data.text.prepare import prepare
from samebits.errors import Refused
from tests.data.tokenizers import TEXT, byte_level, sentence_piece
from tests.data.writers import everything

LINES = '{"text": "caf\u00e9\u2028one"}\n{"id": 2, "text": "two\\n"}\n'


def prepared(folder, name, content, **options):
    (folder / name).write_bytes(content)
    return np.load(prepare(folder / name, folder / "out.npy", **options).path)


@pytest.mark.parametrize(
    ("name", "clean"), [("a.txt", "caf\u00e9\u2028one\ntwo\n"), ("a.JSONL", LINES)]
)
@pytest.mark.parametrize(
    "save",
    [
        str.encode,
        lambda text: codecs.BOM_UTF8 + text.encode(),
        lambda text: text.replace("\n", "\r\n").encode(),
        lambda text: text.rstrip().encode(),
    ],
)
def test_a_file_gives_the_same_bytes_however_it_was_saved(tmp_path, name, clean, save):
    assert prepared(tmp_path, name, save(clean)).tobytes() == "caf\u00e9\u2028one\ntwo\n".encode()


def test_json_lines_may_be_packed_joined_and_spaced(tmp_path):
    content = gzip.compress(f'\n{LINES} \n\ufeff{{"text": ""}}\n{LINES}\n'.encode())
    assert prepared(tmp_path, "a.jsonl.gz", content).tobytes().count(b"one\ntwo\n") == 2


@pytest.mark.parametrize(("make", "end"), [(byte_level, 0), (sentence_piece, 1)])
def test_streaming_gives_the_tokens_of_the_whole_text(tmp_path, monkeypatch, make, end):
    monkeypatch.setattr(documents, "_PASSAGE", 100)
    monkeypatch.setattr(encoding, "_GROUP", 5000)
    tokenizer = make(tmp_path / "tokenizer")
    tokens = prepared(tmp_path, "a.txt", TEXT.encode(), tokenizer=tmp_path / "tokenizer")
    assert tokens.dtype == np.uint16
    assert tokens.tolist() == [*tokenizer.encode(TEXT).ids, end]


def test_prompts_and_padding_are_no_targets(tmp_path):
    rows = [{"q": "ab", "a": "cd"}, {"q": "a", "a": "far too long"}]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    done = prepare(tmp_path / "a.jsonl", tmp_path / "o.npy", field="a", prompt_field="q", seq=6)
    assert (done.documents, done.tokens, done.cut) == (2, 12, 1)
    batch = everything(data.Tokens(done.path, mask=done.mask, seq=6, vocab=256))
    counted = [bytes(t[m].tolist()) for t, m in zip(batch["targets"], batch["mask"], strict=True)]
    assert counted == [b"cd\n", b"far to"]
    for files, cause in [(done.path, "no mask is set"), (tmp_path / "*.npy", "it is a mask")]:
        with pytest.raises(Refused, match=cause):
            require_sound_files([data.Tokens(files, seq=6, vocab=256)])


def test_memory_does_not_grow_with_the_file(tmp_path):
    (tmp_path / "a.txt").write_text("some words\n" * 4_000_000)
    reports = []
    tracemalloc.start()
    done = prepare(tmp_path / "a.txt", tmp_path / "o.npy", on_progress=lambda *r: reports.append(r))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert done.tokens == 44_000_000 and peak < 16 << 20
    assert len(reports) > 10 and reports == sorted(reports) and reports[-1] == (44_000_000,) * 2


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.jsonl", b'{"text": "a"}\n\n{"text": ', "line 3, is not valid JSON"),
        ("a.jsonl", b'{"text": "a"}\n{"body": "b"}', "line 2, has no field 'text'.* body"),
        ("a.jsonl", b'{"text": 5}', "line 1, has a number"),
        ("a.json", b'[{"text": "a"}, "b"]', "item 2, is not a JSON object"),
        ("a.txt", "caf\u00e9 au lait".encode("latin-1"), "not UTF-8"),
        ("a.txt", "words".encode("utf-16"), "not UTF-8"),
        ("a.txt", "words".encode("utf-16-le"), "NUL"),
        ("a.txt.gz", gzip.compress(b"words" * 99)[:-9], "damaged gzip"),
        ("a.txt", b"", "no text"),
    ],
    ids=range(9),
)
def test_bad_input_is_named_and_the_old_output_stays(tmp_path, name, content, cause):
    (tmp_path / "out.npy").write_bytes(b"old")
    with pytest.raises(Refused, match=cause):
        prepared(tmp_path, name, content, overwrite=True)
    assert sorted(os.listdir(tmp_path)) == [name, "out.npy"]
    assert (tmp_path / "out.npy").read_bytes() == b"old"


def test_nothing_is_overwritten_unasked(tmp_path):
    prepared(tmp_path, "a.txt", b"words")
    with pytest.raises(Refused, match="--overwrite"):
        prepared(tmp_path, "a.txt", b"words")
    with pytest.raises(Refused, match="one of the inputs"):
        prepare(tmp_path / "a.txt", tmp_path / "a.txt", overwrite=True)


def test_the_command_prints_a_table_that_works(tmp_path):
    (tmp_path / "a.txt").write_text(TEXT)
    out = tmp_path / 'new "folder"' / "a.npy"
    result = CliRunner().invoke(main, ["prepare", str(tmp_path / "a.txt"), "--out", str(out)])
    assert result.exit_code == 0, result.output
    table = tomllib.loads(result.stdout[result.stdout.index("[data]") :])["data"]
    train, _ = data.from_table(table, tmp_path, 256)
    assert len(train) == (len(TEXT.encode()) - 1) // table["seq"]


def test_naming_a_field_reads_json_lines_from_a_pipe(tmp_path):
    read, write = os.pipe()
    os.write(write, LINES.encode())
    os.close(write)
    done = prepare(f"/dev/fd/{read}", tmp_path / "o.npy", field="text")
    os.close(read)
    assert np.load(done.path).tobytes().endswith(b"one\ntwo\n")
