"""Every reader honours the steps and checkpoints that a wrong result has voided."""

import json

import msgspec
import pytest
from msgspec.structs import replace

import samebits
from samebits.audit import scratch
from samebits.audit.facts import gather
from samebits.audit.page import render
from samebits.cluster.events import Notice, Saved
from samebits.cluster.host.launch import News
from samebits.cluster.protocol.juries import Turns
from samebits.cluster.protocol.messages import Finding, Outcome
from samebits.cluster.protocol.rulings import judge
from samebits.cluster.protocol.wrong_hosts import void_for_finding
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.hashed import encode_hashed
from samebits.store.log import appending
from samebits.store.log.entries import Generation, Redone, Retired, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import Record, entry_name
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Passed, Suspect
from samebits.trust.rechecks import Agreement, Dispute
from samebits.trust.unproven import open_voids
from tests import jobs
from tests.audit.runs import command
from tests.audit.test_report import HOSTILE


def go_on(log, hostnames, steps, cleared=None):
    """A generation of these hosts logs `steps`, with a sweep that clears up to `cleared`."""
    hosts = tuple(Host(f"{name}-1", 1, hostname=name) for name in hostnames)
    number = log.state.generation + 1
    assert log.append(Generation(number, hosts[0].name, hosts, log.state.latest))
    assert log.append(Steps(number, tuple(steps), Passed(10, cleared)))


def recheck(log, hostnames):
    """A generation of these hosts finds every committed step right."""
    number, last = log.state.generation + 1, log.state.step
    assert log.append(Generation(number, "", (), log.state.latest, workers=tuple(hostnames)))
    assert log.append(Redone(agreed=Agreement(1, last, last)))


def void(log, step, *hostnames):
    hosts = tuple(Suspect(f"{name}-1", name, len(hostnames) == 1) for name in hostnames)
    finding = Finding(log.state.generation, step, hosts, f"Blame {' '.join(hostnames)}.")
    assert log.append(void_for_finding(finding, log.state))


@pytest.fixture
def job():
    return jobs.small_job()


@pytest.fixture
def log(job, tmp_path):
    """Twelve steps, saved every second one, of which host b was last cleared at step 5."""
    run, saving = tmp_path / "run", {"checkpoint.keep_every": 2}
    samebits.train_reference(job, run, overrides=saving)
    log = RunLog.open(run)
    hosts = tuple(Host(f"{name}-1", 1, hostname=name) for name in "abc")
    assert log.append(Generation(2, "a-1", hosts, log.checkpoint(2), retention=log.state.retention))
    assert log.append(Steps(2, tuple(log.steps()[2:]), Passed(30, 5)))
    return log


@pytest.mark.parametrize("collected", [False, True])
def test_nothing_loads_a_voided_checkpoint(log, job, tmp_path, collected):
    run, steps = log.store.url, log.steps()
    void(log, 11, "b")
    if collected:
        collect_garbage(log.store, log.state)
    assert len(log.store.list("checkpoints")) == 6
    assert samebits.committed_steps(run) == steps[:5]
    for read in (
        lambda: samebits.fork(run, job, tmp_path / "fork", step=8),
        lambda: samebits.state_dict(run, step=8),
        lambda: samebits.export(run, tmp_path / "out", step=8),
        lambda: samebits.inspect(run, 8),
        lambda: samebits.replay(run, 7, 8),
    ):
        with pytest.raises(samebits.Refused, match="step"):
            read()
    with pytest.raises(samebits.Refused, match=r"Step 4 .* is unproven"):
        samebits.fork(run, job, tmp_path / "fork")
    assert samebits.fork(run, job, tmp_path / "fork", step=2)[0].step == 2
    found = samebits.verify(run)
    assert found.problems == () and found.checkpoints == (2, 4)
    assert found.unproven == ("host b-1 computes wrongly, and nothing has checked step 3 since.",)
    assert found.notes == (
        "Blame b. Steps 6 to 12 are voided. The files of 4 kept checkpoints are set aside.",
    )
    redone = []
    samebits.train_reference(job, run, on_step=redone.append)
    assert [r.digest for r in redone] == [r.digest for r in steps[4:]]
    assert samebits.replay(run, job=job, ranks=1).ok and samebits.verify(run).ok


def test_a_void_deletes_no_full_checkpoint_whether_or_not_it_was_kept_for_good(
    job, tmp_path, monkeypatch
):
    monkeypatch.setenv("NODE_NAME", "b")
    saving = {"checkpoint.every": 2, "checkpoint.keep_every": 4, "checkpoint.keep": 9}
    samebits.train_reference(job, tmp_path, overrides=saving)
    log = RunLog.open(tmp_path)
    files = {c.step: sorted((tmp_path / c.folder).iterdir()) for c in log.state.checkpoints}
    before = {file: file.read_bytes() for step in (4, 6, 8, 10, 12) for file in files[step]}
    void(log, 3, "b")
    collect_garbage(log.store, log.state)
    assert [step for step, found in files.items() if found[0].exists()] == [2, 4, 6, 8, 10, 12]
    monkeypatch.setenv("NODE_NAME", "a")
    samebits.train_reference(job, tmp_path)
    assert {file: file.read_bytes() for file in before} == before


def test_a_step_may_differ_from_its_voided_try(log):
    steps = log.steps()
    void(log, 11, "b")
    other = replace(steps[5], digest="0" * 64)
    recheck(log, "acd")
    go_on(log, "acd", [steps[4], other])
    assert log.steps() == [*steps[:5], other] == list(log.steps_after(0).values())
    assert samebits.verify(log.store.url).ok


def test_release_0_1_0_may_write_after_a_void_and_leave_no_damage(log, monkeypatch):
    """It knows nothing of spot checks, and drops them from the state."""
    monkeypatch.setattr(appending, "with_rechecks", lambda entry, state: entry)
    void(log, 11, "b")
    samebits.rewind(log.store.url, 4)
    log.store.delete("checkpoints/.voids")  # No release wrote notes while that one could follow.
    name = entry_name(log.state.entries)
    plain = json.loads(log.store.read(name))
    del plain["hash"], plain["format"], plain["state"]["checks"]
    for key in "retention", "quarantined", "streaks":
        del plain["state"]["current"][key]
    for host in plain["state"]["current"]["hosts"]:
        del host["hostname"]
    log.store.replace(name, encode_hashed(msgspec.convert(plain, Record))[0])
    assert samebits.verify(log.store.url).ok and samebits.status(log.store.url).step == 4


@pytest.mark.slow
def test_status_names_the_host_until_it_is_readmitted(log):
    run = log.store.url
    void(log, 11, "b")
    shown = command("status", run).stdout
    assert "Blame b. Steps 6 to 12 are voided." in shown and "30 passed" in shown
    assert f"b, left out, until `samebits readmit {run} b`" in shown
    refused = command("readmit", run, "a")
    assert refused.returncode == 2 and "Those that are: b." in refused.stderr
    assert command("readmit", run, "b-1").stdout == "Readmitted b.\n"
    checks = json.loads(command("status", run, "--json").stdout)["spot_checks"]
    assert "suspects" not in checks and len(checks["faults"]) == 1


@pytest.mark.parametrize("by_a_void", [True, False])
def test_what_was_retired_just_before_a_void_of_its_step_is_swept(log, by_a_void):
    """A rewind's steps may be sound, so their folders stay until the run has passed them."""
    retired, others = log.checkpoint(8), set(log.store.list("checkpoints"))
    others.remove(retired.folder.partition("/")[2])
    assert log.append(Retired((retired,)))
    if by_a_void:
        void(log, 11, "b")
    else:
        assert log.append(Rewound(4, "test"))
    collect_garbage(log.store, log.state)
    assert log.state.saved == 4 and others <= set(log.store.list("checkpoints"))
    assert bool(log.store.files(retired.folder)) != by_a_void


def test_a_difference_that_nobody_can_settle_shows_as_a_failure(log):
    void(log, 11, "a", "b")
    found = samebits.status(log.store.url)
    assert (found.condition, found.step, found.saved) == ("failed", 5, 4)
    assert "at least three hosts" in found.cause


@pytest.mark.parametrize("auditor_is_wrong", [True, False])
def test_a_replays_difference_counts_only_once_its_hosts_are_cleared(
    log, job, monkeypatch, auditor_is_wrong
):
    right = log.steps()
    other = [*right[:5], *(replace(record, digest="0" * 64) for record in right[5:8])]

    def hosts(job, settings, store, ranks, on_event, **_):
        own = RunLog(store)
        own.start(job.spec.encode())
        go_on(own, "abc", other, cleared=4)
        for event in *other, Saved(8):
            on_event(event)
        if auditor_is_wrong:
            void(own, 8, "b")
            go_on(own, "acd", right)
            return Outcome(12, 12, "finished")
        go_on(own, "abc", other, cleared=6)
        on_event(Saved(8))
        pytest.fail("The replay went on past a difference that was cleared.")

    monkeypatch.setattr(scratch, "run_hosts", hosts)
    found = samebits.replay(log.store.url, job=job, ranks=3, hosts=3)
    assert (found.ok, found.equal) == ((True, 12) if auditor_is_wrong else (False, 5))


@pytest.mark.parametrize("cleared", [10, None], ids=["the host left", "the stretch ended"])
@pytest.mark.parametrize(
    ("tries", "result"),
    [
        ("1--", "equal"),
        ("1-1", "undecided"),
        ("11-", "undecided"),
        ("111", "differs"),
        ("122", "differs"),
        ("1211", "differs"),
        ("11212", None),
        ("12345", None),
    ],
)
def test_a_replay_accuses_the_run_only_if_two_tries_agree(
    log, job, monkeypatch, cleared, tries, result
):
    right, left = log.steps(), list(tries)

    def hosts(job, settings, store, ranks, on_event, **_):
        own, kind = RunLog(store), left.pop(0)
        own.start(job.spec.encode())
        other = [*right[:5], *(replace(record, digest=kind * 64) for record in right[5:])]
        steps = right if kind == "-" else other
        go_on(own, "abc", steps[:7], cleared=4)
        go_on(own, "acd", steps, cleared=cleared)
        return Outcome(12, 12, "finished")

    monkeypatch.setattr(scratch, "run_hosts", hosts)
    if result:
        found = samebits.replay(log.store.url, job=job, ranks=3, hosts=3)
        assert (found.result, found.equal) == (
            result,
            {"equal": 12, "undecided": 11}.get(result, 5),
        )
    else:
        with pytest.raises(samebits.Diverged, match="says nothing about the run"):
            samebits.replay(log.store.url, job=job, ranks=3, hosts=3)
    assert not left


def test_a_host_waits_in_no_try_that_the_others_have_left(log, job, monkeypatch):
    right = log.steps()
    other = [*right[:5], *(replace(record, digest="0" * 64) for record in right[5:8])]

    def hosts(job, settings, store, ranks, on_event, repeats_notices=False, **_):
        own, news = RunLog(store), News(on_event, repeats_notices)
        own.start(job.spec.encode())
        news.add(waiting := Notice("Waiting for more hosts."))
        go_on(own, "abc", other, cleared=6)
        news.add(waiting)
        pytest.fail("It waits for ever.")

    monkeypatch.setattr(scratch, "run_hosts", hosts)
    assert samebits.replay(log.store.url, job=job, ranks=3, hosts=3).difference.step == 6


def test_the_advised_replay_begins_at_the_first_step_that_nothing_has_checked(job, tmp_path):
    steps = []
    samebits.train_reference(job, tmp_path / "whole", on_step=steps.append)
    log = RunLog(samebits.store.open_store(tmp_path / "run"))
    log.start(job.spec.encode())
    go_on(log, "abc", steps[:4], cleared=2)
    go_on(log, "ab", steps, cleared=9)

    def advice(step):
        (turns := Turns()).note(step, jury := frozenset("d"))
        redo = Dispute(step, "It differs.", (("d-0", "d"),))
        return judge(log.state, None, redo, jury, turns).failure.text

    assert "--from 3 --to 11`" in advice(11) and "--to 10" not in advice(11)
    assert "--from 1 --to 8`" in advice(8)  # Sweeps had passed it, so they prove nothing.


def test_the_report_clears_a_step_only_once_all_its_hosts_have_passed(job, tmp_path):
    steps = []
    samebits.train_reference(job, tmp_path / "whole", on_step=steps.append)
    log = RunLog(samebits.store.open_store(tmp_path / "run"))
    log.start(job.spec.encode())

    def spans():
        checks = gather(log.store.url).spot_checks
        found = [[(s.first, s.last) for s in each] for each in (checks.cleared, checks.not_cleared)]
        assert list(samebits.status(log.store.url).unchecked) == found[1]
        return found

    go_on(log, ["a", "b", HOSTILE], steps[:4], cleared=2)
    assert spans() == [[(1, 2)], [(3, 4)]]
    go_on(log, ["a", HOSTILE], steps[:9], cleared=7)
    assert spans() == [[(1, 2), (5, 7)], [(3, 4), (8, 9)]]
    assert "followed steps 3 to 4, 8 to 9" in command("status", log.store.url).stdout
    void(log, 9, HOSTILE)
    assert spans() == [[(1, 2), (5, 7)], [(3, 4)]]
    go_on(log, "ab", steps, cleared=10)
    assert spans() == [[(1, 10)], [(11, 12)]]
    page = render(gather(log.store.url))
    assert "30 spot checks passed, and 1 wrong result found" in page and "8 to 9" in page
    assert "<script>" not in page


@pytest.mark.parametrize("has_passed_it", [True, False])
def test_a_rewind_neither_reopens_a_void_nor_ends_one(log, has_passed_it):
    run, steps = log.store.url, log.steps()
    void(log, 11, "b")
    if has_passed_it:
        recheck(log, "ac")
        go_on(log, "ac", steps[4:8])
    samebits.rewind(run, 3)
    assert samebits.verify(run).ok == has_passed_it
    go_on(RunLog.open(run), "ac", steps[2:3])
    assert len(open_voids(RunLog.open(run).state)) == (not has_passed_it)
    go_on(RunLog.open(run), "ac", steps[2:4])  # A new step, though before the void's.
    assert not open_voids(RunLog.open(run).state)
    assert samebits.verify(run).ok == has_passed_it  # Only a recheck proves a step.
