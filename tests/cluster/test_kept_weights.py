"""Survivors keep their working copies, and compute with them while the state is loaded."""

import pytest

from samebits.store.log.entries import Generation
from tests.cluster.real import agent_of, kill, session
from tests.cluster.test_faults_in_passes import logged, notes
from tests.cluster.test_increments import SUMS, with_increments
from tests.cluster.test_kept_state import LARGER, RECIPES, join_one_by_one, last_load

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("recipe", RECIPES)
def test_only_a_joiner_is_sent_any_weights(run, recipe):
    run.overrides = (*RECIPES[recipe], *LARGER, "layout.tp=1")
    *_, leaver = join_one_by_one(run, 2, 1, 1)
    joined = last_load(run)
    assert joined.computing and joined.kept > joined.sent > 0
    leaver.terminate()
    leaver.ends_with(75)
    run.goes_on(2)
    left = last_load(run)
    assert left.computing and left.kept and not left.sent
    assert len(run.entries(Generation)) == 4
    run.stop()


def test_a_join_after_the_first_step_blames_no_host(run):
    """That step's update changes the quanta that the kept copies have for the second."""
    run.overrides = (*RECIPES["delayed"], "layout.tp=1")
    run.trap("hold until abandoned").touch()
    run.trap("notes").touch()
    for _ in range(2):
        run.join(1, "--min-hosts=2", **SUMS)
    run.wait(lambda: notes(run, "Held", 1), "the first step")
    run.join(1, "--min-hosts=2", **SUMS)
    run.wait(lambda: len(run.entries(Generation)) > 1, "the join")
    run.trap("hold until abandoned").unlink()
    run.goes_on(after=1)
    assert [each.checkpoint.step for each in run.entries(Generation)[1:]] == [1], run.causes
    run.stop()


def test_a_leaver_stays_until_weights_have_crossed_a_slow_link(run):
    run.overrides = (*RECIPES["delayed"], "layout.tp=1")
    *_, leaver = join_one_by_one(run, 1, 1, 1)
    run.arm("slow weights", "5")
    leaver.terminate()
    leaver.ends_with(75)
    run.trap("slow weights").unlink()
    run.goes_on(2)
    left = last_load(run)
    assert left.computing and left.kept and not left.sent
    run.stop()


@pytest.mark.parametrize("recipe", RECIPES)
def test_survivors_finish_their_passes_while_the_load_is_held_up(run, recipe):
    run.overrides = (*RECIPES[recipe], "layout.tp=1")
    join_one_by_one(run, 1, 1)
    run.trap("notes").touch()
    old = set(run.wait(lambda: ranks_now(run, 2), "both ranks' notes"))
    run.arm("kept state")
    run.join(1, **SUMS)
    run.caught("kept state")
    loaded = run.state.saved
    run.wait(lambda: len(set(notes(run, "Closed", loaded + 1)) - old) == 2, "survivors' passes")
    assert run.state.step == loaded
    run.release("kept state")
    run.goes_on(3)
    (first,) = (record for record in logged(run) if record.step == loaded + 1)
    assert first.seconds >= max(first.compute) and not first.rows[-1]
    run.stop()


def ranks_now(run, count):
    found = notes(run, "Closed", run.state.step)
    return found if len(found) == count else None


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("flipped", [1, 2])
def test_weights_that_changed_in_memory_reach_no_commit(run, recipe, flipped):
    """Two copies with the same flips agree with each other, so only the state can show them."""
    run.overrides = (*RECIPES[recipe], "layout.tp=1")
    for launcher in join_one_by_one(run, 1, 1)[:flipped]:
        run.arm(f"flip kept weights.{launcher.pid}")
    joiner = run.join(1, **SUMS)
    with_increments(run, 1, after=2)
    assert not last_load(run).computing
    assert ("kept copy" in run.causes[-1]) == (flipped == 2)
    assert len(run.causes) == 2 + flipped
    left_out = {agent_of(host.name) for host in run.state.current.quarantined}
    assert bool(left_out) == (flipped == 2) and left_out.isdisjoint(session(joiner.pid))
    run.stop()


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["adamw in fp32", "adamw in bf16"])
def test_copies_that_another_hosts_update_has_reached_are_not_taken_for_whole(run, recipe):
    """The survivors never begin the update, so both have the same mix of old and new rows."""
    run.overrides = (*RECIPES["adamw in fp32"], f"train.precision={recipe[-4:]}", "layout.tp=1")
    run.trap("save every step").touch()
    lost, *survivors = join_one_by_one(run, 1, 1, 1)
    run.trap("notes").touch()
    run.wait(lambda: len(notes(run, "Step", run.state.step)) == 3, "all ranks' notes")
    run.arm("step")
    run.caught("step")
    run.wait(lambda: len(notes(run, "Step", run.state.saved + 1)) == 3, "all to begin one step")
    step = run.state.saved + 1
    for launcher in survivors:
        run.arm(f"vote.{launcher.pid}", "hang")
    run.release("step")
    run.wait(lambda: notes(run, "Step", step + 1), "one host's update")
    kill(*session(lost.pid))
    for launcher in survivors:
        run.trap(f"vote.{launcher.pid}").unlink()
    run.goes_on(2)
    assert not any("kept copy" in cause for cause in run.causes)
    assert not any(each.quarantined for each in run.entries(Generation))
    run.stop()
