"""A log with a long row of missing entries, as a backup restored under hosts of 0.1.0 has."""

import shutil

import pytest

from samebits.errors import Damaged
from samebits.store import open_store
from samebits.store.log.records import Flaw, entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage, survey
from tests.store.writer import Fenced, Writer


@pytest.mark.slow
def test_a_hole_of_over_a_thousand_entries_is_skipped_as_one(tmp_path):
    store = open_store(tmp_path)
    Writer(store).train(1300, batch=1).save(1300)
    for index in range(20, 1220):
        store.delete(entry_name(index))
    (flaw,) = skip_damage(store)
    assert (flaw.index, flaw.count) == (20, 1200) and "1,199 after it" in flaw.problem
    log = Writer(store).save(1302).log
    assert not any(isinstance(found, Flaw) for found in survey(store))
    assert [record.step for record in log.steps()] == [*range(1, 19), *range(1219, 1303)]
    assert list(log.steps_after(10)) == [*range(11, 19), *range(1219, 1303)]


def test_a_stray_entry_far_past_the_end_is_named(tmp_path):
    store = open_store(tmp_path)
    Writer(store).train(3)
    store.create(entry_name(900_000_000), [b"stray"])
    with pytest.raises(Damaged, match=r"900000000\.json, is too far on"):
        survey(store)


def test_a_writer_leaves_no_hole_in_a_log_that_was_restored_under_it(tmp_path):
    run, backup = tmp_path / "run", tmp_path / "backup"
    writer = Writer(open_store(run)).train(3)
    shutil.copytree(run, backup)
    writer.train(9, batch=1)
    shutil.rmtree(run)
    backup.rename(run)
    with pytest.raises(Fenced):
        writer.train(10)
    assert [record.step for record in RunLog(open_store(run)).steps()] == [1, 2, 3]
