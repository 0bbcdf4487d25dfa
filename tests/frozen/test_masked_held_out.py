"""Release 0.3.0 took masked held-out data, and its runs go on with it."""

import shutil

import pytest

import samebits
from tests.frozen.callers_rows import STEPS, STORED, Line, digests, masked


def job():
    data, other = masked(), {name: values + 1 for name, values in masked().items()}
    data["x"] = data["x"].data
    sets = {"held_out": samebits.hold_out(other, 2)[1], "held_out_sets": {"all": other}}
    sets["held_out_sets"]["mixed"] = samebits.Mixture(one=(other, 1))
    return samebits.Job(Line(), data, samebits.Train(STEPS, 2), **sets)


@pytest.mark.slow
def test_it_replays_forks_and_resumes(tmp_path):
    run = shutil.copytree(STORED / "masked", tmp_path / "run")
    assert samebits.replay(run, job=job(), plain=True).ok
    samebits.fork(run, job(), fork := tmp_path / "fork")
    samebits.train_reference(job(), fork)
    samebits.train_reference(samebits.stored_job(run, masked(), held_out=masked()), run, until=3)
    samebits.train_reference(job(), run)
    assert digests(run) == (STORED / "masked.txt").read_text()
    assert digests(run).endswith(digests(fork))


def test_a_new_run_refuses_it(tmp_path):
    with pytest.raises(samebits.Refused, match="has masked values"):
        samebits.train_reference(job(), tmp_path)
