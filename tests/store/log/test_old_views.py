"""No reader answers from before a rewind or a void that it could see."""

import itertools
import signal

import pytest

import samebits
from samebits.audit.verify import check_run
from samebits.cluster.host import launch
from samebits.cluster.protocol.messages import Outcome
from samebits.store import Store, open_store
from samebits.store.backends.bucket import _mark_of
from samebits.store.checkpoints.reading import read_whole
from samebits.store.log.entries import Pinned, Retired, Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import survey
from samebits.trust.faults import Fault
from tests.jobs import small_job
from tests.store.writer import Writer


def train(run, *stops):
    for until in stops:
        samebits.train_reference(small_job(), run, until=until)


def void_after(run, kept):
    log = RunLog.open(run)
    state = log.state
    later = tuple((c.step, c.generation) for c in state.checkpoints if c.step > kept)
    fault = Fault(
        state.generation, state.step, (), "Wrong.", kept, state.step, later, state.generation
    )
    assert log.append(Rewound(kept, fault=fault, settles=True))


def lag_listings(monkeypatch, lags):
    """Each listing of the log's entries lacks the next of `lags` last ones."""
    files, lags = Store.files, iter(lags)

    def lagging(store, folder):
        names = files(store, folder)
        return names[: len(names) - next(lags, 0)] if folder.startswith("log/") else names

    monkeypatch.setattr(Store, "files", lagging)


@pytest.mark.parametrize("reader", [samebits.status, samebits.verify])
@pytest.mark.parametrize("lags", [[1], [1, 1], [2, 1], [6, 3, 2], [99] * 9])
def test_a_rewind_that_listings_lack_is_read(reader, lags, tmp_path, monkeypatch):
    train(tmp_path, 1, 2)
    samebits.rewind(tmp_path, 1)
    lag_listings(monkeypatch, lags)
    assert reader(tmp_path).step == 1


def test_a_reader_finds_an_end_though_the_writer_is_faster(tmp_path, monkeypatch):
    writer = Writer(open_store(tmp_path)).train(1)
    store, steps = open_store(tmp_path), itertools.count(4, 3)
    appeared = store.appeared
    monkeypatch.setattr(store, "appeared", lambda n: writer.train(next(steps), 1) and appeared(n))
    assert RunLog(store).state.step > 1


@pytest.mark.parametrize("wrote_its_head", [False, True])
def test_a_writer_that_loses_an_old_slot_hides_no_rewind(s3_url, wrote_its_head, monkeypatch):
    train(s3_url, 1, 2)
    views = {}
    while (mark := _mark_of(entry_name((log := RunLog.open(s3_url)).state.entries))) not in views:
        views[mark] = log.state, log.head
        assert log.append(Retired(()))
    samebits.rewind(s3_url, 1)
    log.state, log.head = views[mark]
    log._written = log.head if wrote_its_head else ""
    assert not log.append(Pinned((1,)))
    monkeypatch.setattr(
        "samebits.store.log.settling.time.sleep", lambda _: pytest.fail("It waits.")
    )
    assert samebits.status(s3_url).step == samebits.verify(s3_url).step == 1


def test_verify_accuses_no_checkpoint_that_was_saved_after_a_void(tmp_path, monkeypatch):
    train(tmp_path, 4, 6)
    found = survey(store := open_store(tmp_path))
    void_after(tmp_path, 4)
    monkeypatch.setenv("NODE_NAME", "another")
    train(tmp_path, 10)
    samebits.prune(tmp_path, [4])
    assert check_run(store, found, None).problems == ()


def test_verify_starts_again_after_a_rewind_that_lands_while_it_reads(tmp_path):
    train(tmp_path, 4, 6)
    rewinds = [4]
    found = samebits.verify(
        tmp_path, on_checkpoint=lambda _: rewinds and samebits.rewind(tmp_path, rewinds.pop())
    )
    assert found.ok and (found.step, found.checkpoints) == (4, (4,))


def test_so_does_the_reader_of_a_checkpoint(tmp_path):
    train(tmp_path, 4, 6)

    def read(_, checkpoint):
        if checkpoint.step == 6:
            samebits.rewind(tmp_path, 4)
        return checkpoint.step

    assert read_whole(RunLog.open(tmp_path), None, read) == 4


@pytest.mark.parametrize("reason", ["stopped", "until"])
def test_a_host_that_ends_without_hearing_of_a_rewind_reports_the_logs_step(
    reason, tmp_path, monkeypatch
):
    train(tmp_path, 4, 6)

    def paused_agents(_, __, on_signal, **___):
        samebits.rewind(tmp_path, 5)
        on_signal(signal.SIGTERM)
        return Outcome(6, 6, reason)

    monkeypatch.setattr(launch, "run_clean", paused_agents)
    with pytest.raises(samebits.Stopped) as stop:
        samebits.train(small_job(), tmp_path, ranks=1)
    assert stop.value.outcome == Outcome(5, 4, "stopped")
