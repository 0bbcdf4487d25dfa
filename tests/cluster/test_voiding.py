"""A core that computes wrongly, on real processes: its host is named, and no wrong step is left."""

import sys

import pytest

import samebits
from samebits.cluster.events import Started
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from tests import jobs
from tests.cluster.real import CONFIG, agent_of, kill, reference_digest
from tests.processes import descendants
from tests.trust.test_voids import void

pytestmark = pytest.mark.slow

OFTEN = "--set=cluster.spot_checks=1"
BAD_CORE = [sys.executable, "-m", "tests.training.spot_checks.bad_core", "backward"]
ALONE = ["--ranks=1", "--address=127.0.0.1"]
MACHINES = (), ("env", "NODE_NAME=second"), ("env", "NODE_NAME=third")  # A bad host has the first.


def bad_host(run, first_step, *arguments):
    line = [*BAD_CORE, str(first_step), "join", str(CONFIG), "--run", run.url, *ALONE, OFTEN]
    return run.adopt([*line, *arguments])


def wrong_steps(records):
    return [record.step for record in records if record.digest != reference_digest(record.step)]


def test_the_host_is_left_out_until_it_is_readmitted_and_the_run_equals_the_reference(run):
    sound = [run.join(1, OFTEN, "--min-hosts=3", prefix=each) for each in MACHINES]
    run.goes_on(3)
    bad = bad_host(run, 1)
    (fault,) = run.wait(lambda: run.state.checks.faults, "a wrong result")
    (host,) = fault.hosts
    assert host.confirmed and agent_of(host.name) in descendants(bad.pid)
    run.goes_on(3, after=fault.ended)
    run.wait(lambda: "takes no part" in bad.output, "the host to stand aside")
    assert all(f"Host {host.name} computes wrongly" in each.output for each in (*sound, bad))
    bad.terminate()
    bad.ends_with(75)
    mended = run.join(1, OFTEN)
    run.wait(lambda: "takes no part" in mended.output, "its machine to be kept out")
    assert samebits.readmit(run.url, [machine.name()])
    run.goes_on(4, after=run.state.generation)
    for each in (*sound, mended):
        each.terminate()
    for each in (*sound, mended):
        each.ends_with(75)
    assert not wrong_steps(samebits.committed_steps(run.url)) and samebits.verify(run.url).ok


NO_VOID_IS_LOGGED = """
import os, runpy
os.environ["OPENBLAS_NUM_THREADS"] = "1"
from samebits import Unavailable
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog

def append(log, entry, *more, real=RunLog.append, **how):
    if isinstance(entry, Rewound):
        raise Unavailable("The store is down.")
    return real(log, entry, *more, **how)

RunLog.append = append
runpy.run_module("tests.training.spot_checks.bad_core", run_name="__main__")
"""


def test_the_next_start_logs_a_finding_that_an_outage_kept_out(run, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    words = "backward", "3", "train", str(CONFIG), "--run", run.url, "--ranks=2", OFTEN
    job = run.adopt([sys.executable, "-c", NO_VOID_IS_LOGGED, *words])
    run.wait(lambda: any(path.stat().st_size for path in state.rglob("*.json")), "a finding")
    kill(*descendants(job.pid), job.pid)
    job.wait()
    assert not run.state.checks.faults
    found = samebits.verify(run.url)
    assert not found.problems and bool(found.unproven) == bool(found.step)
    with pytest.raises(samebits.Diverged, match="samebits readmit"):
        samebits.train(CONFIG, run.url, ranks=1)
    assert [host.hostname for host in run.state.checks.suspects] == [machine.name()]
    assert not list(state.rglob("*.json"))


NO_DIFFERENCE_IS_SETTLED = """
import os, runpy, threading
os.environ["OPENBLAS_NUM_THREADS"] = "1"
from samebits.training.spot_checks.checks import SpotChecks

def conclude(checks, step, total, *more, real=SpotChecks.conclude):
    if total.difference:
        threading.Event().wait()
    return real(checks, step, total, *more)

SpotChecks.conclude = conclude
runpy.run_module("tests.training.spot_checks.bad_core", run_name="__main__")
"""


def test_the_log_has_a_difference_before_the_ranks_have_settled_it(run, tmp_path):
    samebits.train(CONFIG, run.url, ranks=2, until=2)
    words = "backward", "3", "train", str(CONFIG), "--run", run.url, "--ranks=2", OFTEN
    disk = f"XDG_STATE_HOME={tmp_path / 'lost'}"
    job = run.adopt(["env", disk, sys.executable, "-c", NO_DIFFERENCE_IS_SETTLED, *words])
    run.wait(lambda: run.state.rechecks.suspicions, "a difference")
    kill(*descendants(job.pid), job.pid)
    job.wait()
    assert "a spot check differed" in samebits.verify(run.url).unproven[0]


def test_sweeps_add_up_over_generations_that_are_each_too_short_for_three(run):
    """Seven steps check 1 to 40 pieces, and three sweeps take 57."""
    for until in range(7, 7 * 70, 7):
        samebits.train(CONFIG, run.url, ranks=1, until=until, overrides={"cluster.spot_checks": 1})
        if cleared := run.state.checks.cleared:
            break
    assert cleared and samebits.status(run.url).unchecked == ((cleared + 1, until),)


def test_two_hosts_stop_and_keep_no_doubtful_step(run):
    hosts = run.join(1, OFTEN, "--min-hosts=2"), bad_host(run, 12, "--min-hosts=2")
    assert all("too few hosts to tell which is wrong" in each.ends_with(4) for each in hosts)
    assert not wrong_steps(samebits.committed_steps(run.url))
    assert samebits.status(run.url).condition == "failed"
    before = run.entries(Steps)
    assert "at least three hosts" in run.train(1, 1).ends_with(4) and run.entries(Steps) == before


def test_an_auditors_wrong_host_accuses_no_run(run, tmp_path):
    samebits.train_reference(CONFIG, run.url, until=200)
    line = [
        "replay",
        run.url,
        "--scratch",
        str(tmp_path / "scratch"),
        "--min-hosts=2",
        *ALONE,
        OFTEN,
    ]
    sound = run.adopt([sys.executable, "-m", "samebits", *line])
    run.adopt([*BAD_CORE, "1", *line])
    assert "The replay's own hosts don't agree" in sound.ends_with(4)


def test_train_waits_for_all_its_hosts_though_another_machine_is_barred(tmp_path):
    job, events = jobs.small_job(), []
    samebits.train_reference(job, tmp_path, until=2)
    log = RunLog.open(tmp_path)
    hosts = tuple(Host(f"{name}-1", 1, hostname=name) for name in "abc")
    assert log.append(Generation(2, "a-1", hosts, log.state.latest))
    void(log, 3, "b")
    samebits.train(job, tmp_path, hosts=2, ranks=2, tp=2, until=3, on_event=events.append)
    assert {len(each.hosts) for each in events if isinstance(each, Started)} == {2}
