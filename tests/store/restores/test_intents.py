"""Voids, rewinds and evidence that are cut short at each request, with and without a restore."""

import errno
import itertools
import shutil
from contextlib import suppress

import pytest
from msgspec import UNSET
from msgspec.structs import replace

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.reading import read_whole
from samebits.store.log.entries import Redone, Retired, Rewound, SelfTestFailed, Unproven
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.store.restores.intents import INTENT_PREFIX, intent_names
from samebits.trust.faults import Fault
from samebits.trust.rechecks import Agreement, Dispute
from samebits.trust.self_tests import FailedTest
from samebits.trust.unproven import unproven_steps
from tests.jobs import small_job
from tests.store.checkpoints.test_sweep import cut_log
from tests.store.restores.test_catching_up import BAD_HOSTS
from tests.store.restores.test_restores import files_of, kept, unchanged
from tests.store.writer import Writer, load, spied

VOIDED = ((3, 1),)
FAULT = Fault(1, 3, BAD_HOSTS, "It was wrong.", 2, 4, VOIDED, 1, set_aside=VOIDED)
VOID, REWIND = Rewound(2, fault=FAULT, settles=True), Rewound(2, settles=True, outdated=1)
entries = pytest.mark.parametrize("entry", [VOID, REWIND], ids=["void", "rewind"])


class Killed(BaseException):
    pass


@pytest.fixture(autouse=True)
def hasty_readers(monkeypatch):
    monkeypatch.setattr("samebits.store.restores.agreement._LOOK_SECONDS", 0)


def trained(store):
    return Writer(store, keep=3).save(1, 2, 3).train(4)


def cut_short(store, entry, is_due, error=Killed):
    """Appends until `is_due(method, name)`. Returns whether that came, and all later calls fail."""
    failed = []

    def around(method, name, call):
        if failed or is_due(method, name):
            failed.append(name)
            raise error
        return call()

    log = RunLog(store)
    log.store = spied(store, around, patience=0)
    with suppress(Killed, Unavailable):
        log.append(entry)
    return bool(failed)


def at_the_entry(method, name):
    return method == "create" and name.startswith("log/")


def at_request(number):
    requests = itertools.count()
    return lambda *_: next(requests) == number


def with_a_rival(store, rival):
    """A log whose writer is held up between its intent and its entry, while `rival` runs."""
    rivals = [rival]

    def around(method, name, call):
        if at_the_entry(method, name) and rivals:
            rivals.pop()()
        return call()

    return RunLog(spied(store, around))


def traces(store):
    """What any void or rewind has left beside the checkpoints."""
    folders = (f"checkpoints/{name}" for name in store.list("checkpoints"))
    marked = [folder for folder in folders if "voided" in store.files(folder)]
    return marked + intent_names(store) + store.files("checkpoints/.voids")


def last_readable_step(store):
    return read_whole(RunLog(store), None, lambda _, checkpoint: checkpoint.step)


def start(run):
    try:
        require_consistent(open_store(run))
    except Damaged:
        samebits.recover(run)
        require_consistent(open_store(run))


@entries
@pytest.mark.parametrize("error", [Killed, OSError], ids=["a kill", "an outage"])
@pytest.mark.parametrize("older_by", [None, 0, 1], ids=["no restore", "the last log", "an older"])
def test_no_cut_and_no_restore_undoes_a_logged_entry(tmp_path, entry, error, older_by):
    slot = trained(open_store(tmp_path / "before")).log.state.entries
    outcomes = set()
    for request in itertools.count():
        run = shutil.copytree(tmp_path / "before", tmp_path / str(request))
        store, files = open_store(run), files_of(run, [1, 2, 3])
        was_cut = cut_short(store, entry, at_request(request), error)
        was_logged = RunLog(store).state.entries > slot
        if older_by is None:
            require_consistent(store)
        else:
            cut_log(store, slot - older_by)
            if was_logged:
                with pytest.raises((Damaged, Refused), match="samebits recover"):
                    last_readable_step(store)
            start(run)
        state = RunLog(store).state
        took_effect = kept(run) == [1, 2]
        assert took_effect or not (was_logged or traces(store))
        assert state.checks.suspects == (BAD_HOSTS if took_effect and entry.fault else ())
        assert unchanged(files) and not intent_names(store)
        outcomes.add((was_logged, took_effect))
        if not was_cut:
            break
    assert outcomes == {(False, False), (False, True), (True, True)}


@pytest.mark.slow
@entries
@pytest.mark.parametrize("older_by", [0, 1])
def test_nor_does_a_kill_of_the_start_that_finishes_it(tmp_path, entry, older_by):
    before = open_store(tmp_path / "before")
    slot = trained(before).log.state.entries
    assert cut_short(before, entry, at_the_entry)
    cut_log(before, slot - older_by)
    for request in itertools.count():
        run, is_due = shutil.copytree(before.url, tmp_path / str(request)), at_request(request)

        def around(method, name, call, is_due=is_due):
            if is_due():
                raise Killed
            return call()

        was_killed = True
        with suppress(Killed):
            with suppress(Damaged):
                require_consistent(spied(open_store(run), around))
            was_killed = False
        cut_log(open_store(run), slot - older_by)
        start(run)
        assert kept(run) == [1, 2]
        assert RunLog.open(run).state.checks.suspects == (BAD_HOSTS if entry.fault else ())
        if not was_killed:
            break


@entries
def test_a_start_beside_a_live_writer_fences_nobody(store, entry):
    slot = trained(store).log.state.entries
    log = with_a_rival(store, lambda: require_consistent(store))
    assert log.append(entry)
    assert (log.state.entries, log.head) == (slot + 1, RunLog(store).head)
    assert not intent_names(store)


def as_given(logged):
    return [replace(entry, rechecks=UNSET) for entry in logged]


@entries
def test_no_other_command_takes_its_slot_in_a_restored_log(store, entry):
    slot = trained(store).log.state.entries
    assert cut_short(store, entry, lambda *_: store.size(entry_name(slot)))
    cut_log(store, slot)
    log = RunLog(store)
    assert not log.append(Retired(()))
    assert as_given(log.refresh()) == [entry]


def test_a_second_intent_for_a_slot_yields_to_the_first(store):
    log = trained(store).log
    assert cut_short(store, REWIND, at_the_entry)
    assert not log.append(VOID)
    assert as_given(log.refresh()) == [REWIND] and traces(store) == [log.state.voided[0].folder]


@entries
def test_a_writer_that_loses_its_slot_leaves_nothing(store, entry):
    leader = trained(store)
    assert not with_a_rival(store, lambda: leader.train(5)).append(entry)
    assert not traces(store)


@entries
def test_if_it_dies_too_its_intent_takes_nothing_back(store, entry):
    leader = trained(store)
    assert cut_short(store, entry, at_the_entry)
    state = leader.train(5).log.state
    assert last_readable_step(store) == 3
    assert traces(store)
    collect_garbage(store, state)
    assert not traces(store)
    load(store, state.latest)


def test_an_intent_that_is_deleted_before_it_is_read_back_is_no_outage(local):
    def around(method, name, call):
        if method == "settle" and name.startswith(INTENT_PREFIX):
            collect_garbage(local, leader.train(5).log.state)
        return call()

    leader = trained(local)
    assert not RunLog(spied(local, around, patience=0)).append(REWIND)


def test_a_deposed_leader_leaves_nothing_against_its_successors_checkpoints(local):
    deposed = trained(local).log
    Writer(local, keep=3).save(5)

    def around(method, name, call):
        if at_the_entry(method, name):
            raise Killed
        return call()

    deposed.store = spied(local, around)
    with pytest.raises(Killed):
        deposed.append(VOID)
    assert not traces(local)


def test_its_steps_are_unproven_until_it_is_finished(local, tmp_path):
    for until in 2, 3:
        samebits.train_reference(small_job(), local.url, until=until)
    samebits.fork(local.url, small_job(), tmp_path / "fork")
    fault = replace(FAULT, generation=2, last=3, checkpoints=((3, 2),), ended=2, set_aside=())
    assert cut_short(local, replace(VOID, fault=fault), at_the_entry)
    for run in local.url, tmp_path / "fork":
        found = samebits.verify(run)
        assert found.unproven and not found.problems
    with pytest.raises(Refused, match="unproven: an entry against step 3 was cut short"):
        samebits.export(local.url, tmp_path / "export")
    with pytest.raises(Unavailable, match="was cut short"):
        samebits.backup(local.url, tmp_path / "backup")
    samebits.export(local.url, tmp_path / "export", step=2)


FAILED = SelfTestFailed(FailedTest(BAD_HOSTS[0], 1, 3, "It failed."))
DISPUTED = Redone(disputed=Dispute(4, "It differed.", (("b-1", "b"),)))
evidence = pytest.mark.parametrize("entry", [FAILED, DISPUTED], ids=["self-test", "dispute"])


@evidence
@pytest.mark.parametrize("older_by", [0, 1, 3])
def test_no_cut_and_no_restore_forgets_logged_evidence(tmp_path, entry, older_by):
    slot = trained(open_store(tmp_path / "before")).log.state.entries
    for request in itertools.count():
        run = shutil.copytree(tmp_path / "before", tmp_path / str(request))
        was_cut = cut_short(store := open_store(run), entry, at_request(request))
        was_logged = RunLog(store).state.entries > slot
        for _ in range(2 * was_logged):  # The repeated entry must outlast a restore too.
            cut_log(store, slot - older_by)
            with pytest.raises((Damaged, Refused), match="samebits recover"):
                last_readable_step(store)
            start(run)
            assert unproven_steps(RunLog(store).state) >= {1, 2, 3}
            assert samebits.recover(run).changes == ()
        if not was_cut:
            break
    assert was_logged


@evidence
def test_evidence_stays_until_its_steps_are_proven(store, entry):
    trained(store).append(entry)
    writer = Writer(store)
    assert intent_names(store)
    writer.append(Redone(agreed=Agreement(1, 4, 4)))
    collect_garbage(store, writer.log.state)
    if entry == FAILED:  # Its machine is still in doubt.
        assert intent_names(store)
        writer.append(Unproven(writer.log.state.rechecks.with_doubts(())))
        collect_garbage(store, writer.log.state)
    assert not traces(store)


@pytest.mark.parametrize("error", [1, 1.5])
@evidence
def test_a_restored_run_trains_on_only_from_steps_that_agree(tmp_path, monkeypatch, entry, error):
    def train(machine, until):
        monkeypatch.setenv("NODE_NAME", machine)
        samebits.train_reference(small_job(), run, until=until)

    run, update = tmp_path / "run", Reference._update
    with monkeypatch.context() as patch:
        patch.setattr(Reference, "_update", lambda *given: update(*given[:-1], given[-1] * error))
        train("bad", 3)
        older = RunLog.open(run).state.entries
        samebits.fork(run, small_job(), tmp_path / "fork")
        train("bad", 4)
    assert RunLog.open(run).append(entry)
    cut_log(open_store(run), older)
    assert samebits.verify(tmp_path / "fork").unproven
    with pytest.raises(Damaged, match="lacks the evidence that"):
        train("sound", 6)
    samebits.recover(run, 3)
    with suppress(samebits.Diverged):
        train("sound", 6)
    assert RunLog.open(run).state.step == (6 if error == 1 else 3)
    assert samebits.verify(run).ok == (error == 1)


def test_recover_says_what_it_finished(local):
    trained(local)
    assert cut_short(local, REWIND, at_the_entry)
    assert samebits.recover(local.url).changes == ("Finished a rewind of the steps after 2.",)


@pytest.mark.parametrize("left", [b"", b"{"])
def test_an_emptied_or_damaged_intent_keeps_no_other_out(local, left):
    trained(local)
    assert cut_short(local, REWIND, at_the_entry)
    local.replace(intent_names(local)[0], left)
    assert cut_short(local, VOID, at_the_entry)
    require_consistent(local)
    assert RunLog(local).state.checks.faults == (FAULT,)


@pytest.mark.parametrize(
    ("number", "own_disk", "is_logged"),
    [(errno.EIO, None, False), (errno.EIO, "/large", True), (errno.ENOSPC, None, True)],
)
def test_only_a_full_or_broken_disk_of_checkpoints_lets_the_entry_go_first(
    local, monkeypatch, number, own_disk, is_logged
):
    def around(method, name, call):
        if method == "create" and name.startswith("checkpoints/"):
            raise OSError(number, "It takes no file")
        return call()

    trained(local)
    monkeypatch.setattr("samebits.store.restores.void_notes.mount_at", lambda _: own_disk)
    with suppress(Unavailable):
        RunLog(spied(local, around, patience=0)).append(VOID)
    assert bool(RunLog(local).state.checks.faults) == is_logged
    require_consistent(local)
    assert bool(traces(local)) == is_logged
