"""An input is known by its content, wherever it is, and whatever is named is used or refused."""

import shutil
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.cluster.events import Notice
from tests.frozen.amended_runs import INPUTS, STORED
from tests.frozen.later_runs import STORED as LATER
from tests.frozen.later_runs import steps_of
from tests.frozen.third_release import PLACES
from tests.history.test_amend import bits, command

CONFIG = """
model = {kind = "llama", vocab = 64, dim = 8, ffn = 8, layers = 1, heads = 2}
train = {steps = 8, batch = 4}
eval = {every = 1, batches = 100}
schedule.kind = "constant"
data.seq = 4
"""
A, B = {"data.files": "old/a.npy"}, {"data.files": "old/b.npy"}
MIXED = {"data.sources.a.files": "old/a.npy", "data.sources.a.weight": 1, "data.held_out": 2}
ADDED = {"data.sources.b.files": "old/b.npy", "data.sources.b.weight": 1}


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("old").mkdir()
    for seed, name in enumerate(("a", "b", "c", "test", "other")):
        np.save(f"old/{name}", np.random.default_rng(seed).integers(64, size=200, dtype=np.uint8))
    Path("job.toml").write_text(CONFIG)


def train(overrides, until=None, run="run", config="job.toml"):
    return samebits.train_reference(config, run, until=until, overrides=overrides)


def amended(first, change, until=5):
    """A run whose data changes at step 4, and the steps that it is to have."""
    train(first, 3)
    samebits.amend("run", change)
    train(first, until)
    train(first, run=shutil.copytree("run", "whole"))
    return bits("whole")


def moved(keys):
    return {k: v.replace("old/", "new/") if isinstance(v, str) else v for k, v in keys.items()}


def paths(keys):
    return {key: value for key, value in moved(keys).items() if key.endswith("files")}


@pytest.mark.parametrize("config", ["job.toml", None])
@pytest.mark.parametrize(("first", "change"), [(A, B), (MIXED, ADDED)])
def test_an_amended_run_resumes_after_its_data_has_moved(first, change, config):
    wanted = amended(first, change)
    Path("old").rename("new")
    with pytest.raises(Refused, match=r"If it has moved, say where with --set data\..*files"):
        samebits.train(None, "run", ranks=1)
    named = moved(first | change) if config else paths(first | change)
    samebits.train(config, "run", ranks=2, hosts=2, overrides=named)
    assert bits("run") == wanted


def test_the_first_config_finds_a_moved_source_for_the_amended_mixture():
    wanted = amended(MIXED, ADDED)
    Path("old/a.npy").rename("a.npy")
    train(MIXED | {"data.sources.a.files": "a.npy"})
    assert bits("run") == wanted


@pytest.mark.parametrize(("config", "keys"), [("job.toml", B), (None, {})])
def test_data_that_an_amendment_replaced_is_not_needed(config, keys):
    wanted = amended(A, B)
    Path("old/a.npy").unlink()
    samebits.train(config, "run", ranks=1, until=6, overrides=keys)
    samebits.train_reference(samebits.stored_job("run"), "run")
    assert bits("run") == wanted


@pytest.mark.parametrize("config", ["job.toml", None])
def test_a_host_with_later_data_redoes_earlier_steps_on_theirs(config):
    wanted = amended(A | {"data.held_out": 2}, B)
    samebits.rewind("run", 0)
    if config is None:
        Path("old").rename("new")
    keys = B | {"data.held_out": 2} if config else {"data.files": "new/[ab].npy"}
    samebits.train(config, "run", ranks=1, overrides=keys)
    assert bits("run") == wanted


def test_a_run_of_the_last_release_resumes_and_replays_from_its_moved_data():
    run = shutil.copytree(STORED / "crossed", Path("crossed"))
    both = {"data.files": [INPUTS / "a.npy", INPUTS / "b.npy"]}
    samebits.train(None, run, ranks=1, overrides=both)
    assert steps_of(run) == (STORED / "crossed.txt").read_text()
    assert samebits.replay(run, overrides=both, plain=True).equal == 12


@pytest.mark.parametrize(
    ("keys", "problem"),
    [
        ({"data.sources.a.weight": 0}, "never had that data.sources.a.weight.*amend"),
        ({"data.sources.z.files": "old/a.npy"}, "has no data.sources.z.files"),
        ({"data.files": "old/a.npy"}, "data.sources.a.files=PATH"),
        ({"data.sources.a.files": "old/c.npy"}, "not the run's"),
        ({"data.seq": 5}, "not the run's"),
        ({"model.pretrained": "old"}, "needs no weights"),
    ],
)
def test_without_a_config_nothing_that_is_set_is_ignored(keys, problem):
    train(MIXED | ADDED, 2)
    with pytest.raises(Refused, match=problem):
        train(keys, config=None)


def test_moved_starting_weights_can_be_named_without_a_config():
    train(A, 1)
    samebits.export("run", "base")
    Path("tune.toml").write_text('model.pretrained = "base"\n' + CONFIG.split("\n", 2)[2])
    train(A, 2, "tuned", "tune.toml")
    Path("base").rename("moved")
    with pytest.raises(Refused, match=r"--set model\.pretrained=FOLDER"):
        samebits.replay("tuned", ranks=1)
    with pytest.raises(Refused, match="no folder"):
        train({"model.pretrained": "./base"}, None, "tuned", None)
    assert train({"model.pretrained": "moved"}, None, "tuned", None).reason == "finished"


@pytest.mark.parametrize("way", ["../job.toml", "link/job.toml"])
def test_a_config_resumes_by_any_path_without_the_source_of_its_weights(way, monkeypatch):
    train(A, 1)
    samebits.export("run", "base")
    keys = A | {"model.weights": "base"}
    train(keys, 2, "old/tuned")
    shutil.rmtree("base")
    Path("old/link").symlink_to(Path.cwd())
    monkeypatch.chdir("old")
    assert train(keys, None, "tuned", way).reason == "finished"


def held_out_loss(file, step):
    return samebits.evaluate("run", file, step=step, ranks=1).loss


def logged(step):
    return samebits.committed_steps("run")[step - 1].eval_loss


@pytest.mark.slow
@pytest.mark.parametrize("change", [B, {"optimizer.lr": 0.01}])
def test_a_restart_with_other_held_out_files_is_measured_on_them_from_then_on(change):
    train(A | {"data.held_out": "old/test.npy"}, 2)
    samebits.amend("run", change)
    samebits.train(
        "job.toml", "run", ranks=1, until=4, overrides=A | {"data.held_out": "old/c.npy"}
    )
    train({}, 6, config=None)
    for step in 4, 6:
        own = samebits.evaluate("run", step=step, ranks=1).loss
        assert own == held_out_loss("old/c.npy", step) == pytest.approx(logged(step), 1e-6)
    assert samebits.evaluate("run", step=2, ranks=1).loss == held_out_loss("old/test.npy", 2)
    assert samebits.verify("run").ok


def test_held_out_files_that_an_amendment_sets_replace_those_of_an_earlier_config():
    first = A | {"data.held_out": "old/test.npy"}
    train(first, 2)
    samebits.amend("run", B | {"data.held_out": "old/c.npy"})
    samebits.train("job.toml", "run", ranks=1, until=4, overrides=first)
    assert logged(4) == pytest.approx(held_out_loss("old/c.npy", 4), 1e-6)


def test_an_amendment_keeps_apart_from_the_held_out_files_that_hosts_have_brought():
    train(A | {"data.held_out": "old/test.npy"}, 1)
    train(A | {"data.held_out": "old/b.npy"}, 2)
    with pytest.raises(Refused, match="among the training files"):
        samebits.amend("run", B)
    Path("old/test.npy").unlink()
    samebits.amend("run", {"data.files": "old/c.npy"})
    with pytest.raises(Refused, match="among the training files"):
        train(A | {"data.held_out": "old/c.npy"})
    train({}, config=None)
    assert logged(8) == pytest.approx(held_out_loss("old/b.npy", 8), 1e-6)


@pytest.mark.parametrize("config", ["job.toml", None])
def test_a_named_set_can_move_or_go_after_an_amendment_of_the_data(config):
    wanted = amended(A | {"held_out.web.files": "old/test.npy"}, B)
    Path("old/test.npy").rename("test.npy")
    train((A if config else {}) | {"held_out.web.files": "test.npy"}, 6, config=config)
    train({}, 7, config=None)
    Path("test.npy").unlink()
    train(A)
    assert bits("run") == wanted
    metrics = [str(record.metrics) for record in samebits.committed_steps("run")]
    assert "web" in metrics[6] and "web" not in metrics[7]


def test_a_replay_checks_every_file_that_it_is_given():
    amended(A, B, until=8)
    line = "replay run --ranks 1"
    assert "data differs" in command(f"{line} --to 3 --data old/c.npy", 4)
    assert "data differs" in command(f"{line} --data old/a.npy --data old/c.npy", 4)
    assert "No file matches" in command(f"{line} --to 3 --data none.npy", 2)
    assert "other steps" in command(f"{line} --to 3 --data old/b.npy", 2)
    assert "held-out" in command(f"{line} --set data.held_out=old/c.npy", 2)
    command(f"{line} --data old/b.npy")


@pytest.mark.parametrize("names", [("a", "b"), ("b", "a"), ("y", "x")])
def test_true_copies_replay_under_any_names_and_are_never_said_to_differ(names):
    amended(A, B, until=8)
    for old, new in zip("ab", names, strict=True):
        Path(f"old/{old}.npy").rename(f"{new}.npy")
    for name in names:
        assert "If it has moved" in command(f"replay run --ranks 1 --data {name}.npy", 2)
    assert "8 steps" in command("replay run --ranks 1 --data ?.npy")


def test_a_replay_vouches_only_for_a_config_that_its_steps_had():
    train(A, 3)
    samebits.amend("run", later := B | {"optimizer.lr": 0.01})
    with pytest.raises(Refused, match="None of these steps had your job"):
        samebits.replay("run", job="job.toml", overrides=later, plain=True)
    train(A)
    with pytest.raises(Refused, match=r"Step 4 against your job.*optimizer\.lr"):
        samebits.replay("run", 4, job="job.toml", overrides=A, plain=True)
    events = []
    assert samebits.replay(
        "run", job="job.toml", overrides=A, plain=True, on_event=events.append
    ).ok
    assert any(isinstance(each, Notice) and "From step 4" in each.text for each in events)


def test_a_fork_that_is_started_without_a_config_has_that_configs_settings():
    train(keys := A | {"checkpoint.keep_every": 2, "checkpoint.keep": 2, "train.steps": 12}, 2)
    samebits.fork("run", "job.toml", "fork", overrides=keys)
    train({}, run="fork", config=None)
    assert {4, 6, 8, 10} <= set(samebits.status("fork").checkpoints)


def test_a_run_whose_release_recorded_no_settings_says_so():
    run, events = shutil.copytree(LATER / "mixture", Path("mixture")), []
    keys = PLACES | {"held_out.other.files": str(LATER / "inputs/other.npy")}
    samebits.train_reference(None, run, until=1, overrides=keys, on_event=events.append)
    assert any(isinstance(each, Notice) and "settings" in each.text for each in events)


def test_steps_before_a_fork_are_replayed_on_their_own_data():
    train(A, 3)
    samebits.fork("run", "job.toml", "fork", overrides=B)
    train(B, run="fork")
    Path("old").rename("new")
    line = "replay fork --ranks 1 --from 1"
    assert "No file matches" in command(f"{line} --to 3 --data none.npy", 2)
    assert "If it has moved" in command(f"{line} --data new/b.npy", 2)
    assert "8 steps" in command(f"{line} --data new/b.npy --data new/a.npy")


def test_the_rows_of_amended_steps_are_decoded_by_their_own_tokenizer():
    train(A, 3)
    samebits.amend("run", B | {"data.tokenizer": "bytes"})
    assert samebits.rows("run", 3)[0].text is None and samebits.rows("run", 4)[0].text


@pytest.mark.parametrize("key", ["data.held_out", "held_out.web.files"])
@pytest.mark.parametrize("run", ["run", "fork"])
def test_a_restart_cannot_hold_out_a_copy_of_what_was_trained_on(run, key):
    train(A, 3)
    samebits.fork("run", "job.toml", "fork", overrides=B)
    samebits.amend("run", B)
    Path("old/a.npy").rename("copy.npy")
    with pytest.raises(Refused, match=r"trained on .*a\.npy"):
        train(B | {key: "copy.npy"}, run=run)
    assert train(B | {key: "old/c.npy"}, run=run).reason == "finished"


@pytest.mark.parametrize("rate", [1e-3, 0.5])
def test_a_config_is_checked_with_the_moved_files_of_several_amendments(rate):
    amended(A, B, until=8)
    Path("old").rename("new")
    Path("a.toml").write_text(f'{CONFIG}data.files = "old/a.npy"\noptimizer.lr = {rate}')
    line = "replay run --ranks 1 --config a.toml --data new/b.npy --data new/a.npy"
    assert ("8 steps" if rate < 0.1 else "spec differs") in command(line, 0 if rate < 0.1 else 4)


def test_a_mixture_that_is_brought_must_have_the_runs_weights():
    def mixture(weight):
        a, b = (samebits.Tokens(f"old/{name}.npy", seq=4, vocab=64) for name in "ab")
        return samebits.Mixture(a=(a, weight), b=(b, 1))

    train(MIXED | ADDED | {"data.held_out": 0}, 2)
    samebits.amend("run", {"data.sources.a.weight": 3})
    assert samebits.replay("run", data=mixture(1), plain=True).ok
    assert samebits.replay("run", data=mixture(9), plain=True).difference.kind == "data"
    with pytest.raises(Refused, match="other steps"):
        samebits.replay("run", data=mixture(3), plain=True)
    with pytest.raises(Refused, match="weights"):
        samebits.stored_job("run", mixture(9))
    assert samebits.train_reference(samebits.stored_job("run", mixture(3)), "run").step == 8


def test_a_run_whose_release_recorded_no_settings_takes_the_defaults_and_says_so():
    run = shutil.copytree(LATER / "mixture", Path("mixture"))
    keys = PLACES | {"held_out.other.files": str(LATER / "inputs/other.npy")}
    events = []
    samebits.train_reference(None, run, overrides=keys, on_event=events.append)
    assert any("at their defaults" in x.text for x in events if isinstance(x, Notice))
    texts = steps_of(run), (LATER / "mixture.txt").read_text()
    found, wanted = ([line.split(" eval/")[0] for line in x.splitlines()] for x in texts)
    assert found == wanted and texts[0] != texts[1]


def test_a_host_with_a_config_is_told_to_leave_it_out_for_an_amendments_moved_data():
    train(MIXED, 2)
    samebits.amend("run", ADDED)
    Path("old/b.npy").rename("b.npy")
    with pytest.raises(Refused, match=r"sources\.b\.files=PATH\. Leave out any config"):
        train(MIXED)
    assert train({"data.sources.b.files": "b.npy"}, config=None).step == 8


def test_an_amendment_takes_numpys_numbers_and_paths():
    train(MIXED, 2)
    samebits.amend("run", {"data.sources.a.weight": np.float64(2)})
    added = {"data.sources.b.files": Path("old/b.npy"), "data.sources.b.weight": np.float32(1)}
    samebits.amend("run", added)
    assert train({}, config=None).step == 8


@pytest.mark.parametrize("place", ["{0}/s{1}", "s{1}/{0}/part"])
def test_many_shards_with_namesakes_in_another_stage_are_told_apart(place):
    random, stages = np.random.default_rng(0), {}
    for stage in "v1", "v2":
        for shard in range(5):
            name = Path("old", place.format(stage, shard))
            name.parent.mkdir(parents=True, exist_ok=True)
            np.save(name, random.integers(64, size=200, dtype=np.uint8))
            np.save(f"{name}.mask", random.random(200) < 0.7)
        pattern = f"old/{place.format(stage, '?')}"
        stages[stage] = {"data.files": f"{pattern}.npy", "data.mask": f"{pattern}.mask.npy"}
    wanted = amended(*stages.values())
    Path("old").rename("new")
    keys = {key: value.replace("v1", "v?") for key, value in moved(stages["v1"]).items()}
    assert samebits.replay("run", plain=True, overrides=keys).ok
    train(keys, config=None)
    assert bits("run") == wanted


@pytest.mark.parametrize("config", ["job.toml", None])
@pytest.mark.parametrize("named", ["test", "c"])
def test_held_out_files_of_a_later_step_are_found_beside_those_that_are_named(config, named):
    shutil.copytree("old", "kept")
    train(A | {"data.held_out": "kept/test.npy"}, 2)
    samebits.amend("run", {"data.held_out": "kept/c.npy"}, step=5)
    Path("kept").rename("new")
    train((A if config else {}) | {"data.held_out": f"new/{named}.npy"}, config=config)
    train(A | {"data.held_out": "old/test.npy"}, 4, run="first")
    first = samebits.evaluate("first", ranks=1).loss
    assert [logged(4), logged(8)] == pytest.approx([first, held_out_loss("old/c.npy", 8)], 1e-6)


def test_another_tokenizer_is_an_amendment_like_any_other():
    for name in "first", "second":
        shutil.copytree(LATER.with_name("fourth_rules") / "tokenizer", name)
    train(A | {"data.tokenizer": "./first", "model.vocab": 1024}, 2)
    assert samebits.amend("run", {"data.tokenizer": "./second"}).changes == (
        "data.tokenizer: ./second",
    )
    with pytest.raises(Refused, match="change nothing"):
        samebits.amend("run", {"data.tokenizer": "./second"})


def test_a_named_set_that_comes_back_is_checked_against_what_has_trained_since():
    first = A | {"held_out.web.files": "old/test.npy"}
    train(first, 1)
    train(A | {"held_out.web.files": "old/c.npy"}, 2)
    train(first, 3, run=shutil.copytree("run", "unamended"))
    samebits.amend("run", {"data.files": shutil.copy("old/test.npy", "copy.npy")})
    with pytest.raises(Refused, match="among the training files"):
        train(first)


@pytest.mark.parametrize("own", [{}, {"held_out.web.documents": 3}])
def test_a_named_set_is_not_left_with_the_token_that_ended_the_runs_documents(own):
    train(A | {"data.documents": 7, "held_out.web.files": "old/test.npy"} | own, 1)
    with nullcontext() if own else pytest.raises(Refused, match=r"held_out\.web"):
        samebits.amend("run", {"data.documents": 9}, reshuffle=True)
    if not own:
        train({"held_out.web.documents": 9}, 2, config=None)
        samebits.amend("run", {"data.documents": 9}, reshuffle=True)


@pytest.fixture
def found_by_a_move():
    shutil.copytree("old", "kept")
    train(A | {"data.held_out": "kept/test.npy"}, 2)
    samebits.amend("run", {"data.held_out": "kept/c.npy"}, step=5)
    Path("kept").rename("new")
    train({"data.held_out": "new/test.npy"}, 6, config=None)


@pytest.mark.parametrize("amends", [False, True])
def test_held_out_files_that_were_found_by_a_move_are_remembered(found_by_a_move, amends):
    assert samebits.evaluate("run", ranks=1).loss == logged(6)
    if amends:
        samebits.amend("run", B)
    train({}, config=None)
    assert logged(8) == pytest.approx(held_out_loss("old/c.npy", 8), 1e-6)


def test_but_no_other_files_are_taken_in_their_place(found_by_a_move):
    shutil.copy("old/other.npy", "new/c.npy")
    with pytest.raises(Refused, match="If it has moved"):
        train({}, config=None)


def test_a_stored_job_has_the_runs_held_out_data_if_that_is_there():
    train(A | {"data.held_out": "old/test.npy", "held_out.web.files": "old/c.npy"}, 2)
    train({"eval.every": 1, "eval.batches": 100}, 3, config=samebits.stored_job("run"))
    assert logged(3) == held_out_loss("old/test.npy", 3)
    assert "eval/web/loss" in samebits.committed_steps("run")[-1].metrics
    without = samebits.stored_job("run", held_out_sets={})
    assert without.held_out is None
    assert samebits.replay("run", job=without, plain=True).ok
    Path("old/test.npy").unlink()
    with pytest.warns(UserWarning, match="no held-out data"):
        job = samebits.stored_job("run")
    assert train({}, config=job).step == 8


@pytest.mark.parametrize("key", ["data.held_out", "held_out.web.files"])
def test_without_a_config_changed_held_out_files_must_be_named(key):
    train(A | (held_out := {key: "old/test.npy"}), 2)
    shutil.copy("old/other.npy", "old/test.npy")
    with pytest.raises(Refused, match="has changed"):
        train({}, config=None)
    train(held_out, 3, config=None)
    assert train({}, config=None).step == 8


def test_held_out_files_may_move_again_after_an_amendment_of_other_data(found_by_a_move):
    samebits.amend("run", B)
    Path("new").rename("third")
    train(A | {"data.held_out": "third/test.npy"})
    assert logged(8) == pytest.approx(held_out_loss("old/c.npy", 8), 1e-6)


def test_held_out_files_that_are_named_are_not_looked_for_elsewhere(found_by_a_move, monkeypatch):
    down = Mock(side_effect=samebits.Unavailable("The bucket is down."))
    monkeypatch.setattr("samebits.store.log.held_out.held_out_files", down)
    assert train({"data.held_out": "old/c.npy"}, config=None).step == 8
