"""Schedules, rates for groups, and skipped steps."""

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from samebits.optim import schedules
from samebits.reference.trainer import Reference
from tests import jobs
from tests.jobs import small_job

POINTS = [[2, 0.5], [4, 1], [8, 0.2], [9, 0.6]]


def rates(**changes):
    spec = small_job(optimizer__lr=2, **changes).spec
    return [schedules.learning_rate(spec, step) for step in range(1, 13)]


def test_wsd_warms_up_stays_and_falls_over_its_last_steps():
    found = rates(schedule__kind="wsd", schedule__decay=4, schedule__final=0)
    assert found == [0.5, 1, 1.5, 2, 2, 2, 2, 2, 1.5, 1, 0.5, 0]


def test_a_piecewise_schedule_joins_its_points_and_is_level_outside_them():
    found = rates(schedule__kind="piecewise", schedule__points=POINTS, schedule__warmup=0)
    assert found == pytest.approx([1, 1, 1.5, 2, 1.6, 1.2, 0.8, 0.4, 1.2, 1.2, 1.2, 1.2])


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"schedule__kind": "wsd"}, "schedule.decay"),
        ({"schedule__decay": 3}, "wsd"),
        ({"schedule__kind": "piecewise"}, "schedule.points"),
        ({"schedule__kind": "piecewise", "schedule__points": POINTS}, "no warmup"),
        (
            {
                "schedule__kind": "piecewise",
                "schedule__points": POINTS[::-1],
                "schedule__warmup": 0,
            },
            "must rise",
        ),
        ({"optimizer__groups": [{"match": "embed.*"}]}, "needs a weight_decay or an lr"),
    ],
)
def test_keys_that_do_not_fit_together_are_refused(changes, message):
    with pytest.raises(Refused, match=message):
        small_job(**changes)


def weights_after_a_step(**changes):
    reference = Reference(small_job(**changes))
    reference.step()
    return {name: arrays[0].tobytes() for name, arrays in reference.arrays.items()}


def test_a_group_moves_at_its_own_rate_and_keeps_the_decay_of_another():
    decay = {"match": "embed.*", "weight_decay": 0.5}
    slow, fast = (
        weights_after_a_step(optimizer__lr=lr, optimizer__groups=[decay]) for lr in (1, 3)
    )
    groups = [{"match": "embed.*", "lr": 3}, decay]
    mixed = weights_after_a_step(optimizer__lr=1, optimizer__groups=groups)
    assert mixed == {name: (fast if name.startswith("embed.") else slow)[name] for name in slow}
    assert slow != mixed != fast


@pytest.mark.slow
def test_listed_steps_change_nothing_in_any_layout_and_later_ones_keep_their_rows(tmp_path):
    job = small_job(train__skip=[3, 7])
    reference = Reference(job)
    expected = [reference.step() for _ in range(12)]
    samebits.train(job, tmp_path, ranks=4, tp=2, hosts=2, until=3)
    samebits.train(job, tmp_path, ranks=3)
    steps = samebits.committed_steps(tmp_path)
    assert [(s.loss, s.digest) for s in steps] == [(s.loss, s.digest) for s in expected]
    assert [step.step for step in steps if step.skipped] == [3, 7]
    assert steps[1].digest == steps[2].digest != steps[3].digest
    assert job.spec.rows(4) == small_job().spec.rows(4)


def test_a_listed_step_may_hold_a_row_that_is_not_finite(tmp_path):
    class Line(samebits.nn.Module):
        def __init__(self):
            self.layer = samebits.nn.Linear(2, 1)

        def forward(self, batch):
            return self.layer(batch["x"]).square().mean()

    x = np.full((4, 2), np.nan, np.float32)
    samebits.train(
        samebits.Job(Line(), {"x": x}, samebits.Train(1, 4, skip=(1,))), tmp_path, ranks=2
    )
    assert [(step.skipped, step.loss) for step in samebits.committed_steps(tmp_path)] == [
        (True, None)
    ]


def test_a_decay_that_overlaps_the_warm_up_is_refused():
    with pytest.raises(Refused, match="take 13 steps together"):
        small_job(schedule__kind="wsd", schedule__decay=9)


@pytest.mark.slow
def test_a_fork_says_so_only_if_it_makes_the_rate_jump(tmp_path, recwarn):
    parent = tmp_path / "parent"
    for until in (2, 11):
        samebits.train_reference(small_job(), parent, until=until)
    samebits.fork(parent, small_job(train__skip=[5]), tmp_path / "in-the-warm-up", step=2)
    samebits.fork(parent, small_job(train__seed=1), tmp_path / "near-the-end")
    assert not [each for each in recwarn if "learning rate" in str(each.message)]
    with pytest.warns(UserWarning, match="rate of embed.weight jumps from"):
        groups = [{"match": "embed.*", "lr": 1}]
        samebits.fork(parent, small_job(optimizer__groups=groups), tmp_path / "group")
    sets = [f"--set={key}={value}" for key, value in (jobs.SMALLER | {"train.steps": 99}).items()]
    shown = jobs.samebits("fork", parent, jobs.TINY, "--run", tmp_path / "longer", *sets)
    assert shown.returncode == 0
    assert shown.stderr.startswith("samebits: The learning rate jumps from")
