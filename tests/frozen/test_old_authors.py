"""A stored Bloom filter still finds the machines that computed a run's early steps."""

import shutil

import pytest

import samebits
from tests.compat.test_old_unproven_steps import unproven_after_a_failed_self_test
from tests.frozen import disputed, undecided
from tests.frozen.later_runs import steps_of
from tests.frozen.old_authors import STORED
from tests.frozen.test_later_runs import assert_opens_whole


def test_it_opens_whole_and_resumes(tmp_path):
    assert_opens_whole(STORED)
    run = shutil.copytree(STORED, tmp_path / "run")
    samebits.train_reference(disputed.STORED / "job.toml", run)
    assert steps_of(run) == (undecided.STORED / "steps.txt").read_text()


@pytest.mark.parametrize(("machine", "steps"), [("a", {1, 2, 3, 4}), ("newcomer", set())])
def test_a_machine_in_the_filter_answers_for_its_steps(tmp_path, machine, steps):
    run = shutil.copytree(STORED, tmp_path / "run")
    assert unproven_after_a_failed_self_test(run, machine) == steps
