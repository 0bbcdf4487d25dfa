"""Data in which the loss's mask never holds."""

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.audit.step_history import committed_steps
from tests.jobs import samebits as command

ROWS = 9
X = np.ones((ROWS, 2, 3))
LOSSES = {
    "mask": lambda out, b: nn.cross_entropy(out, b["label"], b["mask"]),
    "ignored": lambda out, b: nn.cross_entropy(out, b["ignored"], ignore_index=-100),
    "broadcast": lambda out, b: nn.mse_loss(out, b["x"], b["mask"].unsqueeze(-1)),
}


class Model(nn.Module):
    def __init__(self, loss):
        self.layer, self.loss = nn.Linear(3, 3), loss

    def forward(self, batch):
        return self.loss(self.layer(batch["x"]), batch)


def rows(*with_target):
    mask = np.zeros((ROWS, 2), bool)
    mask[list(with_target), 1] = True
    label = np.zeros((ROWS, 2), int)
    return {"x": X, "mask": mask, "label": label, "ignored": np.where(mask, label, -100)}


def job_of(data, loss="mask", held_out=None, steps=6):
    return Job(Model(LOSSES[loss]), data, Train(steps, 2, leaf_rows=2), held_out=held_out)


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("train", [samebits.train, samebits.join, samebits.train_reference])
def test_data_without_targets_starts_no_run(tmp_path, loss, train):
    with pytest.raises(Refused, match="training data has no targets"):
        train(job_of(rows(), loss), tmp_path / "run")
    with pytest.raises(Refused, match="held-out data has no targets"):
        train(job_of(rows(0), loss, held_out=rows()), tmp_path / "run")
    assert not (tmp_path / "run" / "log").exists()


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("row", range(ROWS))
def test_one_target_in_any_row_is_enough(loss, row):
    job_of(rows(row), loss, held_out=rows(row)).require_targets(0, samebits.config.Evaluation())


@pytest.mark.slow
def test_a_step_without_targets_has_no_loss(tmp_path):
    job = job_of(rows(4))
    samebits.train(job, tmp_path / "ranks", ranks=2)
    samebits.train_reference(job, tmp_path / "alone")
    steps = committed_steps(tmp_path / "ranks")
    assert {step.tokens for step in steps} == {0, 1}
    assert all((step.loss is None) == (step.tokens == 0) and not step.skipped for step in steps)
    assert samebits.diff(tmp_path / "ranks", tmp_path / "alone").first is None
    assert samebits.replay(tmp_path / "ranks", job=job, ranks=1).ok


@pytest.mark.slow
def test_the_command_line_shows_a_step_without_targets(tmp_path):
    np.save(tmp_path / "t.npy", np.arange(65) % 7)
    np.save(tmp_path / "m.npy", np.arange(65) < 4)
    (tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 8}\n'
        'data = {files = "t.npy", mask = "m.npy", seq = 8}\n'
        "train = {steps = 8, batch = 1}\n"
    )
    done = command("train", "job.toml", "--run", "run", "--ranks", 1, cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    assert "no targets" in done.stdout and "loss 0.0000" not in done.stdout
    for report in (["log"], ["status"], ["report", "-o", "run.html"]):
        assert command(report[0], "run", *report[1:], cwd=tmp_path).returncode == 0
