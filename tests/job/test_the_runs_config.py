"""The run is the source of truth: hosts need only it and its data, and it prints its config."""

import json
import re
import shutil
import tomllib
import warnings

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits.api.training import resolve_for
from samebits.cli import main
from samebits.data import hub
from samebits.errors import Damaged, Refused
from samebits.models.table import build
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.log.run_log import RunLog
from tests.models.folders import saved

MODEL = 'kind = "llama"\ndim = 16\nlayers = 1\nheads = 2\nkv_heads = 2\nffn = 32\nvocab = 64\n'
ONE = '[data]\nseq = 8\nfiles = "code-*.npy"\n'
MIXED = (
    '[data]\nseq = 8\n[data.sources.code]\nfiles = "code-*.npy"\nweight = 1\n'
    '[data.sources."web.en"]\nfiles = "web-*.npy"\nweight = 2\n'
)
HASH = re.compile("[0-9a-f]{16}")


def shard(folder, name):
    tokens = np.random.default_rng(list(name.encode())).integers(0, 64, 801, np.uint16)
    np.save(folder / f"{name}.npy", tokens)


def write(folder, data=ONE, model=MODEL, rest=""):
    for name in ("code-1", "code-3", "web-1", "val-1"):
        shard(folder, name)
    path = folder / "job.toml"
    path.write_text(f"[model]\n{model}\n{data}\n[train]\nsteps = 20\nbatch = 2\n{rest}")
    return path


def train(config, run, until, **options):
    samebits.train_reference(config, run, until=until, **options)
    return RunLog.open(run).digest_of(until)


def printed(*words):
    result = CliRunner().invoke(main, ["config", *map(str, words)], catch_exceptions=False)
    return result.stdout


@pytest.mark.parametrize("data", [ONE, MIXED], ids=["one source", "a mixture"])
def test_a_shard_that_came_later_is_left_out_with_a_warning(tmp_path, data):
    config = write(tmp_path, data)
    wanted = train(config, tmp_path / "whole", 4)
    train(config, run := tmp_path / "run", 2)
    shard(tmp_path, "code-2")
    (tmp_path / "code-0.npy").write_bytes(b"half of an upload")
    with pytest.warns(UserWarning, match=r"files matches 2 files .*code-0.npy.*code-2.npy.*amend"):
        assert train(config, run, 4) == wanted


def test_so_it_is_where_the_data_has_another_place_and_masks(tmp_path):
    (old := tmp_path / "old").mkdir()
    config = write(old, '[data]\nseq = 8\nfiles = "code-?.npy"\nmask = "code-*.mask.npy"\n')
    for number in (1, 3):
        np.save(old / f"code-{number}.mask.npy", np.arange(801) % (number + 1) > 0)
    wanted = train(config, tmp_path / "whole", 4)
    train(config, run := tmp_path / "run", 2)
    new = old.rename(tmp_path / "new")
    shard(new, "code-0")
    np.save(new / "code-0.mask.npy", np.ones(801, bool))
    with pytest.warns(UserWarning, match="code-0.npy"):
        assert train(new / "job.toml", run, 4) == wanted


def test_the_first_config_goes_on_quietly_once_an_amendment_has_taken_the_shard(tmp_path):
    config = write(tmp_path)
    train(config, run := tmp_path / "run", 2)
    shard(tmp_path, "code-4")
    changes = {"data.files": str(tmp_path / "code-*.npy"), "optimizer.lr": 5e-4}
    samebits.amend(run, changes, reshuffle=True)
    shutil.copytree(run, other := tmp_path / "other")
    with warnings.catch_warnings(action="error"):
        assert train(config, run, 4) == train(None, other, 4)


def test_a_fork_and_a_new_run_take_every_match(tmp_path):
    config = write(tmp_path)
    train(config, run := tmp_path / "run", 2)
    shard(tmp_path, "code-4")
    _, changes = samebits.fork(run, config, tmp_path / "fork", reshuffle=True)
    assert changes == [f"data.files: 2 files against 3, with {tmp_path / 'code-4.npy'}"]
    train(config, tmp_path / "new", 2)
    assert list(samebits.diff(run, tmp_path / "new").spec) == changes


def test_held_out_patterns_are_the_runs_only_while_it_has_hosts(tmp_path, monkeypatch):
    config = write(tmp_path, f'{ONE}held_out = "val-*.npy"\n[held_out.web]\nfiles = "web-*.npy"\n')
    train(config, run := tmp_path / "run", 2)
    before = resolve_for(run, config, ())[0]
    shard(tmp_path, "val-2")
    shard(tmp_path, "web-2")
    restarted = resolve_for(run, config, ())[0]
    monkeypatch.setattr(type(RunLog.open(run).state), "under_way", True)
    with pytest.warns(UserWarning, match="Left out"):
        joined = resolve_for(run, config, (), joining=True)[0]
    sizes = [(len(x.held_out), len(x.held_out_sets["web"])) for x in (before, joined, restarted)]
    assert sizes == [(100, 100), (100, 100), (200, 200)]


@pytest.mark.parametrize(
    ("data", "change", "said"),
    [
        (ONE, {"data.files": ["code-*.npy", "web-1.npy"]}, "data.files: 2 files against 3, with /"),
        (ONE, {"data.files": "code-1.npy"}, "data.files: 2 files against 1, without /"),
        (ONE, {"data.files": ["code-3.npy", "code-1.npy"]}, "in another order"),
        (MIXED, {"data.sources.code.files": "val-1.npy"}, "data.sources.code.files: 2 files"),
        (MIXED, {"data.sources.code.weight": 3}, "data.sources.code.weight: [[1,1.0]] against"),
        (MIXED, {"data.sources.x": {"files": "val-1.npy", "weight": 1}}, "x: none against 100"),
    ],
)
def test_other_data_is_refused_by_its_keys(tmp_path, data, change, said):
    config = write(tmp_path, data)
    train(config, run := tmp_path / "run", 1)
    with pytest.raises(Refused, match=re.escape(said)) as refusal:
        train(config, run, 2, overrides=change)
    assert not HASH.search(str(refusal.value))


@pytest.fixture(scope="module")
def base(tmp_path_factory):
    return saved(tmp_path_factory.mktemp("base"), "llama3")


def tuned(tmp_path, base, rest=""):
    shutil.copytree(base, tmp_path / "base")
    config = write(tmp_path, model='pretrained = "base"', rest=rest)
    train(config, tmp_path / "run", 2)
    return config, tmp_path / "run", train(config, tmp_path / "whole", 4)


@pytest.mark.slow
@pytest.mark.parametrize("rest", ["", "[lora]\nrank = 2\n"], ids=["full", "LoRA"])
@pytest.mark.parametrize("has_config", [True, False])
def test_a_host_needs_no_base_model_after_the_first_checkpoint(tmp_path, base, rest, has_config):
    config, run, wanted = tuned(tmp_path, base, rest)
    shutil.rmtree(tmp_path / "base")
    samebits.train(config if has_config else None, run, ranks=2, hosts=2, until=4)
    assert RunLog.open(run).digest_of(4) == wanted
    samebits.fork(run, None, tmp_path / "fork")


@pytest.mark.slow
def test_a_model_of_the_hub_is_not_downloaded_again(tmp_path, base, monkeypatch):
    asked = []
    (folder := tmp_path / ("c" * 40)).symlink_to(base)
    monkeypatch.setattr(hub, "fetch", lambda source, *_: asked.append(source) or folder)
    config = write(tmp_path, model='pretrained = "some/model"')
    wanted = train(config, tmp_path / "whole", 4)
    train(config, run := tmp_path / "run", 2)
    asked.clear()
    assert (train(config, run, 3), train(None, run, 4))[1] == wanted and not asked


@pytest.mark.slow
@pytest.mark.parametrize("now", ["back", "gone", "other"])
def test_the_base_model_is_opened_and_checked_when_it_is_needed(tmp_path, base, now):
    _, run, _ = tuned(tmp_path, base)
    whole = samebits.stored_job(run)
    info = whole.graph.parameters[0]
    wanted = whole.initial_rows(info, 0, 2)
    shutil.rmtree(tmp_path / "base")
    job = samebits.stored_job(run)
    if now != "gone":
        weights = shutil.copytree(base, tmp_path / "base") / "model.safetensors"
    if now == "other":
        weights.write_bytes(weights.read_bytes()[:-2] + b"\0\0")
    if now == "back":
        assert job.initial_rows(info, 0, 2).tobytes() == wanted.tobytes()
    else:
        with pytest.raises(Refused, match=r"needs its base model again.*model.pretrained=FOLDER"):
            job.initial_rows(info, 0, 2)


@pytest.mark.slow
def test_a_damaged_frozen_shard_says_that_the_base_model_is_needed(tmp_path, base):
    config, run, _ = tuned(tmp_path, base, "[lora]\nrank = 2\n")
    shutil.rmtree(tmp_path / "base")
    log = RunLog.open(run)
    for each in read_manifest(log.store, log.checkpoint()).shards:
        if each.frozen:
            next(run.rglob(each.name.rpartition("/")[2])).unlink()
    with pytest.raises(Damaged, match="needs its base model again"):
        train(config, run, 4)


@pytest.mark.parametrize("data", [ONE + "held_out = 5\n", MIXED], ids=["one source", "a mixture"])
def test_the_printed_config_has_the_amendments_and_goes_on_with_the_run(tmp_path, data):
    rest = '[[optimizer.groups]]\nmatch = "*norm*"\nlr = 1e-4\n[checkpoint]\nevery = 2\n'
    config = write(tmp_path, data, rest=rest + '[held_out.val]\nfiles = "val-1.npy"\n')
    train(config, run := tmp_path / "run", 2)
    samebits.amend(run, {"optimizer.lr": 5e-4, "checkpoint.every": 3})
    now, then = (tomllib.loads(printed(run, *words)) for words in ((), ("--step", 2)))
    values = [(each["optimizer"]["lr"], each["checkpoint"]["every"]) for each in (then, now)]
    assert values == [(1e-3, 2), (5e-4, 3)]
    assert now == samebits.config_of(run) == json.loads(printed(run, "--json"))
    (tmp_path / "elsewhere").mkdir()
    (own := tmp_path / "elsewhere" / "now.toml").write_text(printed(run))
    _, changes = samebits.fork(run, own, fork := tmp_path / "fork")
    assert changes == []
    assert train(own, run, 4) == train(own, fork, 4)
    assert samebits.config_of(fork) == now
    with pytest.raises(Refused, match=r"first step .* is 3. Earlier ones are its parent's"):
        samebits.config_of(fork, 2)


@pytest.mark.slow
def test_so_does_that_of_a_published_model(tmp_path, base):
    config, run, wanted = tuned(tmp_path, base, "[lora]\nrank = 2\n")
    config.write_text(printed(run))
    assert train(config, run, 4) == wanted


def test_a_scripts_run_has_its_recipe(tmp_path):
    model = build(tomllib.loads(MODEL))
    job = samebits.Job(model, samebits.data.Zipf(seq=8, vocab=64), samebits.Train(4, 2))
    train(job, run := tmp_path / "run", 1)
    assert printed(run).startswith("# The run's model and data came from a script.")
    assert tomllib.loads(printed(run)).keys() == {"train", "optimizer", "schedule"}
