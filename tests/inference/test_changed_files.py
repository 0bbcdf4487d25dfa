"""Weights that change in a temporary file give an error, and no result."""

import os
import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.masters import MastersCopy, StoredMasters
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from tests.jobs import ROOT, small_job
from tests.reference.short_memory import needs_a_disk


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    samebits.train_reference(small_job(), run := tmp_path_factory.mktemp("run"), until=1)
    return run


@pytest.mark.parametrize("damage", ["a bit", "cut short"])
def test_a_copy_of_a_checkpoint_is_read_only_as_it_was_written(run, damage):
    log = RunLog.open(run)
    spec, checkpoint = log.spec_after(()), log.state.latest
    reader = CheckpointReader(log.store, spec, checkpoint)
    copy, stored = (
        MastersCopy(reader, spec, lambda *_: None),
        StoredMasters(reader, spec, checkpoint),
    )
    for info in spec.graph.parameters:
        rows = info.name, min(1, info.shape[0] - 1), info.shape[0]
        assert copy.read(*rows).tobytes() == stored.read(*rows).tobytes()
    with open(copy._path, "r+b") as file:
        file.seek(-4, 2)
        if damage == "a bit":
            byte = file.read(1)
            file.seek(-4, 2)
            file.write(bytes([byte[0] ^ 1]))
        else:
            file.truncate()
    with pytest.raises(samebits.Unavailable, match="has changed since it was written"):
        copy.read(*rows)


@pytest.fixture
def on_disk(monkeypatch):
    monkeypatch.setattr(machine, "available_memory", lambda: 1000)
    with pytest.warns(UserWarning, match="kept on disk"):
        yield


def flip(arrays):
    next(iter(arrays.values())).reshape(-1).view(np.uint8)[1] ^= 1


@needs_a_disk
def test_a_loaded_model_checks_the_weights_that_do_not_fit_in_memory(run, on_disk):
    data = small_job().data
    with samebits.load(run) as model:
        assert model.evaluate(data, rows=4).loss > 0
        flip(model._rank.weights)
        with pytest.raises(samebits.Unavailable, match="has changed since it was written"):
            model.evaluate(data, rows=4)


CHANGED = """
import sys, samebits
from samebits.inference import ranks
from samebits.system import machine
from tests.inference.test_changed_files import flip, small_job

def load_apart(*arguments, real=ranks.load_apart):
    flip(loaded := real(*arguments))
    return loaded

evaluate, data = samebits.evaluate, small_job().data
machine.available_memory, ranks.load_apart = lambda: 1000, load_apart
evaluate(sys.argv[1], data, rows=8, ranks=2, scratch=sys.argv[2] or None)
"""


@pytest.mark.slow
@needs_a_disk
@pytest.mark.parametrize("is_shared", [False, True])
def test_so_do_ranks_before_they_return_or_store_a_result(run, tmp_path, is_shared):
    forking = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # so that the ranks inherit the patches
    command = [sys.executable, "-c", CHANGED, run, tmp_path if is_shared else ""]
    done = subprocess.run(command, env=forking, capture_output=True, text=True, cwd=ROOT)
    assert done.returncode and "has changed since it was written" in done.stderr, done.stderr
    assert not list(tmp_path.glob("results/*/done/*"))
