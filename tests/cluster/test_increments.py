"""Jobs with integer sums on real processes, whose every step is a committed checkpoint."""

import signal
from pathlib import Path

import pytest

import samebits
from samebits.store.log.entries import Generation, Retired, Saved
from tests.cluster.real import agent_of, kill, ranks_of, session

pytestmark = pytest.mark.slow

INTEGER = ("train.gradients=integer",)
DELAYED = (*INTEGER, "optimizer.kind=muon", "train.delay=1", "train.precision=int8")
SUMS = {"checkpoint__sums": "true", "checkpoint__every": 1_000_000}


def with_increments(run, count, after=0):
    """The state, once a generation past `after` has committed so many increments."""

    def state_if_so():
        state = run.state
        own = [c for c in state.checkpoints if c.is_increment and c.generation == state.generation]
        return state if state.generation > after and len(own) >= count else None

    return run.wait(state_if_so, f"{count} increments")


def verified(url):
    """The steps of the checkpoints, which must all be intact."""
    found = samebits.verify(url)
    assert found.problems == ()
    return found.checkpoints


def loaded(run):
    return [generation.checkpoint for generation in run.entries(Generation)[1:]]


@pytest.mark.parametrize("overrides", [INTEGER, DELAYED])
def test_kills_and_resizes_go_forward_from_the_base_with_the_references_bits(run, overrides):
    run.overrides = overrides
    launcher = run.train(3, 6, **SUMS)
    state = with_increments(run, 2)
    kill(agent_of(next(h.name for h in state.current.hosts if h.name != state.current.leader)))
    with_increments(run, 1, after=1)
    kill(*session(launcher.pid))
    launcher.ends_with(-signal.SIGKILL)
    generation = run.state.generation
    run.train(1, 3, **SUMS)
    with_increments(run, 1, after=generation)
    run.stop()
    assert {(each.is_increment, each.base) for each in loaded(run)} == {(True, (1, 1))}
    assert verified(run.url)[-1] == run.state.step


def test_a_join_and_a_signal_need_no_full_save_and_redo_no_step(run):
    run.overrides = INTEGER
    first = run.join(2, **SUMS)
    with_increments(run, 1)
    run.join(1, **SUMS)
    with_increments(run, 1, after=1)
    first.terminate()
    first.ends_with(75)
    with_increments(run, 1, after=2)
    run.stop()
    assert run.redid_nothing()
    assert run.state.saved == run.state.step
    full = [each.checkpoint for each in run.entries(Saved) if not each.checkpoint.is_increment]
    assert [each.step for each in full] == [1]


def test_increments_are_committed_while_a_full_save_is_held_up(run):
    run.overrides = INTEGER
    run.train(2, 2, checkpoint__sums="true", checkpoint__every=1_000_000, checkpoint__seconds=2)
    with_increments(run, 1)
    run.arm("shard")
    run.caught("shard")
    before = run.state
    run.wait(lambda: run.state.saved > before.step + 1, "later increments")
    assert run.state.full_checkpoints == before.full_checkpoints
    run.release("shard")
    run.wait(lambda: run.state.latest.base != before.latest.base, "a chain on the new base")
    run.stop()
    verified(run.url)


def test_a_recovery_goes_forward_from_an_interim_save(run):
    run.overrides = DELAYED
    run.trap("interim saves").touch()
    launcher = run.train(2, 2, **SUMS)
    run.wait(lambda: run.state.latest and run.state.latest.base not in (None, (1, 1)), "a new base")
    kill(*session(launcher.pid))
    launcher.ends_with(-signal.SIGKILL)
    run.train(1, 1, **SUMS)
    run.goes_on(1)
    run.stop()
    interim = {each.checkpoint.place for each in run.entries(Saved) if each.checkpoint.interim}
    checkpoint = loaded(run)[-1]
    assert (checkpoint.base or checkpoint.place) in interim


def test_a_damaged_increment_falls_back_to_the_one_before(run):
    run.overrides = INTEGER
    run.train(2, 2, **SUMS)
    with_increments(run, 3)
    run.stop()
    _, before, damaged, *later = run.state.checkpoints
    shard = min(Path(run.url, damaged.folder).glob("*.shard"))
    data = bytearray(shard.read_bytes())
    data[100] ^= 1
    shard.write_bytes(data)
    (problem,) = samebits.verify(run.url).problems
    assert str(shard) in problem
    run.train(2, 3, **SUMS)
    run.wait(lambda: run.state.latest.generation > 1, "a new increment")
    run.stop()
    assert loaded(run)[-1] == before
    assert [each.checkpoints for each in run.entries(Retired)] == [(damaged, *later)]


@pytest.mark.parametrize("waits_for_each_increment", [False, True])
def test_a_lost_file_of_the_chain_gets_a_full_save_and_costs_no_step(run, waits_for_each_increment):
    run.overrides = INTEGER
    if waits_for_each_increment:
        run.trap("save every step").touch()
    run.train(2, 2, **SUMS)
    base = with_increments(run, 1).checkpoints[0]
    min(Path(run.url, base.folder).glob("*.shard")).unlink()
    run.wait(lambda: run.state.latest.base not in (None, base.place), "a chain on a new base")
    run.stop()
    state = run.state
    assert state.generation == 1 and samebits.verify(run.url).checkpoints[-1] == state.step


@pytest.mark.parametrize("overrides", [INTEGER, DELAYED])
def test_so_does_one_that_is_lost_just_as_the_job_stops(run, overrides):
    run.overrides = overrides
    launcher = run.train(2, 2, **SUMS)
    base = with_increments(run, 1).checkpoints[0]
    run.arm("last increment")
    launcher.terminate()
    run.caught("last increment")
    min(Path(run.url, base.folder).glob("*.shard")).unlink()
    run.release("last increment")
    launcher.ends_with(75)
    state = run.state
    assert not state.latest.is_increment and state.saved == state.step


def test_a_chain_goes_forward_across_an_amendment_with_each_steps_own_spec(run):
    run.overrides = INTEGER
    run.train(2, 2, **SUMS)
    with_increments(run, 1)
    run.stop()
    change = "optimizer.lr=0.02", "optimizer.weight_decay=0.5"
    samebits.amend(run.url, overrides=change)
    run.overrides += change
    run.arm("shard")  # The amendment's full save would end the chain.
    launcher = run.train(1, 2, **SUMS)
    run.caught("shard")
    with_increments(run, 1, after=1)
    kill(ranks_of(launcher.pid)[0])
    with_increments(run, 1, after=2)
    launcher.terminate()
    launcher.ends_with(75)
    assert loaded(run)[-1].base == (1, 1) and not run.state.damaged
    verified(run.url)
    samebits.replay(run.url, first=1)
