"""What a run's sources note of an imported model keeps its meaning. If not, fix the code."""

import json
import shutil

import pytest

import samebits
from samebits.interop.pytorch.model import MOVED_LAYERS
from samebits.interop.pytorch.saved_experts import SAVED_AS
from samebits.interop.pytorch.transformers_models import DRAWN_WITH, EDITED, RESIZED, UNROUNDED
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.noted_imports import KEYS, STORED, data_of, exported
from tests.frozen.test_later_runs import assert_opens_whole


def test_the_code_knows_the_keys_by_their_stored_names():
    known = {DRAWN_WITH, EDITED, MOVED_LAYERS, RESIZED, SAVED_AS, UNROUNDED}
    assert known == set().union(*KEYS.values()) - {"own_branch"}  # Exports now compare graphs.


@pytest.mark.parametrize("name", KEYS)
def test_it_opens_whole_exports_the_same_tensors_and_resumes(name, tmp_path):
    assert_opens_whole(STORED / name)
    run = shutil.copytree(STORED / name, tmp_path / name)
    assert KEYS[name] <= RunLog.open(run).sources().keys()
    assert exported(run, tmp_path / "out") == json.loads((STORED / f"{name}.json").read_text())
    samebits.train_reference(samebits.stored_job(run, data_of(name)), run)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
