import json

import numpy as np
import pytest

import samebits
from samebits.reference.trainer import Reference
from tests.audit.runs import command
from tests.jobs import small_job


@pytest.mark.slow
def test_a_shorter_run_in_another_layout_does_not_differ(run, config, tmp_path):
    samebits.train(config, tmp_path / "other", ranks=3, until=5)
    done = command("diff", run, tmp_path / "other")
    assert done.returncode == 0 and "5 steps that both runs have: equal" in done.stdout


def test_it_names_the_field_the_step_and_only_the_tensors_that_differ(run, config, tmp_path):
    other = tmp_path / "other"
    changes = [
        'optimizer.groups=[{match = "head.weight", weight_decay = 0.5}]',
        "checkpoint.every=1",
    ]
    samebits.fork(run, config, other, step=8, overrides=changes)
    samebits.train_reference(config, other, until=9, overrides=changes)
    assert "no tensors are compared" in command("diff", run, other).stdout
    samebits.rewind(run, 8)
    samebits.train_reference(config, run, until=9)
    found = samebits.diff(run, other)
    assert (found.first[0].step, found.checkpoint) == (9, 9) and "optimizer.groups" in found.spec[0]
    (tensor,) = found.tensors
    assert (tensor.name, tensor.size, tensor.moments) == ("head.weight", 800, 0)
    assert tensor.weights > 700 and 0 < tensor.largest < 1e-4
    done = command("diff", run, other)
    assert done.returncode == 1 and "head.weight" in done.stdout


def test_other_shapes_grains_and_optimizers(run, config, tmp_path):
    changes = ["model.ffn=16", "model.tied=true", "train.max_tp=1", "optimizer.kind=sgd"]
    samebits.train_reference(config, tmp_path / "other", until=4, overrides=changes)
    found = json.loads(command("diff", run, tmp_path / "other", "--json").stdout)
    tensors = {tensor["name"]: tensor for tensor in found["tensors"]}
    assert tensors["head.weight"]["problem"] == "only in the first run"
    assert tensors["blocks.0.mlp.up.weight"]["problem"] == "shape (32, 16) against (16, 16)"
    assert tensors["embed.weight"]["size"] == 800


def test_tensors_are_compared_in_pieces_that_need_not_line_up(tmp_path, monkeypatch):
    monkeypatch.setattr("samebits.optim.state_shards.MOST_BLOCKS", 1)
    states = []
    for grain in 1, 2:
        job = small_job(model__vocab=1501, train__max_tp=grain, train__seed=grain)
        samebits.train_reference(job, tmp_path / str(grain), until=1)
        reference = Reference(job)
        reference.step()
        states.append(np.stack(reference.arrays["embed.weight"])[:, :1501])
    found = {each.name: each for each in samebits.diff(tmp_path / "1", tmp_path / "2").tensors}
    tensor, differs = found["embed.weight"], states[0] != states[1]
    assert (tensor.weights, tensor.moments) == (differs[0].sum(), differs[1:].sum())
    assert tensor.largest == abs(states[0] - states[1])[0].max()
