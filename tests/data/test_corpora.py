import json
import sys

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Refused, prepare
from samebits.cli.prepare import command
from samebits.data.text import encoding, workers
from tests import needs
from tests.data import tokenizers

TEXTS = [f"Document {i}, caf\u00e9. " + "word " * (i % 7) for i in range(700)]
LINES = "".join(json.dumps({"id": i, "text": text}) + "\n" for i, text in enumerate(TEXTS)).encode()
EXPECTED = "".join(f"{text}\n" for text in TEXTS).encode()


def write(path):
    if path.suffix == ".zst":  # in two frames, as a parallel compressor writes
        zstd = needs.module("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")
        path.write_bytes(zstd.compress(LINES[:999]) + zstd.compress(LINES[999:]))
        return path
    arrow = needs.module("pyarrow")
    table = arrow.table({"id": range(701), "text": [*TEXTS, None]})
    if path.suffix == ".parquet":
        needs.module("pyarrow.parquet").write_table(table, path, row_group_size=300)
        return path
    new = arrow.ipc.new_stream if path.suffix == ".arrow" else arrow.ipc.new_file
    with new(str(path), table.schema) as writer:
        writer.write_table(table, 400)
    return path


NAMES = ["a.parquet", "a.arrow", "a.feather", "a.jsonl.zst"]


@pytest.mark.parametrize("name", NAMES)
def test_each_format_gives_its_text(tmp_path, name):
    done = prepare(write(tmp_path / name), tmp_path / "t.npy")
    assert (np.load(done.path).tobytes(), done.documents) == (EXPECTED, 700)


@pytest.mark.parametrize("name", NAMES)
def test_a_file_that_was_cut_is_refused_even_if_bad_lines_are_skipped(tmp_path, name):
    path = write(tmp_path / name)
    path.write_bytes(path.read_bytes()[:-500])
    with pytest.raises(Refused, match=f"{name} is (a )?damaged"):
        prepare(path, tmp_path / "t.npy", skip_bad=True)
    assert list(tmp_path.iterdir()) == [path]


def test_a_missing_column_is_refused_with_those_that_there_are(tmp_path):
    with pytest.raises(Refused, match=r"no field 'body'\. Its fields: id, text"):
        prepare(write(tmp_path / "a.parquet"), tmp_path / "t.npy", field="body")


def test_bad_lines_are_named_and_can_be_skipped(tmp_path):
    bad = [b'{"text": "cut', b"[1]", b'{"body": "x"}', b'{"text": 3}', b'{"text": "\xe9"}']
    path = tmp_path / "a.jsonl"
    path.write_bytes(b'{"text": "a"}\n' + b"\n".join(bad * 3) + b'\n{"text": "b"}')
    with pytest.raises(Refused, match=r"line 2, is not valid JSON.*--skip-bad"):
        prepare(path, tmp_path / "t.npy")
    said = CliRunner().invoke(command, [str(path), "-o", str(tmp_path / "t.npy"), "--skip-bad"])
    assert "Skipped 15 bad lines" in said.stdout
    assert all(f"line {number}," in said.stdout for number in range(2, 12))
    assert np.load(tmp_path / "t.npy").tobytes() == b"a\nb\n"


def test_processes_give_what_one_process_gives(tmp_path, monkeypatch):
    tokenizers.start_token(tmp_path)
    (tmp_path / "a.jsonl").write_bytes(LINES + b"bad\n" + LINES)
    keys = {"tokenizer": tmp_path, "skip_bad": True}
    alone = prepare(tmp_path / "a.jsonl", tmp_path / "alone.npy", **keys)
    monkeypatch.setattr(encoding, "_GROUP", 1000)
    monkeypatch.setattr(workers, "_MOST_WORKERS", 2)
    shared = prepare(tmp_path / "a.jsonl", tmp_path / "shared.npy", **keys)
    assert shared.path.read_bytes() == alone.path.read_bytes()
    assert shared.problems == alone.problems != ()


def documents_in(dataset):
    """The text of each document of each row, from its first input and the targets that count."""
    batch = dataset.read(np.arange(len(dataset)))
    for inputs, targets, mask, numbers in zip(*map(batch.get, dataset.fields), strict=True):
        for own in (numbers == number for number in np.unique(numbers)):
            yield bytes([inputs[own][0], *targets[own & mask]])


def test_packed_rows_hold_whole_documents(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(LINES)
    done = prepare(tmp_path / "a.jsonl", tmp_path / "t.npy", seq=200, pack=True)
    rows = samebits.Tokens(done.path, seq=200, vocab=256, mask=done.mask, documents=True)
    assert sorted(documents_in(rows)) == sorted(EXPECTED.splitlines(keepends=True))
    assert done.tokens > 0.9 * 201 * len(rows)


def test_a_streams_documents_come_from_its_boundaries_or_its_end_token(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(LINES)
    path = prepare(tmp_path / "a.jsonl", tmp_path / "t.npy", pack=True).path
    kinds = [
        samebits.Tokens(path, seq=64, vocab=256, documents=key) for key in (True, 10, 0, False)
    ]
    assert list(documents_in(kinds[0])) == list(documents_in(kinds[1]))
    assert list(documents_in(kinds[0]))[:2] == EXPECTED.splitlines(keepends=True)[:2]
    assert len({kind.seal() for kind in kinds}) == 4
    prepare(tmp_path / "a.jsonl", path, overwrite=True)
    with pytest.raises(Refused, match="--pack"):
        samebits.Tokens(path, seq=64, vocab=256, documents=True)


@pytest.mark.slow
def test_packing_changes_no_documents_loss(tmp_path):
    (tmp_path / "a.jsonl").write_bytes(b"".join(LINES.splitlines(keepends=True)[:40]))
    packed = prepare(tmp_path / "a.jsonl", tmp_path / "packed.npy", seq=128, pack=True)
    apart = prepare(tmp_path / "a.jsonl", tmp_path / "apart.npy", seq=128)
    (tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 32, layers = 1, heads = 2, ffn = 64, vocab = 256}\n'
        'data = {files = "packed.npy", mask = "packed.mask.npy", seq = 128, documents = true}\n'
        "train = {steps = 20, batch = 4}\noptimizer = {lr = 0.01}"
    )
    run = tmp_path / "run"
    samebits.train(tmp_path / "job.toml", run, ranks=2)
    own = samebits.evaluate(run, ranks=1)
    alone = samebits.evaluate(run, apart.path, mask=apart.mask, ranks=1)
    assert own.rows < alone.rows
    assert (own.tokens, own.loss) == (alone.tokens, pytest.approx(alone.loss, rel=1e-5))
    assert samebits.evaluate(run, packed.path, mask=packed.mask, ranks=1).loss == own.loss
    across = samebits.Tokens(packed.path, mask=packed.mask, seq=128, vocab=256)
    assert samebits.evaluate(run, across, ranks=1).loss > own.loss * 1.001
