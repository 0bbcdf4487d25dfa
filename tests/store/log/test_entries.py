from functools import reduce

import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.config import Checkpoints
from samebits.store.checkpoints.retention import is_garbage, save_due, to_retire
from samebits.store.log.entries import (
    Ended,
    Generation,
    Retired,
    Rewound,
    RunState,
    Saved,
    Start,
    Steps,
)
from samebits.store.log.parts import Checkpoint, Illegal, Retention
from samebits.store.log.rules import fold
from samebits.store.log.steps import logged_steps
from tests.store.writer import record_of

START = Start("0" * 64)


def saved(step, generation=1):
    return Checkpoint(step, generation, "", "")


def begin(number, checkpoint=None, keep=2, keep_every=0):
    return Generation(number, "a", (), checkpoint, retention=Retention(keep, keep_every))


def steps(generation, first, last):
    return Steps(generation, tuple(map(record_of, range(first, last + 1))))


def folded(*entries):
    return reduce(fold, entries, RunState())


BASE = (START, begin(1), steps(1, 1, 25), Saved(saved(10)), Saved(saved(20)))


@pytest.mark.parametrize(
    "entries",
    [
        [START],
        [begin(1, saved(20))],
        [begin(3, saved(20))],
        [begin(2)],
        [begin(2, saved(15))],
        [steps(1, 27, 28)],
        [steps(1, 25, 26)],
        [Steps(1, ())],
        [Saved(saved(26))],
        [Saved(saved(20))],
        [Saved(saved(15))],
        [Retired((saved(10), saved(20)))],
        [Retired((saved(5),))],
        [Rewound(26)],
        [begin(2, saved(20)), steps(1, 21, 21)],
        [begin(2, saved(20)), steps(2, 21, 22), Saved(saved(22))],
        [begin(2, saved(20)), Saved(saved(22, 2))],
        [begin(2, saved(20)), Ended(1, "stopped")],
        [Ended(1, "stopped"), steps(1, 26, 26)],
        [Rewound(15), steps(1, 16, 16)],
        [Rewound(15), begin(2, saved(20))],
    ],
)
def test_entries_that_break_a_rule(entries):
    state = folded(*BASE, *entries[:-1])
    with pytest.raises(Illegal):
        fold(state, entries[-1])


def test_redoing_steps_keeps_the_high_water_mark():
    state = folded(*BASE, begin(2, saved(10)), steps(2, 11, 15), Saved(saved(15, 2)))
    assert (state.step, state.position, state.latest) == (25, 15, saved(15, 2))


def test_a_rewind_voids_later_checkpoints_but_they_are_no_garbage():
    state = folded(*BASE, Rewound(15), begin(2, saved(10)))
    assert (state.step, state.checkpoints, state.voided) == (15, (saved(10),), (saved(20),))
    assert not is_garbage(state, 20, 1) and is_garbage(state, 21, 1)


def test_a_fork_cannot_be_rewound_past_its_origin():
    state = folded(Start("0" * 64, origin=saved(30, 0)), begin(1, saved(30, 0)), steps(1, 31, 35))
    assert fold(state, Rewound(30)).latest == saved(30, 0)
    with pytest.raises(Illegal):
        fold(state, Rewound(29))


def test_logged_steps_leaves_out_voided_ones_and_stops_early():
    old = [Steps(1, (record_of(n),)) for n in range(1, 21)]
    entries = iter([steps(2, 11, 12), begin(2), Rewound(14), *reversed(old)])
    assert list(logged_steps(entries, 8, 14)) == [9, 10, 11, 12, 13, 14]
    assert next(entries) == old[7]


def test_retention_goes_by_log_order_across_9_10_and_100():
    state = folded(START, begin(1), steps(1, 1, 100), *(Saved(saved(n)) for n in (9, 10, 99, 100)))
    assert to_retire(state) == (saved(9), saved(10))
    state = reduce(fold, (begin(2, saved(10)), steps(2, 11, 11), Saved(saved(11, 2))), state)
    assert to_retire(state) == (saved(9), saved(10), saved(99))


@given(
    st.integers(2, 4),
    st.integers(1, 30),
    st.lists(st.sampled_from("ssssscccrw"), max_size=200),
    st.randoms(),
)
def test_retention_keeps_a_checkpoint_near_every_step_and_garbage_stays_garbage(
    keep, period, script, random
):
    policy, state = Checkpoints(keep_every=period), folded(START, begin(1, None, keep, period))
    seen, garbage = set(), set()
    for action in script:
        if action in "sc":
            step = state.position + 1
            state = fold(state, steps(state.generation, step, step))
            seen.add((step, state.generation))
            if action == "c" or save_due(step, policy):
                state = fold(state, Saved(saved(step, state.generation)))
                if old := to_retire(state):
                    state = fold(state, Retired(old))
                assert state.latest.step == step
        else:
            if action == "w":
                state = fold(state, Rewound(random.randint(0, state.step)))
            state = fold(state, begin(state.generation + 1, state.latest, keep, period))
        now = {name for name in seen if is_garbage(state, *name)}
        assert garbage <= now
        garbage = now
        assert not garbage & {(c.step, c.generation) for c in state.checkpoints}
        kept = {checkpoint.step for checkpoint in state.checkpoints}
        assert set(range(period, state.step + 1, period)) <= kept
        assert action != "c" or len(kept) <= keep + state.step // period
