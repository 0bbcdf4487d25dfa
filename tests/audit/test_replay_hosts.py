"""Replays that go through the cluster's protocol, in a scratch store."""

import json
import os
import shutil
import signal
import subprocess
import sys
from functools import partial

import pytest

import samebits
from samebits import Refused
from samebits.audit.scratch import Request, agree_on_head
from samebits.audit.stretches import go_back
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command, contents, rewrite, with_step
from tests.store.writer import flip

ALONE = {"ranks": 1, "address": "127.0.0.1"}
# The run's data, but step 9 can't have its rows until the file `gate` exists.
GATED = """
import os, time
from samebits.arithmetic.tree import Span
from samebits.data.dataset import Rows, sample_order
from samebits.job import resolve

whole = resolve({config!r}, (), dict)[0].data
held = set(sample_order(len(whole), 0, Span(48, 54)))

class Gated(Rows):
    def seal(self, memo=None):
        return whole.seal(memo)

    def read(self, indices):
        while held & set(indices) and not os.path.exists({gate!r}):
            time.sleep(0.01)
        return whole.read(indices)

data = Gated(whole, Span(0, len(whole)))
"""


def untouched(folder):
    """A folder's time changes with any file that comes or goes in it, however briefly."""
    times = {path: path.stat().st_mtime_ns for path in (folder, *folder.rglob("*"))}
    return contents(folder), times


def covered(result):
    return [(span.first, span.last) for span in result.steps]


@pytest.mark.parametrize(
    ("first", "last", "layout", "recomputed"),
    [
        (None, 3, {"ranks": 3, "hosts": 2}, range(1, 4)),
        (6, 11, {"ranks": 4, "tp": 2, "hosts": 2}, range(5, 12)),
    ],
)
def test_hosts_on_one_machine_replay_and_leave_nothing(
    run, tmp_path, monkeypatch, first, last, layout, recomputed
):
    (temporary := tmp_path / "tmp").mkdir()
    monkeypatch.setattr("tempfile.tempdir", str(temporary))
    monkeypatch.setenv("TMPDIR", str(temporary))
    before, seen, events = untouched(run), [], []
    result = samebits.replay(
        run, first, last, on_step=seen.append, on_event=events.append, **layout
    )
    assert result.ok and [record.step for record in seen] == list(recomputed)
    assert len(events[0].hosts) == 2 and result.processors
    assert untouched(run) == before and not list(temporary.glob("samebits-*"))


@pytest.mark.slow
def test_hosts_stop_at_a_forged_step_also_on_the_way_round_a_damaged_checkpoint(run):
    rewrite(run, with_step(7, digest="0" * 64))
    result = samebits.replay(run, 5, ranks=2, hosts=2)
    assert (result.difference.step, covered(result)) == (7, [(5, 6)]) and result.processors
    folder = run / RunLog.open(run).checkpoint(8).folder
    flip(next(path for path in folder.iterdir() if path.suffix == ".shard"), -9)
    before = untouched(run)
    result = samebits.replay(run, 9, ranks=2, hosts=2)
    assert (result.difference.step, covered(result)) == (7, [(5, 6)])
    assert untouched(run) == before


@pytest.mark.slow
def test_a_lost_host_costs_only_time(run, config, tmp_path):
    scratch, gate, script = tmp_path / "scratch", tmp_path / "gate", tmp_path / "gated.py"
    script.write_text(GATED.format(config=str(config), gate=str(gate)))
    before = untouched(run)
    line = [sys.executable, "-m", "samebits", "replay", run, "--from", "5", "--script", script]
    line += ["--scratch", scratch, "--address", "127.0.0.1", "--min-hosts", "2"]
    line += ["--ranks", "1", "--tp", "2", "--json"]
    hosts = []

    def start():
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        hosts.append(subprocess.Popen(line, text=True, start_new_session=True, **pipes))
        return hosts[-1]

    try:
        lost, stays = start(), start()
        assert any(said.startswith("step 5 ") for said in lost.stderr)
        os.killpg(lost.pid, signal.SIGKILL)
        lost.wait()
        gate.touch()
        outputs = [host.communicate(timeout=300)[0] for host in (start(), stays)]
    finally:
        for host in hosts:
            host.kill()
            host.communicate()
    assert [host.returncode for host in hosts] == [-signal.SIGKILL, 0, 0]
    digest = samebits.committed_steps(run)[-1].digest
    for receipt in map(json.loads, outputs):
        assert receipt["steps"] == [{"first": 5, "last": 12, "digest": digest}]
    assert RunLog.open(scratch / "steps-5-to-12").state.generation > 1
    assert untouched(run) == before


@pytest.mark.slow
def test_a_late_host_reads_the_run_as_the_first_did_and_compares_for_itself(run, config, tmp_path):
    how = {"scratch": tmp_path / "scratch", "sample": 2, "seed": "x", **ALONE}
    first = samebits.replay(run, **how)
    samebits.train_reference(config, run, until=16, overrides={"checkpoint.keep": 9})
    seen, events = [], []
    late = samebits.replay(run, on_step=seen.append, on_event=events.append, **how)
    assert (late.head, late.last, late.steps) == (first.head, 12, first.steps)
    assert late.processors == first.processors and len(seen) == 8 and not events
    with pytest.raises(Refused, match="another replay, with seed=x and not y"):
        samebits.replay(run, **how | {"seed": "y"})
    rewrite(run, with_step(7, digest="0" * 64))
    with pytest.raises(Refused, match="not in the log"):
        samebits.replay(run, **how)


@pytest.mark.slow
def test_a_fork_and_its_parent_replay_on_hosts(run, config, tmp_path):
    samebits.fork(run, config, tmp_path / "fork", step=8, overrides={"train.batch": 4})
    samebits.train_reference(config, tmp_path / "fork", until=10, overrides={"train.batch": 4})
    result = samebits.replay(tmp_path / "fork", 7, scratch=tmp_path / "scratch", **ALONE)
    assert result.ok and covered(result) == [(5, 10)]
    with pytest.raises(Refused, match="never writes to the run"):
        samebits.replay(tmp_path / "fork", scratch=run / "scratch", **ALONE)


@pytest.mark.slow
def test_a_bucket_is_only_read(config, s3_url, minio):
    samebits.train_reference(config, s3_url, until=12)
    stored = minio.folder / "data" / s3_url.removeprefix("s3://")
    before, scratch = untouched(stored), f"{s3_url}-scratch"
    assert before[0]
    assert samebits.replay(s3_url, 9, ranks=2, hosts=2).ok
    assert samebits.replay(s3_url, 6, 8, scratch=scratch, **ALONE).ok
    assert untouched(stored) == before
    state = RunLog.open(f"{scratch}/steps-5-to-8").state
    assert (state.step, state.saved) == (8, 4)  # which is the checkpoint that it began from


@pytest.mark.slow
def test_a_scratch_store_is_never_a_run_or_inside_this_one(run, tmp_path):
    (tmp_path / "link").symlink_to(run)
    other = shutil.copytree(run, tmp_path / "other")
    before = untouched(run), untouched(other)
    for scratch in (run, run / "scratch", tmp_path / "link" / "x", other):
        done = command("replay", run, "--scratch", scratch, "--address", "127.0.0.1")
        assert done.returncode == 2 and "--scratch" in done.stderr
    assert (untouched(run), untouched(other)) == before


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"hosts": 3, "ranks": 2}, "at least 3 ranks"),
        ({"hosts": 0}, "from 1 up"),
        ({"hosts": 2, "plain": True}, "one process"),
        ({"min_hosts": 2}, "--scratch"),
        ({"hosts": 2, "overrides": ["cluster.timeot=3"]}, "timeot"),
    ],
)
def test_options_that_make_no_sense_are_refused(run, options, words):
    with pytest.raises(Refused, match=words):
        samebits.replay(run, **options)


@pytest.mark.slow
def test_a_scratch_store_never_answers_for_other_steps_or_kernels(run, config, tmp_path):
    replay = partial(samebits.replay, run, 9, 10, scratch=tmp_path / "scratch", **ALONE)
    earlier = partial(samebits.replay, run, 7, 8, scratch=tmp_path / "earlier", **ALONE)
    to_the_end = partial(samebits.replay, run, 5, scratch=tmp_path / "to the end", **ALONE)
    assert replay().result == earlier().result == to_the_end().result == "equal"
    with pytest.raises(Refused, match="with isa=None and not numpy"):
        replay(overrides={"layout.isa": "numpy"})
    samebits.rewind(run, 8)
    with pytest.raises(Refused, match="has gone back to step 8 since"):
        to_the_end()
    samebits.amend(run, {"optimizer.lr": 0.5})
    samebits.train(config, run=run, until=10, ranks=1)
    with pytest.raises(Refused, match="has gone back to step 8 since"):
        replay()
    assert earlier().result == "equal"


@pytest.mark.parametrize("last", [None, 9, 12, 13])
def test_a_first_hosts_head_holds_only_until_one_of_its_steps_is_rewound(run, config, last):
    head = RunLog.open(run).head

    def as_it_was():
        log = RunLog.open(run)
        go_back(log, list(log.history()), head, last)
        return log.head

    samebits.train_reference(config, run, until=16, overrides={"checkpoint.keep": 9})
    samebits.rewind(run, 12)
    assert as_it_was() == head
    samebits.rewind(run, 8)
    for _ in range(2):  # also once they have come again, with the same bits
        with pytest.raises(Refused, match="has gone back to step 8 since"):
            as_it_was()
        samebits.train_reference(config, run, until=12)


def test_a_first_hosts_head_doesnt_hold_for_a_next_step_that_has_been_amended(run):
    head = RunLog.open(run).head
    samebits.amend(run, {"optimizer.lr": 0.5})
    log = RunLog.open(run)
    records = list(log.history())
    with pytest.raises(Refused, match=r"Step 13 of .* has been amended since"):
        go_back(log, records, head, 13)
    assert go_back(log, records, head, 12)[-1].hash == head


@pytest.mark.slow
@pytest.mark.parametrize("forks", [False, True])
def test_a_late_host_finds_the_result_after_the_run_has_deleted_its_start(
    run, config, tmp_path, forks
):
    audited = tmp_path / "fork" if forks else run
    if forks:
        samebits.fork(run, config, audited, step=12)
    replay = partial(samebits.replay, audited, 9, 10, scratch=tmp_path / "scratch", **ALONE)
    first, events = replay(), []
    samebits.prune(run, steps=[8])
    late = replay(on_event=events.append)
    assert covered(late) == covered(first) == [(9, 10)] and late.ok and not events


def test_a_scratch_store_that_names_no_release_answers_for_nothing(tmp_path):
    ours, store = Request("head", "spec", 1, 2, None, None), open_store(tmp_path)
    assert agree_on_head(store, ours, []).release == samebits.__version__
    written = json.loads((file := tmp_path / "replay.json").read_text())
    del written["release"]
    file.write_text(json.dumps(written))
    with pytest.raises(Refused, match="with release=unknown and not"):
        agree_on_head(store, ours, [])


@pytest.mark.slow
def test_late_hosts_go_on_from_a_scratch_runs_own_save_once_its_start_is_deleted(run, tmp_path):
    def stop(record):
        if record.step == 11:
            raise KeyError

    how = {"scratch": tmp_path / "scratch", "overrides": ["checkpoint.every=1"], **ALONE}
    with pytest.raises(KeyError):
        samebits.replay(run, 5, on_step=stop, **how)
    samebits.prune(run, [4])
    assert covered(samebits.replay(run, 5, **how)) == [(5, 12)]
