import shutil
import sys

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.audit.inputs import from_script
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.audit.runs import CONFIG, command, contents, make_run, rewrite, with_step
from tests.data.tokenizers import TEXT, byte_level

SCRIPT = """
import numpy as np
import samebits
from samebits import nn

class Model(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(5, 8), nn.RowLinear(8, 3)

    def forward(self, batch):
        return nn.cross_entropy(self.down(nn.tanh(self.up(batch["x"]))), batch["y"])

rng = np.random.default_rng(0)
data = {"x": rng.random((40, 5), np.float32), "y": rng.integers(0, 3, 40)}
job = samebits.Job(Model(), data, samebits.Train(steps=5, batch=4))
if __name__ == "__main__":
    raise SystemExit("a replay must not train")
"""


@pytest.mark.parametrize(
    ("first", "last", "layout", "recomputed"),
    [
        (None, None, {}, range(1, 13)),
        (4, 6, {"ranks": 3}, range(1, 7)),
        (5, 5, {"ranks": 4, "tp": 4}, [5]),
        (11, None, {"ranks": 4, "tp": 2, "threads": 2}, range(9, 13)),
    ],
)
def test_steps_replay_from_the_nearest_checkpoint_in_any_layout(
    run, first, last, layout, recomputed
):
    before, seen = contents(run), []
    assert samebits.replay(run, first, last, on_step=seen.append, **layout).ok
    assert [record.step for record in seen] == list(recomputed)
    assert contents(run) == before


@pytest.mark.parametrize(("first", "last"), [(0, 3), (5, 4), (1, 13)])
def test_steps_that_the_run_lacks_are_refused(run, first, last):
    with pytest.raises(Refused, match="the run is at step 12"):
        samebits.replay(run, first, last)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("field", "value", "stage"),
    [("digest", "0" * 64, "update"), ("loss", 1.0, "forward"), ("grad_norm", 1.0, "backward")],
)
def test_it_stops_at_the_first_difference(run, field, value, stage):
    rewrite(run, with_step(6, **{field: value}))
    done = command("replay", run, "--from", 5, "--ranks", 2)
    assert done.returncode == 4 and "The state differs at step 6" in done.stderr
    assert stage in done.stderr and done.stdout.count("equal") == 1


@pytest.mark.parametrize("change", ["train.seed=1", "model.dim=8", "data.fils=a"])
def test_a_setting_that_would_do_nothing_is_refused(run, change):
    with pytest.raises(Refused, match=change.partition("=")[0]):
        samebits.replay(run, overrides=[change])


@pytest.mark.slow
def test_a_copied_run_whose_data_moved(tmp_path):
    (tmp_path / "then").mkdir()
    make_run(tmp_path / "then")
    now = (tmp_path / "then").rename(tmp_path / 'now "é"')
    done = command("replay", "run", cwd=now)
    assert done.returncode == 2 and "--data PATH" in done.stderr
    assert command("replay", "run", "--data", "*.npy", "--from", 12, cwd=now).returncode == 0
    assert samebits.replay(now / "run", 12, job=now / "job.toml").ok
    tokens = np.load(now / "tokens.npy")
    tokens[1500] = (tokens[1500] + 1) % 50
    np.save(now / "tokens.npy", tokens)
    done = command("replay", "run", "--data", "tokens.npy", cwd=now)
    assert done.returncode == 4 and "The data differs" in done.stderr


@pytest.mark.parametrize(
    ("change", "kind"),
    [("model.norm_eps=0.1", "model code"), ("optimizer.lr=1", "spec"), ("data.held_out=3", "data")],
)
def test_a_config_is_compared_with_the_spec(run, config, change, kind):
    assert samebits.replay(run, job=config, overrides=[change]).difference.kind == kind


@pytest.mark.slow
def test_a_users_own_model_needs_only_its_data(tmp_path):
    script, run = tmp_path / "mine.py", tmp_path / "run"
    script.write_text(SCRIPT)
    job = from_script(script)["job"]
    samebits.train_reference(job, run)
    shutil.copy(script, run)  # Code in a store is never run unasked.
    with pytest.raises(Refused, match="--script"):
        samebits.replay(run)
    assert samebits.replay(run, data=job.data, ranks=2, tp=2).equal == 5
    for old, new, code, words in [
        ("", "", 0, ""),
        ("job = ", "unused = ", 0, ""),
        ("nn.tanh", "nn.relu", 4, "The model code differs"),
        ("default_rng(0)", "default_rng(1)", 4, "The data differs"),
        (SCRIPT, "x = 1", 2, "must set `job` or `data`"),
    ]:
        script.write_text(SCRIPT.replace(old, new))
        done = command("replay", run, "--script", script)
        assert done.returncode == code and words in done.stderr


def test_a_script_does_not_get_our_arguments(tmp_path, monkeypatch):
    script = tmp_path / "mine.py"
    script.write_text("import sys; data = sys.argv[1:]")
    monkeypatch.setattr(sys, "argv", ["samebits", "replay", "run"])
    assert from_script(script) == {"data": []}
    assert sys.argv == ["samebits", "replay", "run"]


@pytest.mark.slow
def test_a_mask_that_moved_is_asked_for_by_its_own_option(tmp_path):
    np.save(tmp_path / "tokens.npy", np.arange(3000) % 50)
    np.save(tmp_path / "mask.npy", np.arange(3000) % 3 > 0)
    config, run = tmp_path / "job.toml", tmp_path / "run"
    config.write_text(CONFIG)
    samebits.train_reference(config, run, until=2, overrides={"data.mask": "mask.npy"})
    moved = (tmp_path / "mask.npy").rename(tmp_path / "moved.npy")
    with pytest.raises(Refused, match=r"--set data\.mask=PATH"):
        samebits.replay(run)
    assert samebits.replay(run, overrides={"data.mask": str(moved)}).ok


@pytest.mark.slow
def test_starting_weights_are_needed_only_from_the_start(run, config, tmp_path):
    needs.module("safetensors")
    samebits.export(run, tmp_path / "published")
    samebits.export(run, tmp_path / "earlier", step=8)
    tuning = tmp_path / "tuning.toml"
    tuning.write_text('[model]\npretrained = "published"\n[data]' + CONFIG.partition("[data]")[2])
    shutil.copy(config.parent / "tokens.npy", tmp_path)
    tuned = tmp_path / "tuned"
    samebits.train_reference(tuning, tuned, until=5)
    assert samebits.replay(tuned).ok
    moved = (tmp_path / "published").rename(tmp_path / "moved")
    assert samebits.replay(tuned, 5).ok
    with pytest.raises(Refused, match=r"--set model\.pretrained"):
        samebits.replay(tuned)
    assert samebits.replay(tuned, overrides={"model.pretrained": str(moved)}).ok
    found = samebits.replay(tuned, overrides=[f"model.pretrained={tmp_path / 'earlier'}"])
    assert found.difference.kind == "state" and "starting weights" in found.difference.detail


@pytest.mark.slow
@pytest.mark.parametrize("data", ['kind = "pydoc"', 'kind = "text"\nfiles = "text.txt"'])
def test_text_is_read_again_with_the_runs_tokenizer_wherever_that_is(tmp_path, data):
    byte_level(tmp_path / "words")
    (tmp_path / "text.txt").write_text(TEXT[:4000])
    config = CONFIG.replace('files = "tokens.npy"', f'{data}\ntokenizer = "./words"')
    (tmp_path / "job.toml").write_text(config.replace("vocab = 50", "vocab = 400"))
    samebits.train_reference(tmp_path / "job.toml", tmp_path / "run", until=2)
    assert samebits.replay(tmp_path / "run", ranks=1).ok
    moved = (tmp_path / "words").rename(tmp_path / "moved")
    with pytest.raises(Refused, match=r"--set data\.tokenizer"):
        samebits.replay(tmp_path / "run", ranks=1)
    assert samebits.replay(tmp_path / "run", ranks=1, overrides={"data.tokenizer": str(moved)}).ok


def test_a_voided_checkpoint_that_the_user_deleted_is_not_missed(run, config):
    last = samebits.status(run).step
    samebits.rewind(run, 1)
    samebits.train_reference(config, run, until=last + 2, overrides=["checkpoint.every=100"])
    voided = RunLog.open(run).state.voided
    assert voided
    for checkpoint in voided:
        shutil.rmtree(run / checkpoint.folder)
    assert samebits.replay(run, last + 1, ranks=1).ok


@pytest.mark.slow
def test_across_a_rewind_and_two_forks_with_other_data(run, config, tmp_path):
    np.save(tmp_path / "other.npy", np.arange(900, dtype=np.uint16) % 50)
    child, grandchild = tmp_path / "child", tmp_path / "grandchild"
    changes = [f"data.files={tmp_path / 'other.npy'}", "train.precision=bf16", "train.batch=5"]
    samebits.rewind(run, 6)
    samebits.train_reference(config, run, until=8)
    for parent, fork, until, overrides in (
        (run, child, 11, ["train.seed=2"]),
        (child, grandchild, 14, changes),
    ):
        samebits.fork(parent, config, fork, overrides=overrides)
        samebits.train_reference(config, fork, until=until, overrides=overrides)
    samebits.rewind(run, 0)
    assert samebits.replay(grandchild).equal == 3
    assert samebits.replay(grandchild, 1, ranks=2).equal == 14
    assert samebits.replay(grandchild, 1, overrides=changes[:1]).equal == 14
    assert samebits.replay(grandchild, 10, 10).equal == 2
    moved = child.rename(tmp_path / "moved")
    with pytest.raises(Refused, match="--parent"):
        samebits.replay(grandchild, 11)
    with pytest.raises(Refused, match="not the parent run"):
        samebits.replay(grandchild, 11, parents=[run])
    assert samebits.replay(grandchild, 8, parents=[moved]).equal == 10


@pytest.mark.slow
def test_a_replay_takes_the_layouts_settings(run):
    sets = "--set=layout.isa=plain", "--set=layout.recompute=true", "--set=layout.micro_batch=1"
    done = command("replay", run, "--ranks=2", *sets)
    assert done.returncode == 0 and "are equal" in done.stdout, done.stderr
    with pytest.raises(Refused, match="can't run 'mmx' kernels"):
        samebits.replay(run, ranks=2, overrides={"layout.isa": "mmx"})


def test_a_receipt_names_the_logged_metrics_that_it_doesnt_vouch_for(run):
    assert samebits.replay(run, 5, 8, ranks=1).not_compared == ()
    rewrite(run, with_step(6, eval_loss=1.0))
    rewrite(run, with_step(9, metrics={"eval/code/loss": 1.0, "weight_norm/gone": 1.0}))
    assert samebits.replay(run, 9, ranks=1).not_compared == ("eval/*", "weight_norm/*")
    shown = command("replay", run, "--from", 5, "--to", 8, "--ranks", 1).stdout
    assert "These metrics of the log were not compared: eval/*. If the held-out data has" in shown
