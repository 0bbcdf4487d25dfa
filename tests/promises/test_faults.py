"""Faults that end or halt a whole job, as its users see them: on real hosts, by exit code."""

import json
import signal
import sys
import time
from pathlib import Path

import pytest

import samebits
from tests.cluster.network import Network
from tests.cluster.real import CONFIG, kill, ranks_of, session
from tests.processes import wait_for
from tests.promises.check import told
from tests.promises.recorder import CLIENT, Recorder
from tests.promises.stores import Disk

pytestmark = pytest.mark.slow

FAULTY = """
import os, sys
os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the ranks are forks, and inherit the fault
from samebits.cli import main
from samebits.training.worker import Worker
from samebits.optim import optimizer

step, update = Worker.step, optimizer.update

def step_with_a_flipped_bit(worker, number, *more):
    if (worker.rank, number) == (1, 8):
        worker.weights()["blocks.0.mlp.up.weight"].view("uint8")[0, 0] ^= 1
    return step(worker, number, *more)

def wrong_update(spec, info, decision, arrays, gradient, *rest):
    update(spec, info, decision, arrays, gradient * 2, *rest)

{fault}
main(sys.argv[1:])
"""


def faulty_hosts(run, fault):
    line = [sys.executable, "-c", FAULTY.format(fault=fault), "join", CONFIG, "--run", run.url]
    return [run.adopt([*line, "--ranks=1", "--min-hosts=2", "--address=127.0.0.1"]) for _ in "ab"]


def test_a_rank_paused_for_30_seconds_is_replaced_at_the_default_time_out(run):
    launcher = run.train(2, 4)
    run.goes_on()
    rank, wakes = ranks_of(launcher.pid)[0], time.monotonic() + 30
    kill(rank, number=signal.SIGSTOP)
    run.goes_on(2, after=1)
    assert "was stopped for more than 15 s" in run.causes[1]
    time.sleep(max(wakes - time.monotonic(), 0))
    assert rank not in session(launcher.pid)  # so it can't wake and mix with its successor
    run.stop()


def test_with_every_checkpoint_damaged_all_hosts_stop_and_nothing_starts_again(run):
    run.train(1, 2, "--until=10").ends_with(0)
    shards = [min(Path(run.url, kept.folder).glob("*.shard")) for kept in run.state.checkpoints]
    for shard in shards:
        shard.write_bytes(shard.read_bytes()[:-1])
    files = sorted(Path(run.url, "checkpoints").rglob("*"))
    for _ in range(2):
        for host in [run.join(1, "--min-hosts=2") for _ in range(2)]:
            output = host.ends_with(3)
            assert all(shard.parent.name in output for shard in shards)
    assert len(shards) == 2 and sorted(Path(run.url, "checkpoints").rglob("*")) == files
    assert run.redid_nothing()


def test_a_flipped_weight_ends_every_host_before_the_log_or_a_checkpoint_holds_it(run):
    for host in faulty_hosts(run, "Worker.step = step_with_a_flipped_bit"):
        assert "copy of blocks.0.mlp.up.weight changed" in host.ends_with(4)
    assert run.state.step == 7
    run.train(1, 3, "--until=12").ends_with(0)
    run.check()


def test_a_step_that_is_redone_with_other_bits_ends_every_host_and_is_not_logged(run):
    launcher = run.train(1, 1, checkpoint__every=100000)
    run.wait(lambda: run.state.step, "a step")
    kill(*session(launcher.pid))
    launcher.wait()
    for host in faulty_hosts(run, "optimizer.update = wrong_update"):
        assert "Step 1 was redone" in host.ends_with(4)
    run.check()


def test_a_step_that_is_not_finite_ends_every_host_as_it_ends_the_reference(run, tmp_path):
    hosts = [run.join(2, "--min-hosts=2", optimizer__lr=1e30) for _ in range(2)]
    (message,) = {host.ends_with(5).splitlines()[-1] for host in hosts}
    steps = samebits.committed_steps(run.url)
    run.url = str(tmp_path / "reference")
    assert run.start("reference", optimizer__lr=1e30).ends_with(5).splitlines()[-1] == message
    assert f"step {len(steps) + 1} is not finite" in message
    assert [r.digest for r in samebits.committed_steps(run.url)] == [r.digest for r in steps]


def test_all_that_was_shown_outlasts_the_disks_loss_of_power(tmp_path):
    config, recorder = tmp_path / "job.toml", Recorder()
    config.write_text(  # Its shards are large enough for direct writes.
        'model = {kind="gpt2", dim=64, layers=1, heads=4, vocab=257, positions=20000}\n'
        'data = {kind="zipf", seq=4}\ntrain = {steps=100000, batch=4}\ncheckpoint = {every=2}\n'
    )

    def shown(event):
        lines = (told(each["text"]) for each in recorder.events if each["kind"] == "line")
        return [line["step"] for line in lines if line["event"] == event]

    with Network(tmp_path, 0) as network:
        network.callback(recorder.close)
        disk = Disk(tmp_path, network, "ext4", "256m")
        for ranks in 1, 4, 2:
            options = json.dumps({"ranks": ranks, "threads": 1, "address": "127.0.0.1"})
            saves = len(shown("Saved"))
            recorder.start("host", [*CLIENT, config, disk.url, options])
            wait_for(lambda saves=saves: len(shown("Saved")) > saves, "a save")
            recorder.close()
            disk.lose_power()
            status = samebits.status(disk.url)
            assert status.step >= max(shown("Step")) and status.saved >= max(shown("Saved"))
            assert recorder.call("verify", "verify", disk.url), recorder.events[-1]
