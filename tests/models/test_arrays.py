"""A run starts from a dict of arrays, keeps them, and gives its weights back in the same form."""

import numpy as np
import pytest

import samebits
from samebits import Job, Train, nn
from samebits.data import Zipf
from samebits.errors import Damaged, Refused
from samebits.models import arrays as from_arrays
from samebits.models.gpt2 import GPT2, GPT2Config
from tests.store.servers import minio, s3_url  # noqa: F401

RNG = np.random.default_rng(0)
DATA = {"x": RNG.normal(size=(16, 8)), "label": RNG.integers(0, 8, 16)}
SHAPES = {"up.weight": (8, 8), "up.bias": (8,), "down.weight": (8, 8), "down.bias": (8,)}
ARRAYS = {name: RNG.normal(size=shape).astype(np.float32) for name, shape in SHAPES.items()}


class Pair(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(8, 8), nn.RowLinear(8, 8)

    def forward(self, batch):
        return nn.cross_entropy(self.down(self.up(batch["x"])), batch["label"])


def job(arrays):
    return Job(Pair(), DATA, Train(2, 4), weights=arrays)


@pytest.mark.slow
def test_weights_are_laid_out_as_in_pytorch_and_come_back_so(tmp_path, monkeypatch):
    monkeypatch.setattr(from_arrays, "_PIECE_BYTES", 3 * 8 * 4)
    samebits.train(job(ARRAYS), tmp_path, ranks=2, tp=2)
    first, last = samebits.state_dict(tmp_path, step=0), samebits.state_dict(tmp_path)
    assert {k: v.tobytes() for k, v in first.items()} == {k: v.tobytes() for k, v in ARRAYS.items()}
    hidden = DATA["x"] @ last["up.weight"].T + last["up.bias"]
    logits = hidden @ last["down.weight"].T + last["down.bias"]
    np.testing.assert_allclose(samebits.predict(tmp_path, DATA, ranks=1), logits, atol=1e-4)
    assert samebits.replay(tmp_path, data=DATA, ranks=1).equal == 2


@pytest.mark.slow
def test_a_run_in_a_bucket_keeps_its_starting_weights(tmp_path, s3_url, monkeypatch):  # noqa: F811
    monkeypatch.setattr(from_arrays, "_PIECE_BYTES", 3 * 8 * 4)
    samebits.train_reference(job(ARRAYS), tmp_path)
    samebits.train(job(ARRAYS), s3_url, ranks=4, tp=2, hosts=2, until=1)
    samebits.rewind(s3_url, 0)
    samebits.train(samebits.stored_job(s3_url, DATA), s3_url, ranks=2)
    ours, theirs = ([r.digest for r in samebits.committed_steps(run)] for run in (s3_url, tmp_path))
    assert ours == theirs and len(ours) == 2
    first = samebits.state_dict(s3_url, step=0)
    assert {k: v.tobytes() for k, v in first.items()} == {k: v.tobytes() for k, v in ARRAYS.items()}
    assert samebits.verify(s3_url).ok
    assert samebits.replay(s3_url, data=DATA, ranks=1).equal == 2


def test_missing_unused_and_misshapen_arrays_are_reported():
    with pytest.warns(UserWarning, match="1 parameters are missing.*: down.bias"):
        job({name: array for name, array in ARRAYS.items() if name != "down.bias"})
    with pytest.warns(UserWarning, match="1 given tensors are not used.*: spare"):
        job(ARRAYS | {"spare": np.ones(2)})
    with pytest.raises(Refused, match=r"up.bias has the shape \(7,\) .* needs \(8,\)"):
        job(ARRAYS | {"up.bias": np.ones(7)})
    with pytest.raises(Refused, match="None of the model's parameters"):
        job({"spare": np.ones(2)})


def test_damage_to_the_runs_copy_is_found(tmp_path):
    samebits.train_reference(started := job(ARRAYS), tmp_path)
    piece = tmp_path / "weights" / started.weights.index.parameters["up.bias"].pieces[0]
    piece.write_bytes(bytes(32))
    assert str(piece) in samebits.verify(tmp_path).problems[0]
    with pytest.raises(Damaged, match="starting weights"):
        samebits.state_dict(tmp_path, step=0)


def test_a_state_dict_starts_another_run_of_a_built_in_model(tmp_path):
    parts = GPT2(GPT2Config(8, 1, 2, 21, 8)), Zipf(seq=8, vocab=21), Train(1, 2)
    samebits.train_reference(Job(*parts), tmp_path / "first")
    trained = samebits.state_dict(tmp_path / "first")
    samebits.train_reference(Job(*parts, weights=trained), tmp_path / "second")
    samebits.export(tmp_path / "first", tmp_path / "a")
    samebits.export(tmp_path / "second", tmp_path / "b", step=0)
    assert len({(tmp_path / out / "model.safetensors").read_bytes() for out in "ab"}) == 1
