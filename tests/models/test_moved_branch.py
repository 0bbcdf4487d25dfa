"""A script builds its model from a branch's newest commit, which may not be its run's."""

import pytest

import samebits
from samebits import Job, Refused, Train
from samebits.data import Zipf
from tests.data.test_pinned_sources import FIRST, NAME, SECOND, digests, hub  # noqa: F401
from tests.models.folders import edit_config


def job_of(frozen=False, **keys):
    model, weights = samebits.pretrained(NAME, **keys)
    if frozen:
        model.embed.requires_grad_(False)
    return Job(model, Zipf(seq=4, vocab=409), Train(2, 2), weights=weights)


@pytest.fixture
def move(tmp_path, hub):  # noqa: F811
    edit_config(tmp_path / "cache/models--lab--model/snapshots" / SECOND, rms_norm_eps=1e-3)
    hub("main", FIRST)
    return lambda: hub("main", SECOND)


@pytest.mark.slow
@pytest.mark.parametrize("imported", [False, True])
def test_a_script_resumes_and_replays_with_its_runs_commit(tmp_path, move, imported):
    for commit in (FIRST, SECOND) if imported else ():
        folder = tmp_path / "cache/models--lab--model/snapshots" / commit
        edit_config(folder, model_type="granite", architectures=["GraniteForCausalLM"])
    samebits.train_reference(job_of(), tmp_path / "whole")
    samebits.train_reference(job_of(), tmp_path / "run", until=1)
    move()
    samebits.train(job_of(), tmp_path / "run", ranks=1)
    assert digests(tmp_path / "run") == digests(tmp_path / "whole")
    assert samebits.replay(tmp_path / "run", job=job_of(), ranks=1).ok


@pytest.mark.slow
def test_a_script_that_changes_the_model_is_told_the_commit(tmp_path, move):
    run = tmp_path / "run"
    samebits.train_reference(job_of(frozen=True), run, until=1)
    move()
    with pytest.raises(Refused, match=f'revision="{FIRST}"'):
        samebits.train(job_of(frozen=True), run, ranks=1)
    with pytest.raises(Refused, match=f'revision="{FIRST}"'):
        samebits.replay(run, job=job_of(frozen=True), ranks=1)
    samebits.train(job_of(frozen=True, revision=FIRST), run, ranks=1)
    assert len(digests(run)) == 2
