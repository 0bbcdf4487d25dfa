"""A run of 0.3.0 that began from one with two Llamas goes on."""

import pytest

import samebits
from samebits import Job, Train, nn
from samebits.data import Zipf
from samebits.nn.mending import unmended
from tests.frozen.mended_models import STORED, steps_of

DATA, TRAIN = Zipf(seq=5, vocab=11), Train(2, 2)
pytestmark = pytest.mark.filterwarnings("ignore:.*(not used|missing)")


class Pair(nn.Module):
    def __init__(self, reference, policy):
        self.reference, self.policy = reference.requires_grad_(False), policy

    def forward(self, batch):
        found, wanted = (each.logits(batch["inputs"]) for each in (self.policy, self.reference))
        return (found - wanted - 1).square().mean()


def second_stage(folder):
    return Job(samebits.pretrained(STORED / "base")[0], DATA, TRAIN, weights=folder / "first")


@pytest.fixture
def folder(tmp_path):
    with unmended():
        (reference, _), (policy, weights) = (samebits.pretrained(STORED / "base") for _ in range(2))
        first = Job(Pair(reference, policy), DATA, TRAIN, weights=weights)
        samebits.train_reference(first, tmp_path / "first")
        samebits.train_reference(second_stage(tmp_path), tmp_path / "second", until=1)
    return tmp_path


def test_from_the_run_alone(folder):
    samebits.train_reference(samebits.stored_job(folder / "second", DATA), folder / "second")
    assert len(samebits.committed_steps(folder / "second")) == 2


def test_with_its_script(folder):
    with unmended():
        samebits.train_reference(second_stage(folder), folder / "whole")
    samebits.train_reference(second_stage(folder), folder / "second")
    assert steps_of(folder / "second") == steps_of(folder / "whole")
    assert samebits.replay(folder / "second", job=second_stage(folder), ranks=1).equal == 2


def test_a_new_stage_does_not_begin_from_the_reference(folder):
    with pytest.raises(samebits.Refused, match="doesn't say which one is meant"):
        samebits.train_reference(second_stage(folder), folder / "third")
