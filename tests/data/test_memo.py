"""Inputs that look alike from outside don't share their remembered hashes."""

import numpy as np
import pytest

import samebits
from samebits.data import chunks
from samebits.models.llama import Llama, LlamaConfig
from samebits.store import open_store
from samebits.store.memo import StoreMemo


@pytest.fixture
def twins(tmp_path, monkeypatch):
    """Two files of one size, with equal ends, that count as large."""
    monkeypatch.setattr(chunks, "ALWAYS_READ", 0)
    for name, value in ("a", 1), ("b", 0):
        array = np.ones(50_000, np.uint8)
        array[20_000] = value
        np.save(tmp_path / name, array)
    return tmp_path / "a.npy", tmp_path / "b.npy"


@pytest.mark.slow
@pytest.mark.parametrize(
    "dataset",
    [
        lambda a, b: samebits.Arrays(x=a, y=b),
        lambda a, b: samebits.Tokens(a, seq=9, vocab=2, mask=b),
    ],
)
def test_each_file_gets_its_own_hashes(twins, tmp_path, dataset):
    memo = StoreMemo(open_store(tmp_path / "run"))
    for _ in "first start", "restart":
        data = dataset(*twins)
        assert data.seal(memo) == dataset(*twins).seal()
        data.read(np.arange(len(data)))


def test_held_out_files_are_not_taken_for_the_training_files(twins, tmp_path):
    def job():
        data, held_out = (samebits.Tokens(path, seq=8, vocab=2) for path in twins)
        model = Llama(LlamaConfig(vocab=2, dim=8, layers=1, heads=2, ffn=8))
        return samebits.Job(model, data, samebits.Train(1, 2), held_out=held_out)

    first, plain = job(), job()
    assert first.seal(StoreMemo(open_store(tmp_path / "run"))).data == plain.seal().data
    assert first.held_out.seal() == plain.held_out.seal() != plain.spec.data
