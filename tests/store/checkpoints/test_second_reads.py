"""A verdict of damage rests on the files as they are now."""

import os

import pytest

import samebits
from samebits.spec import Spec
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.log.endings import damage_at_the_end, still_damaged
from samebits.store.log.run_log import RunLog
from tests.frozen.open_evidence import flip
from tests.trust.test_lasting_verdicts import train


@pytest.fixture
def log(tmp_path):
    train(tmp_path / "run", "a")
    return RunLog.open(tmp_path / "run")


def test_a_changed_page_of_the_cache_is_read_again_from_the_disk(log, monkeypatch):
    def cached_read(file, parts, offset, real=os.preadv):
        count = real(file, parts, offset)
        if offset and os.fstat(file).st_ino not in dropped:
            parts[0][0] ^= 1
        return count

    dropped = set()
    monkeypatch.setattr(os, "preadv", cached_read)
    monkeypatch.setattr(os, "posix_fadvise", lambda file, *_: dropped.add(os.fstat(file).st_ino))
    CheckpointReader(log.store, Spec.decode(log.spec()), log.state.latest).check()
    assert dropped


def test_a_verdict_on_the_last_checkpoint_ends_when_that_is_restored(log, tmp_path):
    run, spec = tmp_path / "run", Spec.decode(log.spec())
    samebits.backup(run, tmp_path / "backup")
    flip(next((run / log.state.latest.folder).glob("*.shard")))
    damage = damage_at_the_end(log.store, spec, None)
    assert damage and still_damaged(log, spec, damage) == damage
    samebits.restore(tmp_path / "backup", run)
    assert not still_damaged(RunLog.open(run), spec, damage)
