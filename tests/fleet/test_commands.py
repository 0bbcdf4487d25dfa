"""A user's commands and signals, on a fleet of real processes."""

import signal
import sys

import pytest

import samebits
from samebits.audit.facts import gather
from samebits.store import open_store
from samebits.store.evidence.findings import _was_made_in
from samebits.store.log.entries import Members
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage
from samebits.trust.authors import authors_of
from samebits.trust.faults import Finding, Suspect
from tests.cluster.real import reference_digest
from tests.fleet.real import processes_of, signal_all

pytestmark = pytest.mark.slow


def end(run):
    for host in run.launchers:
        host.terminate()
    for host in run.launchers:
        assert "Traceback" not in host.ends_with(75)


def test_readers_know_the_hosts_that_came_and_went(run):
    leader, lost = run.begin(2)
    joiner, lost_name = run.join(1), run.name_of(lost)
    run.works_on([leader, lost, joiner])
    signal_all(signal.SIGKILL, lost)
    run.works_on([leader, joiner])
    names = [run.name_of(leader), run.name_of(joiner)]

    status = samebits.status(run.url)
    assert [host.name for host in status.current.hosts] == names
    assert [speed.name for speed in status.speeds] == names and len(status.compute) == 2
    assert status.condition == "training" and 0 < status.shares["kept"] < 1
    shown = run.adopt([sys.executable, "-m", "samebits", "status", run.url]).ends_with(0)
    assert "2 ranks on 2 hosts" in shown and names[1] in shown and f"{lost_name}," not in shown

    run.stop()
    report = gather(run.url, checkpoints=True)
    assert report.verification.ok
    assert names[1] in [host.name for each in report.generations for host in each.joiners]
    events = " ".join(event.text for event in report.events)
    assert f"host {names[1]} joined" in events and f"host {lost_name} died" in events
    steps = [record.step for record in samebits.committed_steps(run.url)]
    assert steps == [*range(1, run.state.step + 1)]
    for name, is_ours in (names[1], True), ("a stranger", False):
        finding = Finding(1, 1, (Suspect(name, "its machine", True),), "")
        assert _was_made_in(open_store(run.url), finding) == is_ours


def test_a_lost_entry_of_members_loses_no_author(run):
    hosts = run.begin(2)
    run.works_on([*hosts, run.join(1)])
    run.stop()
    store, before = open_store(run.url), run.state
    slots = [x.index for x in RunLog(store).history() if isinstance(x.entry, Members)]
    store.delete(entry_name(slots[-1]))
    assert len(skip_damage(store)) == 1
    steps = range(1, before.step + 1)
    assert [authors_of(run.state, x) for x in steps] == [authors_of(before, x) for x in steps]
    run.begin(2)
    run.stop()


def test_an_amendment_gives_the_steps_that_a_replay_does(run):
    run.begin(2)
    samebits.amend(run.url, {"optimizer.lr": 0.01})
    run.wait(lambda: len(set(run.fleets)) > 1, "the next fleet")
    run.takes_steps()
    end(run)
    (amendment,) = run.state.amendments
    assert amendment.after in [each.step for each in run.state.full_checkpoints]
    assert all(run.fleets) and run.redid_nothing()
    assert samebits.replay(run.url, first=1, ranks=1).result == "equal"


def test_a_rewind_redoes_steps_to_the_same_bits(run):
    run.begin(2, checkpoint__every=5, checkpoint__keep=99)
    run.wait(lambda: run.state.saved > 8, "steps to rewind")
    samebits.rewind(run.url, 5)
    run.wait(lambda: len(set(run.fleets)) > 1, "the next fleet")
    run.takes_steps(6)
    run.stop()
    assert all(run.fleets) and samebits.verify(run.url).ok


def test_ctrl_c_saves_every_step_and_the_run_resumes(run):
    job = run.train(2, 2)
    run.takes_steps()
    job.send_signal(signal.SIGINT)
    assert "Traceback" not in job.ends_with(75)
    state = run.state
    assert state.ended.outcome == "stopped" and state.saved == state.step
    run.train(3, 3, f"--until={state.step + 3}").ends_with(0)
    assert run.fleets == [1, 2] and run.redid_nothing()
    run.check()


def test_a_lost_file_is_made_up_for_while_all_processes_go_on(run):
    run.overrides += ("checkpoint.seconds=1e6",)
    hosts = run.begin(2)
    run.wait(lambda: run.state.latest, "an increment")
    before, store = processes_of(*hosts), open_store(run.url)
    # A new base may just have come.
    while not any("the store had lost a file" in x and ".shard" in x for x in run.causes):
        folder = run.state.latest.folder
        for name in [name for name in store.files(folder) if name.endswith(".shard")][:1]:
            store.delete(f"{folder}/{name}")
        run.takes_steps(4)
    assert processes_of(*hosts) == before and len(set(run.fleets)) == 1
    run.stop()


def test_a_step_that_is_not_finite_ends_every_host_with_the_references_error(run):
    run.overrides += ("optimizer.lr=1e30", "schedule.warmup=0")
    with pytest.raises(samebits.NonFinite) as expected:
        reference_digest(20, run.overrides)
    output = run.train(2, 2).ends_with(samebits.NonFinite.exit_code)
    assert str(expected.value) in output and all(run.fleets)
