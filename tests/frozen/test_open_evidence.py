"""Stored runs with unsettled evidence keep their verdicts, until a sound machine rechecks them."""

import shutil

import pytest

import samebits
from tests.frozen import undecided
from tests.frozen.later_runs import steps_of
from tests.frozen.open_evidence import STORED

FIRST_UNPROVEN = {"disputed": 1, "rewound": 1, "in_doubt": 6, "open_void": 1, "given_up": 5}


@pytest.mark.parametrize("name", FIRST_UNPROVEN)
def test_it_is_intact_but_unproven_and_replays(name):
    found = samebits.verify(STORED / name)
    assert not found.problems and f"step {FIRST_UNPROVEN[name]}" in found.unproven[0]
    assert samebits.replay(STORED / name, plain=True).difference is None


@pytest.mark.parametrize("name", FIRST_UNPROVEN)
def test_another_machine_proves_it_and_resumes_to_the_same_bits(name, tmp_path, monkeypatch):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    monkeypatch.setenv("NODE_NAME", "d")
    samebits.train_reference(STORED / "job.toml", run)
    recipe = STORED if name == "given_up" else undecided.STORED
    assert steps_of(run) == (recipe / "steps.txt").read_text()
    assert samebits.verify(run).ok


@pytest.mark.parametrize("name", FIRST_UNPROVEN)
def test_its_suspect_does_not_prove_it_after_a_rewind(name, tmp_path, monkeypatch):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    samebits.rewind(run, samebits.status(run).step)
    monkeypatch.setenv("NODE_NAME", "b" if name == "in_doubt" else "a")
    with pytest.raises(samebits.Diverged):
        samebits.train_reference(STORED / "job.toml", run)
    assert samebits.verify(run).unproven
