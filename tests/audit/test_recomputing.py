"""A replay gets past a bad checkpoint whenever an earlier state would do, and accuses nobody."""

import shutil

import numpy as np
import pytest

import samebits
from samebits.errors import Damaged, Refused
from samebits.store.log.entries import Steps
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.audit.runs import make_run, rewrite, with_step
from tests.store.writer import flip

pytestmark = pytest.mark.slow

LAYOUTS = [{"ranks": 1}, {"ranks": 2, "tp": 2}, {"plain": True}, {"ranks": 2, "hosts": 2}]


def damage(run, *steps):
    for step in steps:
        flip(min(run.glob(f"checkpoints/step-{step:09d}-*/*.shard")), 99)


def recomputed(run, *steps, **layout):
    seen = []
    assert samebits.replay(run, *steps, on_step=seen.append, **layout).ok
    return [record.step for record in seen]


@pytest.fixture
def amended(tmp_path):
    """With checkpoints of steps 4, 8, 12, 14 and 16, and amendments after 12 and 14."""
    run = make_run(tmp_path)
    for rate, until in ((0.01, 14), (0.02, 16)):
        samebits.amend(run, [f"optimizer.lr={rate}"])
        samebits.train_reference(None, run, until=until, overrides=["checkpoint.keep=9"])
    return run


def test_a_damaged_checkpoint_is_named_and_passed_over(run):
    damage(run, 8)
    notices = []
    assert recomputed(run, 9, 9, ranks=1, on_event=notices.append) == [5, 6, 7, 8, 9]
    assert "step-000000008" in notices[0].text
    damage(run, 4)
    assert recomputed(run, 9, 9, ranks=1) == list(range(1, 10))
    assert samebits.inspect(run, 9, ranks=1).logged


def test_a_voided_checkpoint_accuses_no_run(tmp_path):
    run = make_run(tmp_path)
    damage(run, 4, 8, 12)
    samebits.rewind(run, 0)
    samebits.train_reference(tmp_path / "job.toml", run, until=14, overrides=["checkpoint.every=7"])
    assert recomputed(run, 13, 13, ranks=1) == list(range(8, 14))
    sample = samebits.replay(run, sample=9, seed="words", ranks=1)
    assert sample.ok and sample.stretches == 2  # The voided ones don't cut.


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_replay_computes_through_amendments_whose_checkpoints_are_bad(amended, layout):
    damage(amended, 12, 14)
    assert recomputed(amended, 16, **layout) == list(range(9, 17))


def test_a_whole_replay_reports_each_step_once(amended):
    damage(amended, 12)
    assert recomputed(amended, ranks=1) == list(range(1, 17))


def test_hosts_that_share_a_scratch_store_get_past_one_too(amended, tmp_path):
    damage(amended, 14)
    assert recomputed(amended, 15, ranks=1, scratch=tmp_path / "scratch") == [13, 14, 15, 16]


def test_the_way_round_is_checked_too(amended):
    rewrite(amended, with_step(10, loss=1.0))
    damage(amended, 12)
    assert samebits.replay(amended, 13, ranks=1).difference.step == 10


def test_a_lost_entry_at_an_amendment_blocks_no_replay(amended):
    last = next(
        each.index
        for each in RunLog.open(amended).history()
        if isinstance(each.entry, Steps) and each.entry.records[-1].step == 14
    )
    (amended / entry_name(last)).write_bytes(b"\0" * 99)
    samebits.skip_damaged(amended)
    assert recomputed(amended, 15, ranks=1) == [15, 16]
    assert recomputed(amended, ranks=1)[-2:] == [15, 16]


def test_a_forks_damaged_origin_is_computed_in_its_parent(tmp_path):
    run, fork, config = make_run(tmp_path), tmp_path / "fork", tmp_path / "job.toml"
    samebits.fork(run, config, fork, overrides=["train.seed=1"])
    samebits.train_reference(config, fork, until=14, overrides=["train.seed=1"])
    damage(fork, 12)
    assert recomputed(fork, ranks=1) == list(range(9, 15))
    shutil.rmtree(run)
    with pytest.raises(Damaged, match="--parent"):
        samebits.replay(fork, ranks=1)


def test_inspect_reaches_an_amendment_that_has_no_checkpoint_yet(tmp_path):
    run = make_run(tmp_path)
    loss = samebits.committed_steps(run)[10].loss
    samebits.rewind(run, 10)
    samebits.amend(run, ["train.skip=[11]"])
    assert samebits.inspect(run, 11, ranks=1).loss == loss


def test_the_data_of_the_way_round_can_be_brought(tmp_path):
    (tmp_path / "then").mkdir()
    run = make_run(tmp_path / "then")
    np.save(run.parent / "later.npy", np.arange(900, dtype=np.uint16) % 50)
    samebits.amend(run, {"data.files": str(run.parent / "later.npy")})
    samebits.train_reference(None, run, until=14)
    now = run.parent.rename(tmp_path / "now")
    both = {"ranks": 1, "overrides": {"data.files": str(now / "*.npy")}}
    with pytest.raises(Refused, match="Leave it out"):
        samebits.replay(now / "run", 13, **both)
    damage(now / "run", 12)
    assert recomputed(now / "run", 13, **both) == list(range(9, 15))
    assert samebits.inspect(now / "run", 13, **both).logged


def test_a_sample_is_drawn_from_the_log_alone(tmp_path):
    def drawn():
        receipt = samebits.replay(fork, 1, sample=1, seed="words", ranks=1)
        return receipt.head, receipt.stretches

    run, fork, config = make_run(tmp_path), tmp_path / "fork", tmp_path / "job.toml"
    samebits.rewind(run, 0)
    samebits.train_reference(config, run, until=14, overrides=["checkpoint.every=7"])
    samebits.fork(run, config, fork)
    samebits.train_reference(config, fork, until=15)
    first = drawn()
    for checkpoint in RunLog.open(run).state.voided:
        shutil.rmtree(run / checkpoint.folder)
    assert drawn() == first
    samebits.prune(run, [7])
    assert drawn() == first and first[1] == 3
