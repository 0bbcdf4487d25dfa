"""With the delay, a pass of the step ahead may fail on only one rank of a TP group."""

import numpy as np
import pytest

import samebits
from samebits.models.llama import Llama, LlamaConfig

SETTINGS = {"eval.every": 1, "cluster.watchdog": 20}


def job_with_a_bad_id_in_step_5():
    rng = np.random.default_rng(0)
    data = {name: rng.integers(0, 50, (40, 64)) for name in ("inputs", "targets")}
    data["mask"] = np.ones((40, 64), bool)
    held_out = {name: rows[:8].copy() for name, rows in data.items()}
    model = Llama(LlamaConfig(dim=32, layers=2, heads=2, ffn=64, vocab=50))
    train = samebits.Train(steps=10, batch=4, gradients="integer", delay=1)
    sound = samebits.Job(model, data, train, samebits.Optimizer(kind="muon"))
    data["inputs"][sound.spec.order(sound.data, sound.spec.rows(5)), 3] = 50
    return samebits.Job(model, data, train, samebits.Optimizer(kind="muon"), held_out=held_out)


@pytest.mark.slow
def test_the_step_before_is_scored_and_saved(tmp_path):
    job, one, two = job_with_a_bad_id_in_step_5(), tmp_path / "one", tmp_path / "two"
    samebits.train_reference(job, one, until=4, overrides=SETTINGS)
    assert samebits.train(job, two, ranks=2, tp=2, until=4, overrides=SETTINGS).saved == 4
    wanted, found = (
        [(each.digest, each.eval_loss) for each in samebits.committed_steps(run)]
        for run in (one, two)
    )
    assert found == wanted


@pytest.mark.slow
def test_stages_reach_the_step_before_and_then_end_with_that_error(tmp_path):
    job, settings = job_with_a_bad_id_in_step_5(), {"layout.stages": 2, "cluster.watchdog": 20}
    hosts = {"hosts": 2, "ranks": 4, "tp": 2, "overrides": settings}
    assert samebits.train(job, tmp_path, until=4, **hosts).saved == 4
    with pytest.raises(samebits.Refused, match="must be from 0 to 49"):
        samebits.train(job, tmp_path, **hosts)


@pytest.mark.parametrize("every", [1, 100])
def test_a_job_that_gets_there_ends_with_that_error(tmp_path, every):
    job, settings = job_with_a_bad_id_in_step_5(), SETTINGS | {"eval.every": every}
    with pytest.raises(samebits.Refused, match="must be from 0 to 49"):
        samebits.train(job, tmp_path, ranks=2, tp=2, overrides=settings)
