"""Parts of a long log, and the packs that make it quick to read."""

import json

import pytest
from msgspec.structs import replace

import samebits
from samebits.store import Store
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log import records
from samebits.store.log.entries import Generation, Retired, Rewound, Steps
from samebits.store.log.run_log import RunLog
from samebits.store.log.step_search import step_record
from tests.audit.runs import command


class Counting(Directory):
    remote, reads = True, 0

    def read(self, name, most):
        self.reads += 1
        return super().read(name, most)


@pytest.fixture
def long(run, monkeypatch):
    """Steps 13 to 300 are voided once and redone once. `seconds` says which generation had them."""
    monkeypatch.setattr(records, "FOLDER_ENTRIES", 100)
    log = RunLog.open(run)
    last = log.steps()[-1]
    for generation, end in (2, 300), (3, 200), (4, 350):
        log.append(Generation(generation, "ada", (), log.checkpoint(12)))
        for step in range(13, end + 1):
            log.append(Steps(generation, (replace(last, step=step, seconds=generation),)))
        if generation == 2:
            log.append(Rewound(12))
    return log


@pytest.mark.slow
def test_every_part_is_that_part_of_the_whole(long, run):
    whole = samebits.committed_steps(run)
    assert [step.seconds for step in whole[12:]] == [3] * 188 + [4] * 150
    for first in 1, 5, 13, 100, 200, 201, 290, 350:
        assert samebits.committed_steps(run, first) == whole[first - 1 :]
        assert samebits.committed_steps(run, last=first) == whole[-first:]
        assert step_record(long, first) == whole[first - 1]
    assert samebits.committed_steps(run, 351) == [] and step_record(long, 351) is None
    assert len(command("log", run, "--last", 3).stdout.splitlines()) == 4
    assert command("log", run, "--last", 3, "--entries").returncode == 2


@pytest.mark.slow
def test_a_forks_verdict_reads_little_of_a_parent_that_has_gone_on(run, tmp_path, monkeypatch):
    log = RunLog.open(run)
    last, origin = log.steps()[-1], log.state.checkpoints[-2]
    assert command("fork", run, "--run", tmp_path / "fork", "--step", origin.step).returncode == 0
    log.append(Generation(2, "ada", (), log.checkpoint(12)))
    log.append(Retired((origin,)))
    for step in range(13, 300):
        log.append(Steps(2, (replace(last, step=step),)))
    names, read = [], Directory.read
    monkeypatch.setattr(Directory, "read", lambda *given: names.append(given[1]) or read(*given))
    status = samebits.status(tmp_path / "fork")
    assert not (status.unproven or status.unknown)
    assert len({name for name in names if name.startswith("log/")}) < 100


def test_packs_spare_reads_and_one_that_is_not_the_logs_is_ignored(long, run):
    whole = long.steps()
    collect_garbage(long.store, long.state)
    log = RunLog(Store(str(run), backend=(backend := Counting(run))))
    backend.reads = 0
    assert log.steps() == whole and backend.reads < log.state.entries / 5
    first, second, third, *_ = sorted((run / records.PACKS).iterdir())
    first.write_bytes(first.read_bytes().replace(b'"seconds":2', b'"seconds":7'))
    second.write_bytes(third.read_bytes())
    third.write_bytes(third.read_bytes()[:-9])
    assert log.steps() == whole


def test_verify_reads_the_entries_themselves(long, run):
    collect_garbage(long.store, long.state)
    (run / records.entry_name(150)).write_text("{}")
    assert "Log entry 150" in samebits.verify(run).problems[0]


def test_a_forks_history_can_begin_with_its_parents(run, config, tmp_path):
    samebits.fork(run, config, tmp_path / "fork", step=8)
    samebits.train_reference(config, tmp_path / "fork", until=10)
    both = samebits.committed_steps(run)[:8] + samebits.committed_steps(tmp_path / "fork")
    assert samebits.committed_steps(tmp_path / "fork", parents=True) == both
    shown = command("log", tmp_path / "fork", "--parents", "--last", 4, "--json").stdout
    assert [json.loads(line)["step"] for line in shown.splitlines()] == [7, 8, 9, 10]
