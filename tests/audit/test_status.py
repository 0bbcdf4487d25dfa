import json
import time

import pytest
from msgspec.structs import asdict, replace

import samebits
from samebits.results.times import Times
from samebits.store import open_store
from samebits.store.backends.files import Details
from samebits.store.log.downtime import stores_date, times_at
from samebits.store.log.entries import Ended, Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command, lead
from tests.store.writer import Writer


@pytest.mark.slow
def test_status_shows_progress_and_each_recovery(run):
    log = RunLog.open(run)
    hosts = Host("ada", 2, "10.0.0.1:7"), Host("bo\x1b[2J", 1, "10.0.0.2:7")
    layout = {"ranks": [2, 1], "tp": 1, "threads": [1, 1], "micro_batch": 2}
    lead(log)
    log.append(Generation(2, "ada", hosts, log.checkpoint(8), layout, "rank 3 was killed"))
    found = samebits.status(run)
    assert (found.condition, found.step, found.steps, found.saved) == ("recovering", 12, 20, 12)
    assert [(p.generation, p.step, p.redone) for p in found.generations] == [(1, 0, 0), (2, 8, 4)]
    assert found.rate == 12 * 48 / sum(record.seconds for record in log.steps())
    shown = command("status", run).stdout
    for words in "12 of 20", "kept: 4, 8, 12", "TP 1 x 3", "4 steps to redo: rank 3 was killed":
        assert words in shown
    assert "\x1b" not in shown and r"bo\x1b[2J" in shown
    log.append(Ended(2, "failed", "step 9 is not finite", 5))
    facts = json.loads(command("status", run, "--json").stdout)
    assert (facts["condition"], facts["cause"]) == ("failed", "step 9 is not finite")


def test_status_shows_which_host_is_slow(run):
    log = RunLog.open(run)
    last = log.steps()[-1]
    log.append(Generation(2, "ada", (Host("ada", 1), Host("bo", 1)), log.checkpoint(12), {}, ""))
    assert samebits.status(run).compute == ()
    times = {13: (1.0, 3.0), 14: (9.0, 2.5), 15: (1.5, 2.0)}
    log.append(Steps(2, tuple(replace(last, step=n, compute=each) for n, each in times.items())))
    shown = command("status", run).stdout
    assert "ada, 1 rank, computes 1.5 s a step" in shown and "bo, 1 rank, computes 2.5 s" in shown


@pytest.mark.slow
def test_status_fits_a_screen_and_names_the_slow_host_that_was_given_fewer_rows(run):
    log = RunLog.open(run)
    last, hosts = log.steps()[-1], tuple(Host(f"host{n}", 16) for n in range(64))
    for number in range(2, 402):
        log.append(Generation(number, "host0", hosts, log.checkpoint(12), {}, "a host left"))
    rows = tuple(1 if host.name == "host40" else 4 for host in hosts)
    metrics = {"saturated/head.weight": 1.0}
    step = replace(last, step=13, compute=(2.0,) * 64, rows=rows, metrics=metrics)
    log.append(Steps(401, (step,)))
    assert [speed.name for speed in samebits.status(run).speeds if speed.slow] == ["host40"]
    assert [each.generation for each in samebits.status(run).generations] == [*range(302, 402)]
    shown = command("status", run).stdout
    assert len(shown.splitlines()) <= 24 and "saturated   head.weight" in shown
    assert "host40, 16 ranks, computes 2 s a step, 0.5 rows/s, slow: 25% of the median" in shown
    assert len(command("status", run, "--all").stdout.splitlines()) > 464


def test_times_account_for_the_steps_to_redo_and_the_gaps(run, monkeypatch):
    log = RunLog.open(run)
    last, start = log.steps()[-1], log.checkpoint(12)
    steps = [replace(last, step=n, times=Times(kept=n, saving=2)) for n in range(9, 16)]
    dates = {}
    for moment, entry in [
        (0, Generation(2, "ada", (), log.checkpoint(8))),
        (100, Steps(2, tuple(steps))),
        (130, Generation(3, "ada", (), start)),
        (137, Ended(3, "stopped")),
    ]:
        dates[f"{log.state.entries:09d}.json"] = Details(0, moment)
        log.append(entry)
    monkeypatch.setattr(log.store, "details", lambda folder: dates)
    expected = Times(kept=12, redone=3, waiting=30, starting=7, saving=2, stopped=63)
    assert times_at(log, 12, 200) == expected and expected.shares()["kept"] == 12 / 54


@pytest.mark.slow
def test_a_run_with_no_step_has_a_status_and_a_report(run, tmp_path):
    for path in sorted(run.glob("log/*/*.json"))[1:]:
        path.unlink()
    assert "nothing yet" in command("status", run).stdout
    assert samebits.report(run, tmp_path / "report.html").steps == ()
    assert command("replay", run).returncode == 2


def test_steps_that_record_no_times_are_not_shown_as_time_lost(run):
    """As those of `reference`, or of a release before 0.3.0."""
    writer = Writer(open_store(run)).train(13)
    time.sleep(0.002)  # An entry's time has three decimals.
    writer.append(Ended(writer.generation, "stopped"))
    assert not samebits.status(run).shares


@pytest.mark.parametrize("days", [-2, 2])
def test_times_trust_no_hosts_date(run, monkeypatch, days):
    log, began = RunLog.open(run), time.time()
    log.append(Generation(2, "ada", (), log.checkpoint(12)))
    log.append(Steps(2, (replace(log.steps()[-1], step=13, times=Times(kept=13)),)))
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: began + days * 86_400)
        log.append(Generation(3, "bob", (), log.checkpoint(12)))
        for_a_leader = times_at(log, 13, stores_date(log.store))
    log.append(Ended(3, "stopped"))
    took = time.time() - began + 1
    for times in asdict(for_a_leader), samebits.status(run).seconds:
        assert max(times[name] for name in ("waiting", "starting", "stopped")) <= took
