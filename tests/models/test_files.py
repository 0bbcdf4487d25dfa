"""Starting from a safetensors file, an export or another run, and with more tokens."""

import shutil

import numpy as np
import pytest

import samebits
from samebits import Refused, nn, state_dict
from samebits.data import Zipf
from samebits.models.files import read_arrays
from tests import needs
from tests.inference.runs import config, points
from tests.models.folders import loaded, saved

SHORT = {"train.steps": 2, "checkpoint.every": 1}


def as_bytes(arrays):
    return sorted(array.tobytes() for array in arrays.values())


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["llama", "gpt2"])
@pytest.mark.parametrize("source", ["first", "out", "out/model.safetensors"])
def test_a_config_starts_from_weights_and_resumes_without_them(tmp_path, kind, source):
    path, run = config(tmp_path, kind), tmp_path / "run"
    samebits.train_reference(path, tmp_path / "first", overrides=SHORT)
    samebits.export(tmp_path / "first", tmp_path / "out")
    expected = (tmp_path / "out/model.safetensors").read_bytes()
    overrides = SHORT | {"model.weights": source}
    samebits.train_reference(path, run, overrides=overrides, until=1)
    for name in ("first", "out"):
        shutil.rmtree(tmp_path / name)
    samebits.train_reference(path, run, overrides=overrides)
    assert samebits.verify(run).ok and samebits.replay(run).ok
    samebits.export(run, tmp_path / "start", step=0)
    assert (tmp_path / "start/model.safetensors").read_bytes() == expected


@pytest.mark.slow
def test_a_step_of_a_run_can_be_named(tmp_path):
    path, first, run = config(tmp_path), tmp_path / "first", tmp_path / "run"
    samebits.train_reference(path, first, overrides=SHORT)
    overrides = SHORT | {"model.weights": "first", "model.weights_step": 1}
    samebits.train(path, run, overrides=overrides, ranks=2, tp=2)
    assert as_bytes(state_dict(run, 0)) == as_bytes(state_dict(first, 1))


class Square(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(5, 4), nn.RowLinear(4, 4)

    def forward(self, batch):
        return nn.cross_entropy(self.down(self.up(batch["x"])), batch["label"])


def square(folder, name, **keys):
    job = samebits.Job(Square(), points(8, 0), samebits.Train(1, 4), **keys)
    samebits.train_reference(job, folder / name)
    return folder / name


def test_the_export_of_an_own_model_comes_back_the_right_way_round(tmp_path):
    samebits.export(first := square(tmp_path, "first"), tmp_path / "out")
    again = square(tmp_path, "again", weights=tmp_path / "out")
    assert as_bytes(state_dict(again, 0)) == as_bytes(state_dict(first))


def test_missing_and_unused_names_are_reported_and_bad_files_refused(tmp_path):
    file = tmp_path / "some.safetensors"
    arrays = {"up.weight": np.ones((4, 5), np.float16), "steps": np.arange(3)}
    needs.module("safetensors.numpy").save_file(arrays, file)
    with pytest.warns(UserWarning) as said:
        square(tmp_path, "run", weights=file)
    missing, unused = (str(each.message) for each in said if each.category is not ResourceWarning)
    assert "down.weight" in missing and "steps" in unused
    file.write_bytes(file.read_bytes()[:-3])
    for path in (file, tmp_path / "nowhere", tmp_path):
        with pytest.raises(Refused, match=path.name):
            square(tmp_path, "bad", weights=path)


@pytest.mark.slow
@pytest.mark.parametrize("family", ["llama3", "gpt2", "arrays", "imported"])
def test_new_tokens_start_from_the_mean_of_the_others(tmp_path, family):
    base, run = tmp_path / "base", tmp_path / "run"
    if family == "imported":
        needs.module("torch")
        transformers = needs.module("transformers")
        sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
        keys = transformers.Olmo2Config(vocab_size=409, num_hidden_layers=1, **sizes)
        transformers.Olmo2ForCausalLM(keys).save_pretrained(base)
    else:
        saved(base, "qwen2" if family == "arrays" else family)
    model, weights = samebits.pretrained(base, vocab=421)
    weights = base if family == "arrays" else weights
    job = samebits.Job(model, Zipf(seq=8, vocab=421), samebits.Train(1, 2), weights=weights)
    samebits.train(job, run, ranks=2, tp=2)
    assert samebits.replay(run, data=job.data).ok
    samebits.export(run, tmp_path / "out", step=0)
    assert loaded(tmp_path / "out").config.vocab_size == 421
    after = read_arrays(tmp_path / "out")
    for name, old in read_arrays(base).items():
        assert after[name][: len(old)].tobytes() == old.tobytes()
        if len(old) == 409:
            assert after[name][409:] == pytest.approx(np.tile(old.mean(0), (12, 1)), abs=1e-6)
    with pytest.raises(Refused, match="409"):
        samebits.pretrained(base, vocab=400)
