"""Integer sums for a parameter that is used many times."""

import shutil

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from tests.frozen import third_release
from tests.training.harness import layout_of, reference, sharded


class Looped(nn.Module):
    def __init__(self, depth):
        self.depth, self.layer, self.head = depth, nn.Linear(16, 16), nn.Linear(16, 1)

    def forward(self, batch):
        h = batch["x"]
        for _ in range(self.depth):
            h = h + self.layer(h).tanh() / self.depth
        return nn.mse_loss(self.head(h), batch["y"])


def looped(depth, leaves, gradients="integer"):
    x = np.random.default_rng(0).normal(size=(4 * leaves, 16))
    train = samebits.Train(steps=8, batch=len(x), leaf_rows=4, gradients=gradients)
    optimizer = samebits.Optimizer(kind="sgd", lr=1e-3, momentum=0)
    return samebits.Job(Looped(depth), {"x": x, "y": np.sin(x[:, :1])}, train, optimizer)


@pytest.mark.parametrize(("depth", "leaves"), [(1, 8), (24, 1), (24, 8), (24, 23), (128, 128)])
def test_the_error_is_that_of_a_layer_which_is_used_once(depth, leaves):
    integers, floats = Reference(looped(depth, leaves)), Reference(looped(depth, leaves, "fp32"))
    for _ in range(3):
        integers.step()
    for name, arrays in floats.arrays.items():
        arrays[0][...] = integers.arrays[name][0]
    found, wanted = (each.gradients(4)[2]["layer.weight"] for each in (integers, floats))
    assert np.linalg.norm(found - wanted) < 0.09 * np.linalg.norm(wanted)


def test_ranks_have_the_references_bits():
    job = looped(6, 4)
    assert sharded(job, layout_of([2, 1], micro_batch=1), range(1, 5)) == reference(job, 4)


def test_more_terms_than_32_bits_can_hold_are_refused(tmp_path):
    with pytest.raises(samebits.Refused, match=r"16,448 terms for layer.*Raise train.leaf_rows"):
        samebits.train_reference(looped(64, 257), tmp_path)


def test_a_spec_without_a_shared_parameter_has_no_new_key():
    assert b"use_offsets" not in looped(1, 4).spec.encode() + looped(2, 4, "fp32").spec.encode()


def test_a_fork_of_an_earlier_run_gets_the_rules_of_a_new_one(tmp_path):
    run = shutil.copytree(third_release.STORED / "integer", tmp_path / "run")
    config, keys = third_release.INPUTS / "mixture.toml", third_release.SPECS["integer"]
    _, changes = samebits.fork(run, config, tmp_path / "fork", overrides=keys)
    rules = [line.partition(":")[0] for line in changes]
    rules.remove("separate_shuffles")
    rules.remove("uncapped_sums")
    rules.remove("judged_sums")
    assert rules == ["carried_shares", "median_quanta", "unbiased_sums", "use_offsets"]
    samebits.train_reference(config, tmp_path / "fork", until=23, overrides=keys)
    assert RunLog.open(tmp_path / "fork").spec_after(()).unbiased_sums


def test_an_amendment_of_an_earlier_run_keeps_its_rule(tmp_path):
    run = shutil.copytree(third_release.STORED / "integer", tmp_path / "run")
    samebits.amend(run, third_release.PLACES | {"optimizer.lr": 1e-4})
    log = RunLog.open(run)
    assert not log.spec_after(log.state.amendments).use_offsets
