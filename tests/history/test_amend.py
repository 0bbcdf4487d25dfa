"""An amended run has the bits of a fork with the same change, and every command follows it."""

from functools import partial

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Job, Mixture, Refused, Train
from samebits.cli import main
from samebits.cluster.events import Notice
from samebits.store import Store
from samebits.store.log.run_log import RunLog
from tests.history.test_fork_rows import MASK, Model

CONFIG = """
model = {kind = "llama", vocab = 64, dim = 16, ffn = 32, layers = 1, heads = 2, dropout = 0.1}
train = {steps = 8, batch = 4}
schedule.kind = "constant"
[data]
seq = 4
held_out = 2
sources = {a = {files = "a.npy", weight = 1}, b = {files = "b.npy", weight = 1}}
"""
CHANGES = {
    "rate": {"optimizer.lr": 0.01, "optimizer.clip": 0.1},
    "schedule": {"schedule.kind": "linear", "schedule.final": 0.9, "train.steps": 9},
    "skip": {"train.skip": [6], "train.seed": 3},
    "batch": {"train.batch": 6},
    "weights": {"data.sources.a.weight": 3},
    "source": {"data.sources.c.files": "c.npy", "data.sources.c.weight": 2},
}


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for seed, name in enumerate("abc"):
        np.save(name, np.random.default_rng(seed).integers(64, size=400, dtype=np.uint8))
    (tmp_path / "job.toml").write_text(CONFIG)
    samebits.train_reference("job.toml", "run", until=3)


def command(line, code=0):
    result = CliRunner().invoke(main, line.split(), catch_exceptions=False)
    assert result.exit_code == code, result.output
    return result.output


def bits(run, after=0):
    steps = samebits.committed_steps(run)
    return [(r.step, r.digest, r.lr, r.tokens_seen, r.eval_loss) for r in steps if r.step > after]


def forks(*stages):
    """The steps of a line of forks, each stage a step and all the overrides from then on."""
    found, overrides, run = [], {}, "plain"
    for step, following in stages:
        samebits.train_reference("job.toml", run, until=step, overrides=overrides)
        found += bits(run)
        samebits.fork(run, "job.toml", run := f"fork{step}", overrides=(overrides := following))
    samebits.train_reference("job.toml", run, overrides=overrides)
    return found + bits(run)


@pytest.mark.slow
@pytest.mark.parametrize("name", CHANGES)
def test_an_amendment_gives_the_bits_of_a_fork(name):
    change, events = CHANGES[name], []
    assert samebits.amend("run", change, step=5).after == 4
    samebits.train("job.toml", "run", ranks=2, hosts=2, until=6, on_event=events.append)
    assert any(isinstance(each, Notice) and "Amended from step 5" in each.text for each in events)
    samebits.train("job.toml", "run", ranks=1, until=7, overrides=change)
    assert samebits.train(None, "run", ranks=2).reason == "finished"
    assert bits("run") == forks((4, change))
    assert samebits.replay("run", ranks=2).equal == len(bits("run"))
    assert samebits.replay("run", 6, ranks=2, hosts=2, job="job.toml", overrides=change).ok
    assert samebits.inspect("run", 5, ranks=1).logged and samebits.verify("run").ok
    assert samebits.diff("run", "fork4").equal
    assert samebits.evaluate("run", ranks=1).loss == samebits.evaluate("fork4", ranks=1).loss


def test_the_reference_and_a_fork_follow_several_amendments():
    samebits.amend("run", CHANGES["source"])
    samebits.amend("run", CHANGES["batch"], step=6)
    samebits.train_reference(None, "run")
    both = CHANGES["source"] | CHANGES["batch"]
    assert bits("run") == forks((3, CHANGES["source"]), (5, both))
    samebits.fork("run", "job.toml", "child", step=5, overrides=both)
    samebits.train_reference("job.toml", "child", overrides=both)
    assert bits("child") == bits("run", 5)
    assert samebits.replay("child", 1, plain=True).equal == 8
    with pytest.raises(Refused, match="an amendment begins"):
        samebits.prune("run", [5])


@pytest.mark.slow
def test_a_live_job_follows_and_loses_no_step():
    longer, seen = {"train.steps": 10**6, "eval.every": 10**6}, []
    samebits.amend("run", longer)

    def on_step(record):
        seen.append(record.step)
        if record.step == 5:
            assert samebits.amend("run", CHANGES["batch"] | {"train.steps": 400}).after is None

    assert samebits.train("job.toml", "run", ranks=2, hosts=2, on_step=on_step).step >= 400
    after = RunLog.open("run").state.amendments[1].after
    assert seen == list(range(4, seen[-1] + 1)) and after < 400
    last = longer | CHANGES["batch"] | {"train.steps": 400}
    assert bits("run") == forks((3, longer), (after, last))


@pytest.mark.slow
def test_a_spike_is_redone_after_a_rewind_and_every_command_shows_it():
    samebits.amend("run", {"optimizer.lr": 0.5}, step=7)
    samebits.train_reference("job.toml", "run")
    assert "rewind" in command("amend run --set train.skip=[6] --step 6", 2)
    command("rewind run --to 5")
    assert "--withdraw" in command("amend run --set train.skip=[6]", 2)
    said = command("amend run --set train.skip=[6] --withdraw --reason spike").strip()
    withdrawn = "withdrew (optimizer.lr: 0.001 to 0.5)."
    assert said == "Amended from step 6 (spike): train.skip: the default to [6]; " + withdrawn
    samebits.train(None, "run", ranks=1)
    assert bits("run") == forks((5, {"train.skip": [6]}))
    lines = command("log run").splitlines()
    assert lines[6] == said and "skipped" in lines[7]
    assert said in command("verify run") and said in command("diff run fork5")
    command("report run")
    with open("report.html") as page:
        assert said in page.read()


@pytest.mark.parametrize(
    ("arguments", "problem"),
    [
        ("", "what to change"),
        ("--set optimizer.lr=0.001", "change nothing"),
        ("--set optimizer.lr=-1", "Bad value for optimizer.lr"),
        ("--set optimizer.rate=1", "Unknown config key"),
        ("--set optimizer=1", "Name a key"),
        ("--set optimizer.lr=1 --step 3", "committed"),
        ("--set optimizer.lr=1 --step 9", "ends at step 8"),
        ("--set optimizer.kind=sgd", "moments"),
        ("--set train.steps=3", "ends at step 3"),
        ("--set train.skip=[2]", "Rewind"),
        ("--set train.precision=bf16", "Fork"),
        ("--set train.gradients=integer", "Start a new run"),
        ("--set model.dim=32", "Fork"),
        ("--set data.seq=8", "Fork"),
        ("--set data.held_out=9", "has trained on"),
        ("--set data.sources.a.files=none.npy", "No file matches"),
        ("--set schedule.kind=wsd --set schedule.decay=20", "Shorten"),
        ("--set layout.tp=3", "Degrees that work"),
        ("--set cluster.timeout=3", "before they meet"),
    ],
)
def test_a_change_that_cannot_be_made_writes_nothing(arguments, problem, tmp_path):
    before = set((tmp_path / "run").rglob("*"))
    assert problem in command(f"amend run {arguments}", 2)
    assert set((tmp_path / "run").rglob("*")) == before


def test_a_config_that_the_run_never_had_is_refused():
    samebits.amend("run", {"optimizer.lr": 0.01})
    with pytest.raises(Refused, match=r"optimizer\.lr"):
        samebits.train("job.toml", "run", ranks=1, overrides={"optimizer.lr": 0.02})
    with pytest.raises(Refused, match="samebits amend"):
        samebits.train(None, "run", ranks=1, overrides={"optimizer.lr": 0.02})


@pytest.mark.slow
def test_a_script_follows_new_weights_for_its_mixture():
    def job(weight):
        data = Mixture(a=({"mask": MASK[:6]}, weight), b=({"mask": MASK[6:]}, 1))
        return Job(Model(), data, Train(4, 3), schedule=samebits.Schedule("constant"))

    samebits.train_reference(job(1), "script", until=2)
    samebits.fork("script", job(5), "fork")
    samebits.train_reference(job(5), "fork")
    with pytest.raises(Refused, match="came from a script"):
        samebits.amend("script", {"data.seq": 3})
    samebits.amend("script", {"data.sources.a.weight": 5})
    samebits.train(job(1), "script", ranks=1)
    assert bits("script", 2) == bits("fork")
    assert samebits.replay("script", job=job(5), ranks=1).equal == 4


@pytest.mark.slow
def test_a_replay_of_an_amended_run_still_checks_the_data_that_is_brought():
    samebits.amend("run", CHANGES["source"])
    samebits.train_reference(None, "run")
    assert samebits.replay("run", data=samebits.stored_job("run").data, ranks=1).ok
    other = samebits.Tokens("c.npy", seq=4, vocab=64)
    assert samebits.replay("run", data=other, ranks=1).difference.kind == "data"


@pytest.mark.slow
def test_a_host_with_the_old_line_does_not_train_a_superseded_parent():
    command("fork run job.toml --run child --set train.precision=bf16 --supersede")
    assert "child" in command("train job.toml --run run --ranks 1")
    assert samebits.status("run").step == 3
    samebits.amend("run", {"train.steps": 8})
    samebits.train_reference("job.toml", "run")
    assert bits("run") == forks()


@pytest.mark.slow
def test_late_integer_sums_are_amended_as_they_are_forked():
    late = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
    change = CHANGES["rate"] | CHANGES["batch"]
    samebits.train_reference("job.toml", "late", until=4, overrides=late)
    samebits.fork("late", "job.toml", "child", overrides=late | change)
    samebits.train_reference("job.toml", "child", overrides=late | change)
    samebits.amend("late", change)
    samebits.train(None, "late", ranks=2, hosts=2)
    assert bits("late", 4) == bits("child")


@pytest.mark.slow
@pytest.mark.parametrize("first", [samebits.train_reference, partial(samebits.train, ranks=2)])
def test_a_host_without_a_config_has_the_settings_that_the_job_last_had(first):
    """Else it would change what is measured, and have the hosts with the config refused."""
    given, run = {"eval.every": 3, "layout.tp": 2, "cluster.timeout": 20.0}, "new"
    first("job.toml", run, until=1, overrides=given)
    samebits.join(None, run, ranks=2, address="127.0.0.1", until=4)
    assert RunLog.open(run).state.current.settings == given
    samebits.train(None, run, ranks=1, overrides={"eval.batches": 1})
    measured = [each.step for each in samebits.committed_steps(run) if each.eval_loss]
    assert measured == [3, 6, 8]


def test_the_delay_is_for_a_new_run_to_change():
    muon = {"optimizer.kind": "muon", "train.gradients": "integer"}
    samebits.train_reference("job.toml", "muon", until=1, overrides=muon)
    assert "Start a new run" in command("amend muon --set train.delay=1", 2)


def test_a_run_that_met_infinity_goes_on_as_its_message_says():
    samebits.amend("run", {"optimizer.lr": 1e30})
    with pytest.raises(samebits.NonFinite, match=r"rewind.*`samebits amend`"):
        samebits.train_reference("job.toml", "run")
    samebits.rewind("run", 3)
    samebits.amend("run", {"optimizer.lr": 0.002})
    assert samebits.train_reference("job.toml", "run").reason == "finished"


def test_an_amendment_waits_for_the_store_as_long_as_the_hosts_do(monkeypatch):
    samebits.train_reference("job.toml", "run", until=4, overrides={"cluster.timeout": 7})
    timeouts, claim = set(), Store.claim

    def noted(store, name, data):
        timeouts.add(store.timeout)
        return claim(store, name, data)

    monkeypatch.setattr(Store, "claim", noted)
    samebits.amend("run", {"optimizer.lr": 0.01})
    assert timeouts == {7}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The second spec gains `amends`.")
def test_amendments_of_settings_name_one_spec_so_that_a_fleet_outlasts_them():
    first, second = (samebits.amend("run", {"checkpoint.keep": keep}) for keep in (3, 4))
    assert first.spec == second.spec
