"""An entry whose writer died between its two PUTs, which MinIO may yet forget."""

import time
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

import samebits
from samebits.audit import step_history as history
from samebits.cli.log import command
from samebits.errors import Rejected
from samebits.store import open_store
from samebits.store.backends.s3_requests import Requests
from samebits.store.log.endings import sweep_finished
from samebits.store.log.entries import Retired, Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job
from tests.store.restores.test_forgotten import Power


@pytest.fixture
def power(s3_url, monkeypatch):
    """A run with checkpoints of steps 1 and 2, and a last entry that retires the first."""
    for until in 1, 2:
        samebits.train_reference(small_job(), s3_url, until=until)
    log, power = RunLog.open(s3_url), Power(s3_url, monkeypatch)
    log.append(Retired(()))  # So that it needn't settle the one before.
    power.half_write(log, Retired(log.state.checkpoints[:1]))
    return power


@pytest.mark.slow
def test_status_shows_it_only_once_it_is_durable(power):
    url = power.store.url
    before = samebits.status(url)
    assert before.checkpoints == (1, 2)
    sweep_finished(open_store(url))
    after = samebits.status(url)
    power.cut()
    assert after.checkpoints == (2,) and after.head == RunLog.open(url).head


def test_status_shows_it_once_it_is_old(power, monkeypatch):
    age = Requests.age
    monkeypatch.setattr(Requests, "age", lambda *arguments: age(*arguments) + 61)
    assert samebits.status(power.store.url).checkpoints == (2,)


@pytest.mark.slow
def test_a_backup_on_a_fast_clock_leaves_it_out(power, monkeypatch, tmp_path):
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 90)
    head = samebits.backup(power.store.url, tmp_path / "backup").head
    power.cut()
    assert head == RunLog.open(power.store.url).head


def test_status_shows_the_end_of_a_copy_at_once(power):
    power.store.delete("cluster")
    assert samebits.status(power.store.url).checkpoints == (2,)


@pytest.mark.slow
def test_log_shows_it_only_once_it_is_durable(power):
    def listed():
        return CliRunner().invoke(command, [power.store.url, "--entries"]).output.count("\n")

    entries = RunLog(power.store).state.entries
    assert listed() == entries - 1
    power.store.settled(entry_name(entries - 1))
    assert listed() == entries


@pytest.mark.slow
@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.parametrize(
    "last_step",
    [
        lambda url: len(samebits.committed_steps(url)),
        lambda url: samebits.status(url).step,
        lambda url: samebits.verify(url).step,
    ],
)
def test_a_reader_waits_to_see_whether_a_rewind_lasts(power, monkeypatch, last_step, is_forgotten):
    writer = RunLog(power.store)
    writer.append(Retired(()))
    power.half_write(writer, Rewound(0))
    cuts = [power.cut] if is_forgotten else []
    during_the_wait(power, monkeypatch, lambda: cuts and cuts.pop()(), after=5)
    assert last_step(power.store.url) == (2 if is_forgotten else 0)


def test_no_follower_of_steps_shows_a_rewind_that_is_then_forgotten(power, monkeypatch):
    follower = RunLog(power.store)
    writer = RunLog(power.store)
    writer.append(Retired(()))
    power.half_write(writer, Rewound(0))

    def lose_it_and_go_on():
        power.cut()
        assert writer.append(Retired(()))  # Like a live leader. A new writer would log it again.
        RunLog(power.store).append(Rewound(2))

    polls = [lambda: None, lose_it_and_go_on]
    monkeypatch.setattr(history, "time", SimpleNamespace(sleep=lambda _: polls.pop(0)()))
    shown = next(history.follow(follower))
    assert shown == Rewound(2, rechecks=shown.rechecks)


@pytest.mark.slow
def test_no_audit_names_a_head_that_is_then_forgotten(power, tmp_path):
    url, job = power.store.url, small_job()
    heads = {
        "verify": samebits.verify(url).head,
        "replay": samebits.replay(url, job=job, plain=True).head,
        "fork": samebits.fork(url, job, tmp_path / "fork")[0].head,
    }
    samebits.report(url, tmp_path / "report.html")
    power.cut()
    head = RunLog.open(url).head
    assert heads == dict.fromkeys(heads, head)
    assert head in (tmp_path / "report.html").read_text()


@pytest.mark.slow
def test_verify_takes_the_head_that_its_writer_was_given(power):
    assert samebits.verify(power.store.url, RunLog(power.store).head).ok


def deny_the_marks(power, monkeypatch):
    def denied(*_):
        raise Rejected("It denied access")

    monkeypatch.setattr(type(power.store.backend), "is_settled", denied)


def test_an_auditor_who_may_not_read_the_marks_sees_what_was_reported_done(power, monkeypatch):
    samebits.rewind(power.store.url, 0)
    deny_the_marks(power, monkeypatch)
    during_the_wait(power, monkeypatch, lambda: None)
    with pytest.warns(UserWarning, match="up to a minute"):
        found = samebits.verify(power.store.url)
    assert found.ok and found.step == 0


def during_the_wait(power, monkeypatch, action, after=0):
    """The entry is new until the reader has slept for `after` seconds, and then a minute old."""
    began = next(RunLog(power.store).newest_first()).time
    now = [began]

    def sleep(seconds):
        now[0] += seconds
        if now[0] > began + after:
            action()
            now[0] += 61

    clock = SimpleNamespace(time=lambda: now[0], monotonic=lambda: now[0], sleep=sleep)
    monkeypatch.setattr("samebits.store.log.settling.time", clock)


@pytest.mark.filterwarnings("ignore:These keys")
@pytest.mark.parametrize("audit", ["status", "verify", "replay", "fork"])
def test_and_gets_no_head_that_is_then_forgotten(power, monkeypatch, tmp_path, audit):
    url, job = power.store.url, small_job()
    audits = {
        "status": lambda: samebits.status(url),
        "verify": lambda: samebits.verify(url),
        "replay": lambda: samebits.replay(url, job=job, plain=True),
        "fork": lambda: samebits.fork(url, job, tmp_path / "fork")[0],
    }
    deny_the_marks(power, monkeypatch)
    during_the_wait(power, monkeypatch, power.cut)
    head = audits[audit]().head
    power.cut()
    assert head == RunLog.open(url).head


def test_and_nothing_of_an_entry_that_is_forgotten(power, monkeypatch):
    deny_the_marks(power, monkeypatch)
    during_the_wait(power, monkeypatch, power.cut)
    with pytest.warns(UserWarning, match="up to a minute"):
        found = samebits.verify(power.store.url)
    assert found.ok and found.checkpoints == (1, 2)


def test_a_job_that_finds_its_step_saved_makes_the_log_durable(power):
    head = RunLog.open(power.store.url).head
    samebits.train_reference(small_job(), power.store.url, until=2)
    power.cut()
    assert samebits.status(power.store.url).head == head
