"""`documents = true` takes the boundaries that Megatron's index lists."""

import struct

import numpy as np
import pytest

import samebits
from samebits import Refused, Tokens
from tests.data.writers import everything, some_tokens


def pair(folder, name, sizes, firsts, seed=0):
    tokens, sizes = some_tokens(sum(sizes), seed=seed), np.array(sizes, "<i4")
    header = b"MMIDIDX\0\0" + struct.pack("<QBQQ", 1, 8, len(sizes), len(firsts))
    tables = sizes, (sizes.cumsum() - sizes).astype("<i8") * 2, np.array(firsts, "<i8")
    (folder / f"{name}.idx").write_bytes(header + b"".join(each.tobytes() for each in tables))
    tokens.tofile(folder / f"{name}.bin")
    return tokens


def opened(pattern):
    return Tokens(pattern, seq=4, vocab=1000, documents=True)


def test_rows_are_those_of_the_same_boundaries_beside_the_tokens(tmp_path):
    """A document may have several sequences, or none."""
    a = pair(tmp_path, "a", [3, 2, 4, 0, 1, 6], [0, 2, 2, 3, 4, 5, 6, 6])
    b = pair(tmp_path, "b", [4, 9], [0, 1, 2], seed=1)
    np.save(tmp_path / "flat.npy", np.concatenate([a, b]))
    np.save(tmp_path / "flat.documents.npy", np.isin(np.arange(29), [0, 5, 9, 10, 16, 20]))
    ours, wanted = (everything(opened(tmp_path / name)) for name in ("*.bin", "flat.npy"))
    assert ours.keys() == wanted.keys() and ours["documents"].max() == 2
    assert all(ours[name].tobytes() == wanted[name].tobytes() for name in wanted)


def test_the_fingerprint_covers_the_boundaries_and_is_fixed(tmp_path):
    found = []
    for sizes, firsts in [([3, 2, 4], [0, 2, 3]), ([5, 4], [0, 1, 2]), ([4, 5], [0, 1, 2])]:
        pair(tmp_path, "a", sizes, firsts)
        found.append(opened(tmp_path / "a").seal())
    assert found[0] == found[1] != found[2]
    assert found[0].startswith("892cb54f0da39ded")


def test_flags_beside_the_files_still_go_first(tmp_path):
    pair(tmp_path, "a", [3, 6], [0, 1, 2])
    np.save(tmp_path / "a.documents.npy", np.arange(9) == 2)
    assert everything(opened(tmp_path / "a"))["documents"][0].tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize("firsts", [[], [0], [0, 1], [1, 2], [0, 2, 1, 2], [0, 9], [0, -1, 2]])
def test_an_index_whose_documents_dont_cover_it_is_refused(tmp_path, firsts):
    pair(tmp_path, "a", [3, 6], firsts)
    with pytest.raises(Refused, match=r"a\.idx lists don't cover its 2 sequences"):
        opened(tmp_path / "a")


@pytest.fixture
def run(tmp_path, monkeypatch):
    """A run with documents and no tokenizer."""
    monkeypatch.chdir(tmp_path)
    for seed, name in enumerate(["train", "val"]):
        pair(tmp_path, name, [3, 7, 5, 9, 6], range(6), seed)
    (tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 16, vocab = 1000}\n'
        'data = {files = "train.bin", held_out = "val.bin", seq = 8, documents = true}\n'
        "train = {steps = 1, batch = 2}"
    )
    samebits.train_reference("job.toml", "run")
    return "run"


@pytest.mark.slow
def test_eval_of_a_named_pair_has_its_documents(run):
    own, named = samebits.evaluate(run), samebits.evaluate(run, "val.bin")
    assert (named.loss, named.tokens) == (own.loss, own.tokens)


@pytest.mark.slow
def test_eval_needs_a_tokenizer_only_for_text(run, tmp_path):
    (tmp_path / "a.jsonl").write_text('{"input_ids": [1, 999, 3], "text": "Words"}')
    assert samebits.evaluate(run, "a.jsonl", field="input_ids").tokens == 2
    with pytest.raises(Refused, match="can't read text"):
        samebits.evaluate(run, "a.jsonl")
    (tmp_path / "a.jsonl").write_text('{"input_ids": [1, 2, 3], "labels": [-100, -100, 3]}')
    with pytest.raises(Refused, match="Leave out --mask"):
        samebits.evaluate(run, "a.jsonl", field="input_ids", mask="other.npy")
