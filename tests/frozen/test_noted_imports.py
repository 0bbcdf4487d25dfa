"""What a run's sources note of an imported model keeps its meaning. If not, fix the code."""

import json
import shutil

import msgspec
import pytest

import samebits
from samebits.sources import Sources
from samebits.store.log.held_out import HeldOut
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.noted_imports import KEYS, STORED, data_of, exported
from tests.frozen.test_later_runs import assert_opens_whole

UNREAD = {"own_branch", "script"}


def test_the_code_knows_every_stored_key_of_the_sources():
    files = STORED.parent.glob("**/sources/*.json")
    stored = {key for file in files for key in json.loads(file.read_text())}
    assert stored >= set().union(*KEYS.values())
    assert stored - {*Sources.__struct_fields__, *HeldOut.__struct_fields__} == UNREAD


@pytest.mark.parametrize("name", KEYS)
def test_it_opens_whole_exports_the_same_tensors_and_resumes(name, tmp_path):
    assert_opens_whole(STORED / name)
    run = shutil.copytree(STORED / name, tmp_path / name)
    assert KEYS[name] - UNREAD <= msgspec.to_builtins(RunLog.open(run).sources()).keys()
    assert exported(run, tmp_path / "out") == json.loads((STORED / f"{name}.json").read_text())
    samebits.train_reference(samebits.stored_job(run, data_of(name)), run)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
