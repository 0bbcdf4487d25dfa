"""Ten thousand random schedules of faults, and proof that they would find bugs."""

import pytest

from samebits.cluster.host import store_client
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import requests
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.election import Election
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.store.checkpoints import commit
from samebits.store.checkpoints import deletion as sweep
from samebits.store.checkpoints import manifests as checkpoints
from samebits.store.log import rules
from samebits.store.log.entries import Steps
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.schedules import make_world, run

SCHEDULES = 10_000
CHUNK = 250


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, SCHEDULES, CHUNK))
def test_the_promises_hold_and_training_goes_on(first):
    for seed in range(first, first + CHUNK):
        try:
            run(make_world(seed))
        except Exception as error:
            error.add_note(f"To see it again: python -m tests.cluster.simulation.schedules {seed}")
            raise


def history(seed):
    run(world := make_world(seed))
    return world.now, world.promises.generations, world.promises.logged


def test_a_seed_gives_one_history():
    assert history(5) == history(5) != history(6)


@pytest.mark.slow
def test_the_schedules_reach_every_kind_of_recovery():
    causes = " ".join(g.cause for seed in range(300) for g in history(seed)[1])
    kinds = ["died", "was silent", "fell silent", "was killed", "was paused", "stuck", "damaged"]
    kinds += ["lost touch", "could reach only", "link timed out", "left", "joined", "resumed"]
    assert [kind for kind in kinds if kind not in causes] == []


def no_fence(patch):
    """A leader that finds its slot taken moves on to the next, and the fold lets it."""
    answer = store_client.StoreClient._answer

    def push_in(self, request):
        if isinstance(request, requests.Append) and isinstance(request.entry, Steps):
            self._log = RunLog(self._store)
            request = requests.Append(self._log.state.entries, request.entry)
        return answer(self, request)

    patch(store_client.StoreClient, "_answer", push_in)
    patch(rules, "_require", lambda holds, problem: None)


def a_lost_slot_counts_as_won(patch):
    def append(self, entry, then):
        def written(state):
            self.state = state or fold(self.state, entry)
            then()

        self.ask(requests.Append(self.state.entries, entry), written)

    patch(LogWriter, "append", append)


def commit_at_the_first_part(patch):
    """Even with the right digest, as when a step is redone."""
    add = CommitTracker.add

    def eager(self, host, report, now):
        step = self.whole_step + 1
        if isinstance(report, m.Stepped) and report.record.step == step and step in self._logged:
            self.steps.append(m.StepRecord(step, 1.0, 1.0, 1, 0.1, self._logged[step].digest))
            self.whole_step, self.digests[step] = step, self._logged[step].digest
        add(self, host, report, now)

    patch(CommitTracker, "add", eager)


def show_steps_before_they_are_logged(patch):
    append = LogWriter.append

    def hasty(self, entry, then):
        if isinstance(entry, Steps):
            then()
        append(self, entry, then)

    patch(LogWriter, "append", hasty)


def save_with_a_shard_missing(patch):
    def first_part(self):
        return next(([*p.values()] for s, p in self._written.items() if s <= self.committed), [])

    patch(CommitTracker, "whole_checkpoint", first_part)
    for module in (checkpoints, commit):
        patch(module, "problem_with", lambda manifest, blocks: None)


def delete_whatever_is_not_committed(patch):
    def unknown(state, step, generation, is_increment):
        return all((c.step, c.generation) != (step, generation) for c in state.checkpoints)

    patch(sweep, "is_garbage", unknown)


def resume_from_the_oldest_checkpoint(patch):
    patch(FailurePolicy, "checkpoint", lambda self, state: next(iter(state.checkpoints), None))


def never_give_up_on_a_silent_host(patch):
    beat = Membership.beat

    def trusting(self, *heartbeat):
        for member in self.members.values():
            member.heard = self._context.now
        beat(self, *heartbeat)

    patch(Membership, "beat", trusting)


def never_let_a_lease_lapse(patch):
    def note(self, lease):
        self._lease, self._seen_at = lease, self._context.now

    patch(Election, "_note", note)


def only_cost_a_save(world, error):
    """The job may notice a deleted shard before its commit. The search must find worse."""
    causes = (each.cause for each in world.promises.generations)
    return "lost a step" in str(error) and any("The store has lost" in cause for cause in causes)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant", "finding"),
    [
        (no_fence, "a replaced leader committed steps"),
        (a_lost_slot_counts_as_won, "unlogged|before it was committed|before they were in the log"),
        (commit_at_the_first_part, "committed before all had applied it"),
        (show_steps_before_they_are_logged, "an unlogged step was shown"),
        (save_with_a_shard_missing, "not whole and right"),
        (delete_whatever_is_not_committed, "not whole and right|a kept checkpoint was deleted"),
        (resume_from_the_oldest_checkpoint, "didn't resume from the last whole checkpoint"),
        (never_give_up_on_a_silent_host, "did not go on"),
        (never_let_a_lease_lapse, "did not go on"),
    ],
)
def test_a_planted_bug_is_found(plant, finding, monkeypatch):
    plant(monkeypatch.setattr)
    with pytest.raises(Broken, match=finding):
        for seed in range(SCHEDULES):
            try:
                run(world := make_world(seed))
            except Broken as error:
                if not (
                    plant is delete_whatever_is_not_committed and only_cost_a_save(world, error)
                ):
                    raise
