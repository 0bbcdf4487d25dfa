"""A fleet that meets no fault gets the reference's digests, for each kind of job and host."""

import pytest

from tests.fleet.real import UNDELAYED

pytestmark = pytest.mark.slow

JOBS = {
    "plain": (),
    "tied in int8": ("model.tied=true", "train.precision=int8"),
    "experts": (
        "model.experts.count=4",
        "model.experts.choices=2",
        "model.experts.ffn=16",
        "model.experts.bias_rate=0.01",
    ),
    "lora": ("lora.rank=2",),
    "skipped": ("train.skip=[3, 4, 7]",),
    "AdamW": (*UNDELAYED, "optimizer.clip=0.1", "train.skip=[1, 4]", "train.precision=int8"),
    "SGD with LoRA": (*UNDELAYED, "optimizer.kind=sgd", "lora.rank=2"),
    "Muon with no delay": ("train.delay=0", "model.tied=true"),
}
SHAPES = {
    "two copies": (1, {"copies": 2}),
    "one copy": (1, {"copies": 1}),
    "tp": (2, {"tp": 2, "replicas": 1}),
    "replicas on one copy": (2, {"tp": 1, "replicas": 2, "copies": 1}),
}


@pytest.mark.parametrize("job", JOBS)
def test_each_kind_of_job(run, job):
    run.overrides += JOBS[job]
    run.train_until(12)
    run.check()
    assert run.fleets == [1]


@pytest.mark.parametrize("shape", SHAPES)
def test_each_shape_of_host(run, shape):
    ranks, fields = SHAPES[shape]
    run.shape(**fields)
    run.train_until(12, ranks=ranks)
    run.check()
    assert run.fleets == [1]


@pytest.mark.parametrize("recipe", [(), UNDELAYED], ids=["delayed", "undelayed"])
def test_steps_that_are_not_finite_are_skipped(run, recipe):
    run.overrides += (*recipe, "optimizer.lr=1e30", "train.non_finite=skip")
    run.train_until(6)
    run.check()
    assert run.fleets == [1] and run.records[-1].skipped
