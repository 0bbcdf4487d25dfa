"""What a run keeps is the run's own affair, whoever resumes it and with whatever settings."""

import msgspec
import pytest

import samebits
from samebits.cluster.protocol.wrong_hosts import _void
from samebits.store import open_store
from samebits.store.hashed import encode_hashed
from samebits.store.log.records import Record, entry_name
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Finding, Suspect
from tests import jobs
from tests.store.writer import Writer, load


@pytest.fixture(params=["reference", "cluster"])
def train(request, store):
    job = jobs.small_job(train__steps=30)

    def train(until=None, **settings):
        overrides = {f"checkpoint.{key}": value for key, value in ({"every": 2} | settings).items()}
        if request.param == "reference":
            samebits.train_reference(job, store.url, until=until, overrides=overrides)
        else:
            samebits.train(job, store.url, ranks=1, until=until, overrides=overrides)
        found = samebits.verify(store.url)
        assert found.ok
        return found.checkpoints

    return train


@pytest.mark.slow
def test_a_resume_that_gives_no_retention_has_the_runs(train):
    assert train(12, keep=2, keep_every=5) == (5, 10, 12)
    assert train() == (5, 10, 12, 15, 20, 25, 28, 30)


@pytest.mark.slow
def test_a_new_retention_spares_what_the_old_one_kept(train):
    assert train(11, keep_every=3) == (3, 6, 9, 10, 11)
    assert train(keep=2, keep_every=0) == (3, 6, 9, 11, 28, 30)


@pytest.mark.slow
def test_the_checkpoint_that_until_announced_stays_until_it_is_pruned(train, store):
    train(3)
    assert train(17) == (3, 14, 16, 17)
    assert samebits.prune(store.url, [3]) == 1
    assert not store.files("checkpoints/step-000000003-gen-000001")
    assert train() == (17, 26, 28, 30)


@pytest.mark.slow
def test_a_checkpoint_that_is_set_aside_as_damaged_keeps_its_files(store):
    job, overrides = jobs.small_job(train__steps=30), {"checkpoint.every": 2}
    samebits.train_reference(job, store.url, until=6, overrides=overrides)
    folder = RunLog(store).state.latest.folder
    store.replace(f"{folder}/manifest.json", b"{}")
    before = store.files(folder)
    samebits.train_reference(job, store.url, overrides=overrides)
    assert [c.folder for c in RunLog(store).state.damaged] == [folder]
    assert store.files(folder) == before and len(before) > 1


def as_first_release(store, first=0):
    """Writes the entries from `first` on again, without the keys that samebits 0.1.0 lacked."""
    previous = ""
    for record in list(RunLog(store).history()):
        if record.index >= first:
            plain = msgspec.to_builtins(record) | {"previous": previous, "hash": ""}
            plain["entry"].pop("retention", None)
            plain["entry"].pop("quarantined", None)
            if state := plain.get("state"):
                del state["damaged"]
                for key in "retention", "quarantined":
                    (state["current"] or {}).pop(key, None)
            data, previous = encode_hashed(msgspec.convert(plain, Record))
            store.replace(entry_name(record.index), data)
        else:
            previous = record.hash


@pytest.mark.slow
def test_a_run_that_recorded_no_retention_loses_nothing(train, store):
    kept = train(16, keep=4, keep_every=3)
    as_first_release(store)
    assert RunLog(store).state.retention is None
    assert train() == (*kept, 26, 28, 30)


def test_an_entry_by_the_first_release_after_ours_is_no_damage(local):
    job = jobs.small_job()
    samebits.train_reference(job, local.url, until=6, overrides={"checkpoint.keep_every": 2})
    samebits.rewind(local.url, 5)
    as_first_release(local, RunLog(local).state.entries - 1)
    samebits.train_reference(job, local.url, overrides={"checkpoint.every": 1})
    found = samebits.verify(local.url)
    assert found.ok and found.checkpoints == (2, 4, 10, 11, 12)


@pytest.mark.slow
def test_prune_refuses_what_the_run_needs_or_lacks_and_deletes_nothing(local):
    Writer(local, keep=3).save(1, 2, 3)
    with pytest.raises(samebits.Refused, match="step 3: the run resumes from"):
        samebits.prune(local.url, [1, 3])
    assert jobs.samebits("prune", local.url, 1, 7).returncode == 2
    assert len(local.list("checkpoints")) == 3
    assert jobs.samebits("prune", local.url, 1, 2).stdout == "Deleted 2 checkpoints.\n"
    assert local.list("checkpoints") == ["step-000000003-gen-000001"]


@pytest.mark.slow
@pytest.mark.parametrize("step", [7, 8])
def test_a_void_sets_aside_no_failed_save_beside_a_kept_one(tmp_path, step):
    """A void names a checkpoint by its step and generation, which an increment's twin shares."""
    job, store = jobs.small_job(train__steps=30), open_store(tmp_path)
    samebits.train_reference(job, store.url, until=8)
    failed = f"checkpoints/step-{step:09}-gen-000001-sums"
    store.create(f"{failed}/rank-00000-000.shard", [b"half"])
    log = RunLog(store)
    void = _void(Finding(1, 8, (Suspect("a-0", "a", True),), "It erred."), 0, False, log.state)
    assert void.fault.set_aside == ((8, 1),) and log.append(void)
    samebits.train_reference(job, store.url, until=12)
    assert not store.files(failed)


def test_a_void_deletes_no_full_checkpoint(local):
    writer = Writer(local, keep=3).save(1, 2, 3)
    before = writer.log.state.checkpoints
    finding = Finding(1, 3, (Suspect("a-0", "a", True),), "It erred.")
    writer.append(_void(finding, 0, False, writer.log.state))
    Writer(local).save(1, 2, 3, 4)
    for checkpoint in Writer(local).log.state.voided:
        load(local, checkpoint)
    assert RunLog(local).state.voided == before
