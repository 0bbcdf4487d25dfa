"""A bucket that loses power forgets the last object that it took, as MinIO does."""

import sys
import time

import numpy as np
import pytest

import samebits
from samebits.errors import Unavailable
from samebits.store import open_store
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import Ended, Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage
from tests.store.writer import Writer


class Power:
    """Follows a bucket's writes, each of which makes those before it durable."""

    def __init__(self, url, monkeypatch):
        self.store, self.last, self.before_write = open_store(url), None, []
        bucket = type(self.store.backend)
        for call in ("create", "replace"):
            monkeypatch.setattr(bucket, call, self._followed(getattr(bucket, call)))

    def _followed(self, write):
        def followed(bucket, name, *rest):
            if self.before_write:
                self.before_write.pop(0)()
            if (made := write(bucket, name, *rest)) is not False:
                self.last = name
            return made

        return followed

    def cut(self):
        self.store.delete(self.last)

    def half_write(self, writer, entry):
        """The writer dies between an entry's two PUTs."""
        slot = entry_name(RunLog(self.store).state.entries)

        def die_after_the_first():
            if self.last == slot:
                sys.exit()
            self.before_write.append(die_after_the_first)

        self.before_write = [die_after_the_first]
        with pytest.raises(SystemExit):
            writer.append(entry)


@pytest.fixture
def power(s3_url, monkeypatch):
    return Power(s3_url, monkeypatch)


def entries(store):
    return [record.entry for record in RunLog(store).history()]


def test_a_shard_that_a_bucket_has_forgotten_is_never_committed(s3_url):
    store = open_store(s3_url)
    (shard,) = write_shards(store, 1, 1, 0, [(0, [np.ones(4, np.float32)])])
    store.delete(shard.name)  # MinIO lost power just after it acknowledged this, and came back.
    with pytest.raises(Unavailable, match="has lost"):
        write_manifest(store, Manifest("0" * 64, 1, 1, "0" * 64, [shard]), 1)


@pytest.mark.parametrize("slot", ["empty", "taken by another"])
def test_nobody_builds_on_an_entry_that_was_read_and_then_forgotten(power, slot):
    power.half_write(Writer(power.store).train(3), Ended(1, "stopped"))
    reader = RunLog(power.store)
    power.cut()
    if slot != "empty":
        assert RunLog(power.store).append(Rewound(2))
    before = entries(power.store)
    assert not reader.append(Rewound(1))
    assert entries(power.store) == before
    reader.refresh()
    assert reader.append(Rewound(1))
    *earlier, last = entries(power.store)
    assert (earlier, last) == (before, Rewound(1, rechecks=last.rechecks))


def test_skipping_damage_never_builds_on_a_forgotten_entry(power):
    writer = Writer(power.store).save(2).train(3).train(4)
    power.store.replace(entry_name(2), b"damaged")
    power.half_write(writer, Ended(1, "stopped"))
    names = power.store.list("log/000000")
    power.before_write = [power.cut]
    with pytest.raises(samebits.Refused):
        skip_damage(power.store)
    assert power.store.list("log/000000") == names[:-1]


def test_a_writer_that_sleeps_through_the_loss_writes_its_entry_again(power):
    writer = Writer(power.store).train(3)
    power.before_write = [lambda: None, power.cut]
    writer.train(4).train(5)
    assert [record.step for record in RunLog(power.store).steps()] == [1, 2, 3, 4, 5]


def test_a_file_that_is_made_again_just_after_the_second_put_is_not_taken_for_durable(
    power, monkeypatch
):
    bucket = power.store.backend
    power.store.create("entry", [b"same"])

    def lost_and_made_again(name, data):
        power.cut()
        time.sleep(1.1)  # A restart takes longer, and a bucket's times are in seconds.
        power.store.create("entry", [b"same"])

    monkeypatch.setattr(bucket, "replace", lost_and_made_again)
    with pytest.raises(OSError, match="changed"):
        bucket.settle("entry")


def test_a_run_never_starts_with_a_forgotten_spec(power):
    power.before_write = [lambda: None, power.cut]
    assert RunLog(power.store).start(b"{}")
    assert RunLog(power.store).spec() == b"{}"
