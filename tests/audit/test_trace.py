"""Traced steps: what the table and the timeline hold, and that tracing moves no bit."""

import json
import shutil
import tracemalloc

import pytest
from msgspec.structs import replace

import samebits
from samebits.store import open_store
from samebits.store.traces import Traces, write_trace
from samebits.system import timeline
from tests import jobs

TRACED = {"trace.first": 3, "trace.last": 4, "trace.starts": True}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    run = tmp_path_factory.mktemp("traced") / "run"
    samebits.train(jobs.small_job(), run, ranks=4, tp=2, hosts=2, until=4, overrides=TRACED)
    return run


@pytest.mark.slow
def test_tracing_moves_no_bit_and_nothing_is_stored_without_it(run, tmp_path):
    samebits.train(jobs.small_job(), tmp_path / "run", ranks=1, until=4)
    traced, plain = (
        [step.digest for step in samebits.committed_steps(each)] for each in (run, tmp_path / "run")
    )
    assert traced == plain
    assert not (tmp_path / "run" / "traces").exists()
    with pytest.raises(samebits.Refused, match=r"no traced step.*trace\.first"):
        samebits.trace(tmp_path / "run")


def with_rows(run):
    """Each step and host that had any. From step 3 a host that is very slow may get none."""
    steps = samebits.committed_steps(run)
    return {(each.step, host) for each in steps for host, rows in enumerate(each.rows) if rows}


def test_the_chosen_steps_are_traced_on_every_host(run):
    times = samebits.trace(run)
    assert [(t.step, t.start, t.host) for t in times] == [
        (step, step == 0, host) for step in (0, 1, 3, 4) for host in (0, 1)
    ]
    working = with_rows(run)
    assert {(1, 0), (1, 1)} <= working
    for each in times[2:]:
        passes = {"forward", "backward", "TP wait"} if (each.step, each.host) in working else set()
        assert passes | {"totals", "update"} <= each.seconds.keys()
        assert min(each.seconds.values()) >= 0 and each.sent and each.received
    assert [t.step for t in samebits.trace(run, first=2, last=3)] == [3, 3]


def test_a_ranks_columns_add_up_to_its_step(run):
    for trace in Traces(open_store(run), 3, 3):
        (step,) = (event for event in trace.recording.events if event.name == "step")
        assert sum(trace.recording.seconds.values()) == pytest.approx(step.ended - step.began)


def test_work_for_other_ranks_is_not_counted_as_waiting(monkeypatch):
    clock = {"now": 0.0, "helped": 0.0}
    monkeypatch.setattr(timeline, "perf_counter", lambda: clock["now"])
    monkeypatch.setattr(timeline.wait, "helped", lambda: clock["helped"])
    line = timeline.Timeline()
    line.on, clock["helped"] = True, 100.0
    with line.span("step"):
        clock.update(now=3.0, helped=101.0)
        with line.tally("TP wait"):
            clock.update(now=10.0, helped=103.0)
    assert line.take().seconds == {"step": 2.0, "TP wait": 5.0, "helping": 3.0}


def test_a_hosts_wrong_wall_clock_moves_nothing(run, tmp_path):
    wrong = shutil.copytree(run, tmp_path / "wrong")
    for trace in Traces(open_store(run), 3, 3):
        write_trace(open_store(wrong), replace(trace, epoch=trace.epoch + 3600 * trace.host))
    for each in (run, wrong):
        samebits.trace(each, tmp_path / f"{each.name}.json", first=3, last=3)
    assert (tmp_path / "wrong.json").read_bytes() == (tmp_path / "run.json").read_bytes()


def test_the_command_writes_a_timeline_with_each_buckets_bytes(run, tmp_path):
    done = jobs.samebits("trace", run, "--from", 3, "-o", tmp_path / "t.json")
    assert "Step 4, generation 1" in done.stdout and "backward" in done.stdout, done.stderr
    events = json.loads((tmp_path / "t.json").read_text())["traceEvents"]
    hosts = {host for step, host in with_rows(run) if step >= 3}
    assert len({(e["pid"], e["tid"]) for e in events if e["name"] == "forward"}) == 2 * len(hosts)
    sent = [e["args"]["bytes"] for e in events if e["ph"] == "b" and e["name"].startswith("send")]
    assert sum(sent) == sum(each.sent for each in samebits.trace(run, first=3))


def test_a_range_that_ends_before_it_begins_is_refused(tmp_path):
    with pytest.raises(samebits.Refused, match=r"trace\.last"):
        samebits.train(jobs.small_job(), tmp_path, overrides={"trace.first": 3, "trace.last": 2})


@pytest.mark.slow
def test_memory_does_not_grow_with_the_ranks(run, tmp_path, monkeypatch):
    """Half of them are on one host, and the others on a host each."""
    # pathlib interns names, and Python may rebuild its table of those, megabytes, at any one.
    monkeypatch.setattr("sys.intern", str)
    (trace, *_) = Traces(open_store(run), 3, 3)
    events = trace.recording.events
    recording = replace(trace.recording, events=events * (200 // len(events)))
    peaks = []
    for ranks in (16, 128):
        copy = shutil.copytree(run, tmp_path / str(ranks), ignore=shutil.ignore_patterns("traces"))
        for rank in range(ranks):
            host = rank * (2 * rank >= ranks)
            changes = {"rank": rank, "host": host, "host_name": str(host), "recording": recording}
            write_trace(open_store(copy), replace(trace, **changes))
        tracemalloc.start()
        try:
            samebits.trace(copy, tmp_path / "t.json")
            peaks.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    written = json.loads((tmp_path / "t.json").read_text())["traceEvents"]
    assert sum(event["ph"] == "X" for event in written) == 128 * len(recording.events)
    assert peaks[1] < 1.5 * peaks[0]
