"""Spot checks on experts, whose products differ in size and number from step to step."""

import pytest

from samebits.models.llama import ExpertsConfig
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)
from tests.training.spot_checks import bad_core
from tests.training.spot_checks.test_checks import ALWAYS, LATE, STEPS


def sparse_job(**train):
    """Most experts get no token of a leaf."""
    return job_of(*llama(experts=ExpertsConfig(24, 2, 8, bias_rate=0.001)), **train)


@pytest.mark.slow
@pytest.mark.parametrize("train", [{"precision": "bf16"}, LATE | {"precision": "int8"}])
def test_sound_hosts_agree(train):
    job, layout = sparse_job(**train), layout_of([2, 2, 2], tp=2, micro_batch=2)
    results = on_workers(
        job, layout, lambda w: take_steps(w, range(1, STEPS + 1)), spot_checks=ALWAYS
    )
    assert gather(results) == reference(job, STEPS)
    rounds = [part.spot_checks for part in results[0][0] if part.spot_checks]
    assert not any(each.difference for each in rounds)
    assert ("forward", "scatter_add") in {
        (x.phase, x.kernel) for each in rounds for x in each.kinds
    }


def test_a_core_that_adds_the_experts_results_wrongly_is_named():
    def train(worker):
        if worker.rank == 1:
            bad_core.plant("forward", lambda step: True, ["scatter_add"])
        rounds = (worker.step(step).spot_checks for step in range(1, 2 * STEPS))
        return next(each.difference for each in rounds if each and each.difference)

    difference, *_ = on_workers(sparse_job(), layout_of([1, 1, 1]), train, spot_checks=ALWAYS)
    assert (difference.kind.kernel, difference.wrong.rank) == ("scatter_add", 1)
