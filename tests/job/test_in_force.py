"""`fork`, `config`, `replay` and every start read one job in force from a run."""

import os
import shutil
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import Refused
from samebits.api import training
from samebits.audit.config_in_force import config_of
from samebits.cluster.events import Notice
from samebits.cluster.host.facts import terms_of
from samebits.cluster.protocol.terms import conflicts
from samebits.errors import Unavailable
from samebits.history import fork as forking
from samebits.job import definition
from samebits.nn.tracing import trace_with_choice
from samebits.spec import Spec
from samebits.store.hashed import format_of
from samebits.store.log.run_log import RunLog
from tests.frozen import test_mended_arithmetic as mended_arithmetic
from tests.history.test_amended_forks import (  # noqa: F401
    MIXED,
    RECIPE,
    SINGLE,
    config,
    files,
    first_spec,
    train,
)

pytestmark = pytest.mark.filterwarnings("ignore:The (fork keeps|learning rate)", "ignore:data.")

EVAL = "[eval]\nevery = 1\n"
SUMS = RECIPE.replace("batch = 4", 'batch = 4\ngradients = "integer"')
PATTERNS = MIXED.replace('"a.npy"', '"a*.npy"')


def shard(name):
    np.save(name, np.random.default_rng(list(name.encode())).integers(0, 99, 2000, np.uint16))


def losses(run):
    return [step.metrics for step in samebits.committed_steps(run)]


def kept(run):
    return [each.step for each in RunLog.open(run).state.checkpoints]


@pytest.mark.parametrize("given", ["nothing", "the stored job"])
@pytest.mark.parametrize("rule", ["unbiased_sums", "uncapped_sums", "judged_sums"])
def test_every_fork_has_the_newest_sums(given, rule, monkeypatch):
    newest = Spec.with_the_newest_sums
    with monkeypatch.context() as earlier:
        earlier.setattr(Spec, "with_the_newest_sums", lambda x: replace(newest(x), **{rule: False}))
        train(job := config(recipe=SUMS), "run", until=2)
    assert not getattr(first_spec("run"), rule)
    own = None if given == "nothing" else samebits.stored_job("run")
    samebits.fork("run", job, "mended")
    assert samebits.fork("run", own, "fork")[1] == [f"{rule}: the default against true"]
    assert first_spec("fork") == first_spec("mended")
    assert train(own, "fork") == train(job, "mended")


def test_a_fork_with_no_config_asks_for_one_to_trace_earlier_routers(monkeypatch):
    experts = "[model.experts]\ncount = 4\nchoices = 2\nffn = 8\nbalancing_loss = 0.01\n"
    with monkeypatch.context() as earlier:
        earlier.setattr(definition, "trace_with_choice", partial(trace_with_choice, rules=1))
        train(job := config(experts + SINGLE), "run", until=1)
    with pytest.raises(Refused, match="needs a new trace"):
        samebits.fork("run", None, "fork")
    samebits.fork("run", job, "fork")
    assert [first_spec(run).graph.rules for run in ("run", "fork")] == [1, 2]
    assert samebits.fork("fork", None, "again")[1] == []


def test_a_stored_graph_gets_the_newest_rules_and_its_job_trains_the_fork():
    shutil.copytree(mended_arithmetic.STORED / "before" / "padded", "run")
    script = mended_arithmetic.JOBS["padded"]()
    job = samebits.stored_job("run", script.data, weights=script.weights)
    samebits.fork("run", job, "fork")
    samebits.fork("run", script, "traced")
    assert (job.graph.rules, RunLog.open("fork").spec_after(()).graph.rules) == (1, 2)
    assert train(job, "fork") == train(script, "traced")


@pytest.mark.slow
@pytest.mark.parametrize("has_config", [True, False])
@pytest.mark.parametrize("written", ["", "batches = 5\n"])
def test_a_fork_keeps_amended_settings_under_the_first_config(has_config, written):
    job = config(SINGLE + "held_out = 64\n", RECIPE + EVAL + written)
    samebits.train_reference(job, "run", until=1)
    samebits.amend("run", {"eval.batches": 2, "checkpoint.keep_every": 2})
    samebits.train_reference(job, "run", until=2)
    samebits.fork("run", job if has_config else None, "fork")
    samebits.train_reference(job, "fork", until=3)
    samebits.fork("fork", job, "again")
    for run in "run", "fork", "again":
        samebits.train_reference(job, run)
        assert losses(run)[-1] == losses("run")[-1]
        assert 4 in kept(run)

    def batches(job, **named):
        return training.resolve_for("fork", job, named)[1].eval.batches

    assert batches(job, **{"eval.batches": 8}) == 8
    assert batches(config(SINGLE + "held_out = 64\n", RECIPE + EVAL + "batches = 3\n")) == 3


@pytest.mark.parametrize("forked_with", ["job.toml", None])
@pytest.mark.parametrize("trained_with", ["job.toml", None])
def test_config_and_fork_have_a_retention_that_the_last_hosts_left_out(forked_with, trained_with):
    samebits.train_reference(config(), "run", until=1, overrides={"checkpoint.keep_every": 2})
    samebits.train_reference("job.toml", "run", until=2)
    assert config_of("run")["checkpoint"] == {"keep_every": 2}
    samebits.fork("run", forked_with, "fork", supersede=True)
    samebits.train_reference(trained_with, "fork")
    assert 4 in kept("fork")


def test_a_fork_scores_the_held_out_data_that_the_hosts_last_had():
    train(config(SINGLE + 'held_out = "b.npy"\n', RECIPE + EVAL), "run", until=1)
    sets = '[held_out.other]\nfiles = "d.npy"\n'
    train(config(SINGLE + 'held_out = "c.npy"\n', RECIPE + EVAL + sets), "run", until=2)
    os.remove("b.npy")
    samebits.fork("run", None, "fork")
    assert train(None, "fork") == train(None, "run")[2:]
    assert losses("fork") == losses("run")[2:]
    assert any(key.startswith("eval/other") for key in losses("fork")[-1])


@pytest.mark.parametrize(("data", "key"), [(SINGLE, "data.files"), (MIXED, "data.sources.a.files")])
def test_a_fork_needs_no_files_that_it_replaces(data, key):
    train(config(data), "run", until=2)
    os.rename("a.npy", "moved.npy")
    with pytest.raises(Refused, match="If it has moved"):
        samebits.fork("run", None, "fork")
    assert samebits.fork("run", None, "fork", overrides={key: "moved.npy"})[1] == []
    assert samebits.fork("run", None, "other", overrides={key: "c.npy"})[1]
    samebits.train_reference(None, "run", overrides={key: "moved.npy"})
    assert train(None, "fork") == [x.digest for x in samebits.committed_steps("run")][2:]


def test_a_source_that_a_fork_does_not_name_must_be_unchanged():
    train(config(MIXED), "run", until=2)
    shard("b.npy")
    with pytest.raises(Refused, match="another fingerprint"):
        samebits.fork("run", None, "fork", overrides={"data.sources.a.files": "c.npy"})


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_fork_of_a_rewound_step_has_what_was_amended_after_its_save(is_withdrawn):
    train(job := config(), "run", until=1)
    if is_withdrawn:
        samebits.amend("run", {"optimizer.lr": 2e-4}, step=4)
    train(job, "run", until=3)
    samebits.amend("run", {} if is_withdrawn else {"optimizer.lr": 2e-4}, withdraw=is_withdrawn)
    steps = train(job, "run")
    samebits.rewind("run", 1)
    samebits.fork("run", None, "fork", step=3)
    assert train(None, "fork") == steps[3:]


def test_a_fork_that_moves_on_to_a_later_checkpoint_misses_no_amendment(monkeypatch):
    train(job := config(), "run", until=1)
    samebits.amend("run", {"optimizer.lr": 2e-4}, step=4)
    read_whole = forking.read_whole

    def later(_, step, read):
        train(job, "run", until=3)
        return read_whole(RunLog.open("run"), step, read)

    monkeypatch.setattr(forking, "read_whole", later)
    with pytest.raises(Unavailable, match="amended meanwhile"):
        samebits.fork("run", None, "fork")


@pytest.mark.parametrize("keys", [{"data.sources.a.weight": 2}, {"data.sources.b.weight": 0}])
def test_the_first_config_is_known_after_new_shards_and_another_change_of_the_data(keys):
    train(job := config(PATTERNS), "run", until=1)
    shard("a2.npy")
    samebits.amend("run", {"data.sources.a.files": "a*.npy"} | keys, reshuffle=True)
    shutil.copytree("run", "same")
    assert train(job, "run") == train(None, "same")


def test_a_fork_knows_its_parents_first_config_after_a_new_shard():
    train(job := config(PATTERNS), "run", until=1)
    samebits.amend("run", {"optimizer.lr": 2e-4})
    samebits.fork("run", job, "fork")
    shard("a2.npy")
    assert train(job, "fork") == train(job, "run")[1:]


@pytest.mark.parametrize(
    "given", [{"job": "job.toml"}, {"overrides": {"data.sources.a.files": "a*.npy"}}]
)
def test_a_replay_reads_a_pattern_as_the_hosts_do(given):
    train(config(PATTERNS), "run", until=2)
    shard("a2.npy")
    replayed = samebits.replay("run", plain=True, **given)
    assert (replayed.ok, replayed.equal) == (True, 2)
    shard("a.npy")
    assert not samebits.replay("run", plain=True, **given).ok


def test_a_fork_leaves_its_parent_a_note_that_earlier_releases_read(tmp_path):
    train(config(), "run", until=1)
    samebits.fork("run", None, "fork")
    notes = (tmp_path / "run" / "sources" / "children").iterdir()
    assert {format_of(note.read_bytes()) for note in notes} == {5}


def test_a_fork_that_may_not_supersede_its_parent_is_not_made(monkeypatch):
    def refuse(_):
        raise Refused("An earlier release may still be training the run.")

    train(config(), "run", until=1)
    for module in "fork", "interject":
        name = f"samebits.history.{module}.require_no_earlier_generation"
        monkeypatch.setattr(name, refuse, raising=False)
    with pytest.raises(Refused, match="earlier release"):
        samebits.fork("run", None, "fork", supersede=True)
    assert not os.path.exists("fork/log")


def fail_on_a_wait(event):
    assert not (isinstance(event, Notice) and "Waiting for more hosts" in event.text)


@pytest.mark.slow
def test_train_waits_for_no_hosts_but_its_own():
    job = config(recipe=RECIPE + "[cluster]\nmin_hosts = 2\n")
    assert samebits.train(job, "run", ranks=1, until=2, on_event=fail_on_a_wait).saved == 2
    samebits.amend("run", {"cluster.min_hosts": 3})
    with pytest.raises(Refused, match="train starts only 1"):
        samebits.train(job, "run", ranks=1, on_event=fail_on_a_wait)


@pytest.mark.slow
def test_a_host_fits_its_job_to_a_run_that_came_while_it_waited(monkeypatch):
    train(config(), "elsewhere", until=1)
    samebits.amend("elsewhere", {"optimizer.lr": 2e-4})
    job, run_hosts = config(recipe=RECIPE.replace("2e-3", "2e-4")), training.run_hosts

    def once_it_is_there(*given, **options):
        if not os.path.exists("run/log/" + min(os.listdir("elsewhere/log"))):
            shutil.copytree("elsewhere", "run", dirs_exist_ok=True)
        return run_hosts(*given, **options)

    monkeypatch.setattr(training, "run_hosts", once_it_is_there)
    assert samebits.join(job, "run", ranks=1, address="127.0.0.1").reason == "finished"
    assert train(None, "run") == train(None, "elsewhere")


@pytest.mark.slow
def test_train_has_nothing_to_wait_for_in_a_finished_run():
    train(job := config(), "run", until=1)
    samebits.amend("run", {"cluster.min_hosts": 2})
    train(job, "run")
    assert samebits.train(job, "run", ranks=1, on_event=fail_on_a_wait).reason == "finished"


@pytest.mark.parametrize("hosts", [1, 2])
def test_train_does_not_contest_a_fleets_min_hosts(hosts, monkeypatch):
    def terms(job, settings, *_, named, **__):
        return terms_of(job, settings, named)

    monkeypatch.setattr(training, "run_hosts", terms)
    job = config(recipe=RECIPE + "[cluster]\nmin_hosts = 3\n")
    fleet = samebits.join(job, "run", ranks=1, address="127.0.0.1")
    own = samebits.train(job, "run", ranks=hosts, hosts=hosts)
    assert not list(conflicts(fleet, own, running=True))


def test_a_fork_from_before_other_data_holds_out_what_its_step_did():
    train(job := config(SINGLE + "held_out = 16\n", RECIPE + EVAL), "run", until=1)
    train(job, "run", until=3)
    samebits.amend("run", {"data.files": "b.npy", "data.held_out": "c.npy"})
    samebits.train_reference(None, "run", overrides={"data.held_out": "d.npy"})
    assert samebits.fork("run", None, "fork", step=1)[1] == []
    assert train(None, "fork", until=3) == [x.digest for x in samebits.committed_steps("run")][1:3]
    scores = [[x.eval_loss for x in samebits.committed_steps(run)] for run in ("run", "fork")]
    assert scores[1] == scores[0][1:3]


@pytest.mark.parametrize("held_out", ['held_out = "b.npy"\n', '[held_out.b]\nfiles = "b.npy"\n'])
def test_a_fork_takes_changed_held_out_files_only_if_they_are_named(held_out):
    train(job := config(SINGLE + held_out), "run", until=1)
    shard("b.npy")
    with pytest.raises(Refused, match="has changed since it was recorded"):
        samebits.fork("run", None, "fork")
    samebits.fork("run", job, "fork")
    if held_out.startswith("held_out"):
        samebits.fork("run", None, "named", overrides={"data.held_out": "b.npy"})


def test_a_forks_first_config_is_known_after_new_shards_and_new_weights():
    train(job := config(PATTERNS), "run", until=1)
    samebits.amend("run", {"data.sources.a.weight": 2})
    samebits.fork("run", job, "fork")
    train(job, "fork", until=2)
    shard("a2.npy")
    keys = {"data.sources.a.files": "a*.npy", "data.sources.a.weight": 3}
    samebits.amend("fork", keys, reshuffle=True)
    shutil.copytree("fork", "same")
    assert train(job, "fork") == train(None, "same")


def earlier_run(name):
    shutil.copytree(mended_arithmetic.STORED / "before" / name, "run")
    script = mended_arithmetic.JOBS[name]()
    return script, samebits.stored_job("run", script.data, weights=script.weights)


def test_a_fork_with_earlier_rules_for_its_routers_is_still_its_model():
    samebits.fork("run", earlier_run("adapters")[0], "fork")
    samebits.load("fork", precision="bf16").generate([[1, 2]], max_tokens=1)


@pytest.mark.parametrize("name", ["adapters", "balanced"])
def test_a_stored_job_with_earlier_routers_makes_no_fork(name):
    with pytest.raises(Refused, match="needs a new trace"):
        samebits.fork("run", earlier_run(name)[1], "fork")
    assert not os.path.exists("fork")


def test_the_scripts_job_makes_one_with_the_mended_routers():
    samebits.fork("run", earlier_run("balanced")[0], "fork")
    mended = Spec.decode((mended_arithmetic.STORED / "after" / "balanced.json").read_bytes())
    assert RunLog.open("fork").spec_after(()).graph == mended.graph


@pytest.mark.xfail(strict=True, raises=Refused, reason="fork doesn't read a pattern as hosts do")
def test_the_hosts_config_forks_a_run_whose_folder_has_grown():
    train(job := config(PATTERNS), "run", until=1)
    shard("a2.npy")
    assert samebits.fork("run", job, "fork")[1] == []


@pytest.mark.xfail(strict=True, raises=Refused, reason="The config matches no one era")
def test_the_first_config_is_known_after_its_shards_are_replaced_and_deleted():
    train(job := config(SINGLE.replace("a.npy", "a*.npy")), "run", until=1)
    os.rename("b.npy", "a2.npy")
    samebits.amend("run", {"data.files": "a2.npy", "optimizer.lr": 2e-4})
    train(job, "run", until=2)
    os.remove("a.npy")
    assert len(train(job, "run")) == 6
