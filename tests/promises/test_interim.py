"""Without increments, the check allows an interim save only for a documented cause."""

import pytest

from tests.promises import check
from tests.promises.test_allowances import history_of, saved

SCORED = "eval.every = 7"
NOTICE = {"name": "SIGTERM", "client": 0, "at": 10}


def start(number=1, step=100, **more):
    loaded = {"step": step, "generation": 1}
    return {"type": "generation", "number": number, "checkpoint": loaded} | more


def trained(step, generation=1):
    return {"type": "steps", "generation": generation, "records": [{"step": step}]}


def is_allowed(*entries, config="", seconds=20, faults=(), exits=(), is_fed=False):
    """The entries follow a save of step 100, and take so many `seconds`."""
    first = start(0) | {"checkpoint": None}
    history = history_of([first, saved(100), *entries])
    history.job["config"], history.of["exit"] = config, exits
    history.is_fed = is_fed
    history.faults = lambda *names: [fault for fault in faults if fault["name"] in names]
    history.ledger.not_before, history.ledger.not_after = lambda _: 0, lambda _: seconds
    complaints = list(check.resumes_use_the_last_sound_checkpoint(history))
    assert all("interim" in each for each in complaints)
    return not complaints


def interim_at(step, **settings):
    return start(settings=settings), trained(step), saved(step, interim=True)


def test_one_may_come_just_before_a_held_out_pass_that_can_be_long():
    assert is_allowed(*interim_at(118), config=SCORED)
    assert not is_allowed(*interim_at(118))
    assert not is_allowed(*interim_at(118), config=SCORED, seconds=4)
    assert not is_allowed(*interim_at(117), config=SCORED)
    assert not is_allowed(*interim_at(119), config=SCORED)


def test_a_save_that_the_user_asked_for_is_never_one():
    assert is_allowed(*interim_at(160), config=SCORED)
    assert not is_allowed(*interim_at(160, **{"checkpoint.every": 20}), config=SCORED)
    assert not is_allowed(*interim_at(1000), config=SCORED)


@pytest.mark.parametrize("kind", ["unsaved", "lost"])
def test_early_ones_follow_three_lost_generations_and_end_with_their_steps(kind):
    def redone(times, *steps):
        saves = [each for step in steps for each in (trained(step, 2), saved(step, interim=True))]
        return is_allowed(start(), trained(110), start(2, setbacks={kind: times}), *saves)

    assert redone(3, 101, 109, 112)
    assert not redone(2, 101)
    assert not redone(3, 101, 110, 112)


def test_one_may_rescue_the_last_steps_for_a_leaver():
    assert is_allowed(*interim_at(105), faults=[NOTICE])
    assert not is_allowed(*interim_at(105), faults=[NOTICE | {"name": "SIGKILL"}])
    assert not is_allowed(*interim_at(105), faults=[NOTICE | {"at": 21}])
    assert not is_allowed(*interim_at(105), faults=[NOTICE], exits=[{"client": 0, "at": -1}])
    assert not is_allowed(*interim_at(105), trained(108), faults=[NOTICE])


def test_one_may_rescue_a_feeds_steps_from_a_callback_that_outlasts_the_watchdog():
    entries = interim_at(105, **{"cluster.watchdog": 8})
    assert is_allowed(*entries, is_fed=True)
    assert not is_allowed(*entries)
    assert not is_allowed(*entries, is_fed=True, seconds=8)
    assert not is_allowed(*entries, trained(108), is_fed=True)
    assert not is_allowed(*interim_at(105), is_fed=True)


def test_only_an_amendment_of_the_period_excuses_a_save_at_its_multiple():
    entries = {"type": "amended"}, *interim_at(160, **{"checkpoint.every": 20})

    def is_allowed_after(change):
        return is_allowed(*entries, config=SCORED, faults=[{"name": "amend", "change": change}])

    assert is_allowed_after({"checkpoint.every": 11})
    assert not is_allowed_after({"optimizer.lr": 0.1})
