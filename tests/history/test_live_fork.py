"""A fork begins again if its parent replaces the increment that it is copying."""

import pytest

import samebits
from samebits.history import fork as forking
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from tests.cluster.real import CONFIG, reference_digest
from tests.store.checkpoints.test_increments import RECIPES, log, trained  # noqa: F401

# ruff: noqa: F811


@pytest.mark.slow
def test_it_can_then_copy_the_full_save_of_the_same_step(log, tmp_path):
    overrides, increment = RECIPES["adamw"], log.state.checkpoints[1]
    full, fork = tmp_path / "full", tmp_path / "fork"
    spec = log.spec_after(())
    assert increment.is_increment
    forking._copy(CheckpointReader(log.store, spec, increment), open_store(fork), spec.hash)
    samebits.train_reference(CONFIG, full, until=increment.step, overrides=overrides)
    samebits.fork(full, CONFIG, fork, overrides=overrides)
    assert samebits.verify(fork).ok
    samebits.train(CONFIG, fork, ranks=2, until=increment.step + 1, overrides=overrides)
    last = samebits.committed_steps(fork)[-1]
    assert last.digest == reference_digest(increment.step + 1, overrides)
