"""A replay compares held-out scores, layers' norms and the rest of each step's record."""

import shutil

import numpy as np
import pytest

import samebits
from samebits.audit import receipts
from samebits.store.log.run_log import RunLog
from tests.audit.runs import CONFIG, rewrite, with_step
from tests.inference.runs import Classifier, points
from tests.inference.test_across_hosts import Stated

pytestmark = pytest.mark.slow

FIRST = {"data.held_out": "a.npy", "held_out.web.files": "b.npy"}
FIRST |= {"eval.every": 2, "eval.batches": 1, "eval.norms_every": 3}
LATER = FIRST | {"data.held_out": "c.npy", "eval.batches": 2, "eval.every": 3}
LAYOUTS = [{"ranks": 1}, {"ranks": 2, "tp": 2}, {"plain": True}, {"ranks": 2, "hosts": 2}]


def make_scored(folder):
    """Steps 2 and 4 are scored on one file, step 6 on more rows of another, and 9 on yet more."""
    for seed, name in enumerate(["tokens", "a", "b", "c"]):
        np.save(folder / f"{name}.npy", np.random.default_rng(seed).integers(0, 50, 900, np.uint16))
    (config := folder / "job.toml").write_text(CONFIG)
    run = folder / "run"
    samebits.train_reference(config, run, until=4, overrides=within(folder, FIRST))
    samebits.train_reference(config, run, until=7, overrides=within(folder, LATER))
    samebits.amend(run, {"eval.batches": 3})
    samebits.train_reference(config, run, until=9, overrides=within(folder, LATER))
    return run


def within(folder, keys):
    return {key: str(folder / x) if isinstance(x, str) else x for key, x in keys.items()}


@pytest.fixture(scope="module")
def scored(tmp_path_factory):
    return make_scored(tmp_path_factory.mktemp("scored"))


@pytest.fixture
def run(scored, tmp_path):
    return shutil.copytree(scored, tmp_path / "run")


def logged(run, step):
    return samebits.committed_steps(run)[step - 1]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_each_step_is_scored_on_the_rows_that_its_hosts_had(run, layout):
    seen = []
    receipt = samebits.replay(run, on_step=seen.append, **layout)
    assert (receipt.result, receipt.not_compared) == ("equal", ())
    assert [each.step for each in seen if each.eval_loss] == [2, 4, 6, 9]
    assert [each.metrics for each in seen] == [x.metrics for x in samebits.committed_steps(run)]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_wrong_held_out_loss_differs(run, layout):
    rewrite(run, with_step(6, eval_loss=logged(run, 6).eval_loss + 1e-6))
    found = samebits.replay(run, 5, 7, **layout).difference
    assert (found.kind, found.step) == ("metric", 6) and "eval/loss" in found.detail


@pytest.mark.parametrize("kind", ["eval/web/", "grad_norm/", "weight_norm/"])
def test_so_does_a_named_sets_loss_or_a_layers_norm(run, kind):
    metrics = logged(run, 9).metrics
    name = min(name for name in metrics if name.startswith(kind))
    rewrite(run, with_step(9, metrics=metrics | {name: 7.0}))
    assert name in samebits.replay(run, 9, ranks=1).difference.detail


@pytest.mark.parametrize(
    "change", [{"lr": 0.5}, {"tokens_seen": 1}, {"skipped": True}, {"worst": ((0, 9.0),)}]
)
def test_so_does_the_rest_of_a_record(run, change):
    rewrite(run, with_step(1, **change))
    assert f"Its {min(change)} is" in samebits.replay(run, 1, 1, ranks=1).difference.detail


def test_rows_that_the_training_data_holds_out_are_scored(config, tmp_path):
    keys = {"data.held_out": 9, "eval.every": 2, "train.gradients": "integer", "train.delay": 1}
    keys["optimizer.kind"], run = "muon", tmp_path / "own"
    samebits.train_reference(config, run, until=3, overrides=keys)
    assert samebits.replay(run, ranks=2).not_compared == ()
    rewrite(run, with_step(2, eval_loss=1.0))
    assert samebits.replay(run, ranks=1).difference.step == 2


def test_held_out_files_that_have_changed_or_gone_accuse_nobody(tmp_path):
    run = make_scored(tmp_path)
    (tmp_path / "a.npy").rename(tmp_path / "moved.npy")
    np.save(tmp_path / "c.npy", np.arange(900, dtype=np.uint16) % 50)
    for steps in (1, 4), (5, 9):
        receipt = samebits.replay(run, *steps, ranks=1)
        assert (receipt.result, receipt.not_compared) == ("equal", ("eval/*",))
    keys = within(tmp_path, {"data.held_out": "moved.npy"})
    brought = samebits.replay(run, 1, 4, ranks=1, job=tmp_path / "job.toml", overrides=keys)
    assert (brought.result, brought.not_compared) == ("equal", ())


def test_a_receipt_follows_the_record_of_a_step_that_was_trained_again(run, scored):
    def checked(receipt):
        log = RunLog.open(run)
        return receipts.check([("", receipt)], list(log.history()), log.state)

    def train_again(keys):
        samebits.rewind(run, 0)
        keys = within(scored.parent, keys)
        samebits.train_reference(scored.parent / "job.toml", run, until=2, overrides=keys)

    rewrite(run, with_step(2, eval_loss=1.0))
    differs = samebits.replay(run, 1, 2, ranks=1)
    assert checked(differs).receipts[0].disputes
    train_again(FIRST)
    assert not checked(differs).receipts[0].disputes
    equal = samebits.replay(run, ranks=1)
    assert checked(equal).recomputed[-1].last == 2
    train_again(FIRST | {"eval.batches": 2})
    assert checked(equal).recomputed[-1].last == 1


def scripted(held_out):
    train = samebits.Train(steps=6, batch=8, leaf_rows=4)
    return samebits.Job(Classifier(), points(200, 0), train, held_out=held_out)


def train_by_scripts(run, *held_out):
    for count, each in enumerate(held_out, 1):
        samebits.train_reference(scripted(each), run, until=2 * count, overrides={"eval.every": 2})


def test_a_script_may_restart_with_other_held_out_data(tmp_path):
    run, first, other = tmp_path / "own", points(50, 1), points(50, 2)
    train_by_scripts(run, first, other, first)
    for held_out, steps in (first, [2, 6]), (other, [4]):
        seen = []
        receipt = samebits.replay(run, job=scripted(held_out), plain=True, on_step=seen.append)
        assert (receipt.result, receipt.not_compared) == ("equal", ("eval/*",))
        assert [each.step for each in seen if each.eval_loss] == steps
    rewrite(run, with_step(4, eval_loss=1.0))
    assert samebits.replay(run, job=scripted(other), plain=True).difference.step == 4


def test_one_that_an_earlier_release_kept_no_record_of_accuses_nobody(tmp_path, monkeypatch):
    run, first = tmp_path / "own", points(50, 1)
    with monkeypatch.context() as patch:
        patch.setattr(samebits, "__version__", "0.7.0.dev0")
        patch.setattr("samebits.api.reference_generation.with_held_out", lambda _, entry, __: entry)
        train_by_scripts(run, first, points(50, 2))
    receipt = samebits.replay(run, job=scripted(first), plain=True)
    assert (receipt.result, receipt.not_compared) == ("equal", ("eval/*",))


def test_nor_does_a_held_out_class_whose_rows_have_changed(tmp_path):
    train_by_scripts(run := tmp_path / "own", Stated(fields := points(50, 1)))
    assert samebits.replay(run, job=scripted(Stated(fields)), plain=True).not_compared == ()
    fields["x"][1] += 1
    receipt = samebits.replay(run, job=scripted(Stated(fields)), plain=True)
    assert (receipt.result, receipt.not_compared) == ("equal", ("eval/*",))
