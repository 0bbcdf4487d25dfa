"""An amendment does what it says, from the step that it states, or is refused."""

import shutil
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.api import reference_generation
from samebits.sources import Sources
from samebits.store.log.description import describe
from samebits.store.log.entries import Amended, Generation
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.frozen.amended_runs import STORED, points
from tests.history.test_amend import CONFIG, bits, command, folder, forks  # noqa: F401


def leave_live(run="run"):
    """As a kill does: the last generation has begun, and never ends."""
    log = RunLog.open(run)
    settings = log.state.current.settings
    entry = Generation(log.state.generation + 1, "killed", (), log.state.latest, settings=settings)
    assert log.append(entry)
    return log


def refused(run, change, problem, **options):
    before = set(Path(run).rglob("*"))
    with pytest.raises(Refused, match=problem):
        samebits.amend(run, change, **options)
    assert set(Path(run).rglob("*")) == before


class Scaled(nn.Module):
    def __init__(self, scale):
        self.layer, self.scale = nn.Linear(4, 4), scale

    def forward(self, batch):
        rows = batch["x"].shape[0]
        logits = self.layer(batch["x"].reshape(rows, 2, 2).flatten(1))
        return nn.cross_entropy(logits, batch["label"]) * self.scale(rows)


def own_job(scale, batch):
    return Job(Scaled(scale), points(), Train(4, batch))


def imported_job(reduction, batch, lora=None):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.up, self.down = torch.nn.Linear(4, 8), torch.nn.Linear(8, 4)

        def forward(self, x, label):
            logits = self.down(self.up(x.view(len(x), 2, 2)[:, :, :].reshape(len(x), 4)).relu())
            return torch.nn.functional.cross_entropy(logits, label, reduction=reduction)

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Module())
    return Job(model, points(), Train(4, batch), weights=weights, lora=lora)


@pytest.mark.parametrize("scale", [lambda rows: 1 / rows, lambda rows: 1 + (rows > 100)])
def test_the_batch_is_fixed_if_forward_uses_its_size(scale):
    samebits.train_reference(own_job(scale, 4), "own", until=2)
    refused("own", {"train.batch": 8}, "uses the number of rows.*fork")


def test_a_summed_loss_takes_neither_another_batch_nor_a_ramp():
    samebits.train_reference(imported_job("sum", 4), "summed", until=2)
    refused("summed", {"train.batch": 8}, "as a sum does")
    refused("summed", {"train.ramp": [[3, 2]]}, "as a sum does")


@pytest.mark.slow
@pytest.mark.parametrize("batch", [1, 10])
@pytest.mark.parametrize(
    "job",
    [
        lambda batch: own_job(lambda rows: 2, batch),
        lambda batch: imported_job("mean", batch),
        lambda batch: imported_job("mean", batch, samebits.LoRA(rank=2, layers=("up",))),
    ],
)
def test_any_other_model_takes_a_new_batch_as_its_fork_does(job, batch):
    samebits.train_reference(job(4), "own", until=2)
    samebits.fork("own", job(batch), "fork")
    samebits.train_reference(job(batch), "fork")
    samebits.amend("own", {"train.batch": batch})
    samebits.train_reference(job(batch), "own")
    assert bits("own", 2) == bits("fork")


def test_the_batch_of_an_earlier_releases_own_model_is_fixed():
    refused(shutil.copytree(STORED / "summed", "old"), {"train.batch": 2}, "didn't check")
    samebits.amend(shutil.copytree(STORED / "slid", "built-in"), {"train.batch": 2})


def test_documents_need_a_graph_that_reads_them():
    refused("run", {"data.documents": 0}, "documents apart. Fork", reshuffle=True)


def test_new_data_may_not_include_a_named_held_out_set():
    samebits.train_reference("job.toml", "run", until=4, overrides={"held_out.web.files": "c.npy"})
    change = {"data.sources.c.files": "c.npy", "data.sources.c.weight": 1}
    refused("run", change, "held_out.web.*among the training files")


@pytest.mark.parametrize(
    ("change", "problem"),
    [
        ({"layout.isa": "avx9"}, "can't run 'avx9'"),
        ({"layout.threads": 10**6}, "threads"),
        ({"trace.last": 5}, "needs a trace.first"),
    ],
)
def test_a_setting_that_would_end_every_host_is_refused(change, problem):
    refused("run", change, problem)


@pytest.mark.slow
def test_a_later_trace_replaces_an_earlier_one_and_that_of_a_config():
    samebits.amend("run", {"trace.first": 4, "trace.last": 4})
    samebits.amend("run", {"trace.first": 6})
    traced = {"trace.first": 1, "trace.last": 2}
    assert samebits.train("job.toml", "run", ranks=1, overrides=traced).reason == "finished"


def test_a_live_job_cannot_commit_a_step_that_it_was_told_to_skip():
    leave_live()
    assert samebits.amend("run", {"train.skip": [6]}).after is None
    state = RunLog.open("run").state
    assert state.may_commit(5) and not state.may_commit(6)


@pytest.mark.slow
def test_a_live_job_skips_a_step_however_far_it_had_run_ahead():
    samebits.amend("run", longer := {"train.steps": 300, "eval.every": 10**6})
    skipped = []

    def on_step(record):
        while not skipped:
            step = samebits.status("run").step + 2
            try:
                skipped.append((step, samebits.amend("run", {"train.skip": [step]})))
            except Refused:  # The job has committed it meanwhile.
                assert step < longer["train.steps"]

    samebits.train("job.toml", "run", ranks=1, on_step=on_step)
    assert [each.step for each in samebits.committed_steps("run") if each.skipped] == [
        skipped[0][0]
    ]


def test_advice_on_a_skip_can_be_followed():
    refused("run", {"train.skip": [5]}, "Give --step 5", step=7)
    refused("run", {"train.skip": [2]}, "Rewind the run to step 1")


def test_a_rewind_leaves_the_amendment_of_a_killed_job_at_its_step():
    leave_live()
    samebits.amend("run", change := {"optimizer.lr": 0.01})
    samebits.rewind("run", 0)
    samebits.train_reference("job.toml", "run")
    assert bits("run") == forks((3, change))


@pytest.mark.slow
@pytest.mark.parametrize("wrong", [{"optimizer.lr": 0.5}, {"data.sources.a.weight": 9}])
@pytest.mark.parametrize("used", [False, True])
def test_withdraw_drops_an_amendment_of_the_next_step(wrong, used):
    samebits.amend("run", wrong)
    samebits.amend("run", {"train.batch": 2}, step=6)
    if used:
        samebits.train_reference("job.toml", "run", until=7)
        samebits.rewind("run", 3)
    assert command("amend run --withdraw").count("withdrew") == 2
    with pytest.raises(Refused, match="another spec"):
        samebits.train_reference("job.toml", "run", overrides=wrong)
    samebits.train("job.toml", "run", ranks=1)
    assert bits("run") == forks()


def test_a_generation_that_follows_a_withdrawn_amendment_commits_nothing():
    samebits.amend("run", {"optimizer.lr": 0.5})
    leave_live()
    assert samebits.amend("run", withdraw=True).after == 3
    assert not RunLog.open("run").state.may_commit(4)


def test_withdraw_says_so_if_nothing_is_to_come():
    refused("run", {}, "No amendment is to begin at step 4", withdraw=True)


@pytest.mark.parametrize("steps", [3, 4, 5])
def test_a_weight_that_is_amended_back_changes_no_row(steps):
    uneven = {"data.sources.a.weight": 2, "train.batch": 5}
    for run in "plain", "undone":
        samebits.train_reference("job.toml", run, until=steps, overrides=uneven)
    samebits.amend("undone", {"data.sources.a.weight": 20})
    samebits.amend("undone", {"data.sources.a.weight": 2})
    for run in "plain", "undone":
        samebits.train_reference(None, run)
    assert bits("undone") == bits("plain")


@pytest.mark.slow
def test_a_source_may_have_a_dot_in_its_name():
    Path("dot.toml").write_text(CONFIG.replace("{a = ", '{"a.en" = '))
    change = {"data.sources.a.en.weight": 3}
    samebits.train_reference("dot.toml", "dot", until=3)
    samebits.amend("dot", change)
    samebits.train_reference("dot.toml", "dot", overrides=change)
    samebits.train_reference("dot.toml", "parent", until=3)  # A source's name keys its shuffle.
    samebits.fork("parent", "dot.toml", "fork", overrides=change)
    samebits.train_reference(None, "fork")
    assert bits("dot") == bits("parent") + bits("fork")
    samebits.train_reference(None, "parent")
    assert bits("dot") != bits("parent")
    assert samebits.replay("dot", 4, plain=True).ok and samebits.evaluate("dot", ranks=1).loss


def test_step_0_has_the_seed_that_step_1_had():
    samebits.rewind("run", 0)
    samebits.amend("run", seed := {"train.seed": 1})
    samebits.train_reference("job.toml", "run", until=1)
    samebits.train_reference("job.toml", "new", until=1, overrides=seed)
    ours, theirs = (samebits.state_dict(run, step=0) for run in ("run", "new"))
    assert all(np.array_equal(ours[name], theirs[name]) for name in theirs)


def test_a_table_that_split_a_dotted_name_is_mended_as_it_is_read():
    log = RunLog.open("run")
    tables = {"c4.en": {"files": ["a.npy"], "weight": 1}, "c4": {"en": {"weight": 3}}}
    files = describe(log.store, log.spec_after(()), Sources(data={"sources": tables}))
    sources = log.sources([Amended(3, *files, 8)])
    assert sources.data["sources"] == {"c4.en": {"files": ["a.npy"], "weight": 3}}


def test_a_run_that_was_superseded_at_an_earlier_step_can_be_lengthened():
    samebits.train_reference("job.toml", "run", until=5)
    samebits.fork("run", "job.toml", "child", step=3, supersede=True)
    samebits.amend("run", {"train.steps": 8})
    samebits.train_reference("job.toml", "run")
    assert bits("run") == forks()


def test_settings_that_an_earlier_release_left_invalid_can_be_mended():
    log = RunLog.open("run")
    files = describe(log.store, log.spec_after(()), log.sources())
    assert log.append(Amended(3, *files, 8, {"trace.first": 6, "trace.last": 4}))
    samebits.amend("run", {"trace.first": 7})
    assert samebits.train_reference(None, "run").reason == "finished"


@pytest.mark.parametrize(("step", "redone"), [(None, []), (7, []), (6, [4, 5])])
def test_the_reference_follows_an_amendment_while_it_trains(step, redone, monkeypatch):
    monkeypatch.setattr(reference_generation, "_LOG_SECONDS", 0)
    change, seen = {"optimizer.lr": 0.01, "train.steps": 9}, []

    def on_step(record):
        seen.append(record.step)
        if seen == [4, 5]:
            samebits.amend("run", change, step=step)

    assert samebits.train_reference("job.toml", "run", on_step=on_step).step == 9
    assert seen == [*redone, *range(4, 10)]
    assert bits("run") == forks((step - 1 if step else 6, change))


def test_a_batch_with_too_many_integer_terms_is_refused():
    samebits.train_reference("job.toml", "sums", until=1, overrides={"train.gradients": "integer"})
    with pytest.raises(Refused, match="Integer sums"):
        samebits.amend("sums", {"train.batch": 20_000})


@pytest.mark.parametrize(
    ("own", "change"), [({}, {"layout.tp": 2}), ({"layout.micro_batch": 4}, {"train.batch": 1})]
)
def test_a_host_restarts_with_its_line_whatever_layout_was_amended(own, change):
    samebits.amend("run", change)
    assert samebits.train("job.toml", "run", ranks=3, threads=1, overrides=own).step == 8


@pytest.mark.slow
def test_a_host_that_lacks_the_amended_instruction_set_uses_its_own():
    """The machine that ran `amend` had it."""
    with patch("samebits.arithmetic.machine.require_usable"):
        samebits.amend("run", {"layout.isa": "of another processor"})
    samebits.train("job.toml", "run", ranks=1, until=RunLog.open("run").state.step + 1)
    # With no config it inherits that name.
    assert samebits.join(None, "run", ranks=1, address="127.0.0.1").reason == "finished"
    assert bits("run") == forks()
