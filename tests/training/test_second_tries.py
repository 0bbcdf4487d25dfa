"""A step whose integer sums saturate is computed again, with the same bits everywhere."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.optim import optimizer, quanta
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from tests.frozen.uncapped_sums import BURST, DROP, RECIPES, STEPS, Shaken, job
from tests.training.harness import gather, layout_of, on_workers, reference, staged, take_steps

SAVED_SUMS = ["checkpoint.sums=true", "checkpoint.every=1000000"]
LAYOUTS = {
    "one rank": lambda job: layout_of([1], micro_batch=1),
    "hosts with TP": lambda job: layout_of([2, 4, 2], tp=2, micro_batch=1),
    "stages": lambda job: staged(job, [1] * 5, [[0, 1], [2], [3, 4]]),
    "stages with TP": lambda job: staged(job, [2, 2], [[0], [1]], tp=2),
}


@pytest.mark.slow
@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("name", ["adamw", "delay"])
def test_every_layout_retries_the_steps_that_the_reference_does(name, layout):
    shaken = job(name)
    results = on_workers(
        shaken, LAYOUTS[layout](shaken), lambda worker: take_steps(worker, range(1, STEPS + 1))
    )
    assert gather(results) == reference(shaken, STEPS)
    trainer = Reference(shaken)
    expected = [trainer.step().metrics for _ in range(STEPS)]
    assert [part.record.metrics for part in results[0][0]] == expected
    assert "retried/late.weight" in expected[3] and "retried/up.weight" in expected[BURST - 1]
    assert "retried/up.weight" in expected[DROP - 1]


@pytest.mark.parametrize("name", RECIPES)
def test_a_burst_has_the_norm_of_the_float_gradient(name):
    trainer = Reference(job(name))
    for _ in range(BURST - 1):
        trainer.step()
    train = replace(trainer.spec.train, gradients="fp32", delay=0)
    floats = Reference(samebits.Job(Shaken(), trainer.job.data, train))
    for name, weights in trainer.weights_read.items():
        floats.arrays[name][0][:] = weights
    _, count, gradients = floats.gradients(BURST)
    norm = np.sqrt(sum(np.square(each, dtype=np.float64).sum() for each in gradients.values()))
    assert trainer.step().grad_norm == pytest.approx(norm / count, rel=1e-3)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["adamw", "delay"])
def test_saved_sums_take_a_run_forward_through_second_tries(name, tmp_path):
    def stop(record):
        if record.step >= BURST + 2:
            raise InterruptedError

    endless = job(name, steps=10**6)
    with pytest.raises(InterruptedError):
        samebits.train(endless, tmp_path, ranks=2, overrides=SAVED_SUMS, on_step=stop)
    last = RunLog.open(tmp_path).state.checkpoints[-1]
    assert last.is_increment and last.base[0] < BURST <= last.step
    samebits.state_dict(tmp_path, step=last.step)  # which one process takes forward, and checks
    until = last.step + 2
    samebits.train(endless, tmp_path, ranks=3, until=until, overrides=SAVED_SUMS)
    assert samebits.replay(tmp_path, job=endless, plain=True).equal == until
    assert samebits.inspect(tmp_path, BURST, job=endless).logged


def test_an_earlier_spec_still_caps_a_burst_on_every_rank():
    capped = job("delay")
    capped = capped.with_spec(replace(capped.spec, uncapped_sums=False))
    layout = layout_of([2, 2], tp=2, micro_batch=1)
    results = on_workers(capped, layout, lambda worker: take_steps(worker, range(1, BURST + 1)))
    assert gather(results) == reference(capped, BURST)
    assert "up.weight" in results[0][0][-1].record.saturated


def test_no_decision_applies_saturated_sums():
    spec = job("sgd").spec
    spec = replace(spec, train=replace(spec.train, non_finite="skip"))
    first = quanta.Summary(
        quanta.FIRST_TRY, {"up.weight"}, {"up.weight": 2.0**127}, {"up.weight": 1.0}
    )
    with pytest.raises(ValueError, match="another try"):
        optimizer.decide(spec, 5, 1.0, 1, 1, first)
    second = first._replace(attempt=quanta.next_try(spec, 5, first))
    assert not optimizer.decide(spec, 5, 1.0, 1, 1, second).applies
