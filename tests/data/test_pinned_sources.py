"""A run keeps the tokens and weights that it began with, whatever the hub or a release does."""

import shutil
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import job as jobs
from samebits.cli import main
from samebits.errors import Refused
from samebits.sources import Sources
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.data.tokenizers import TEXT, byte_level, sentence_piece
from tests.models.folders import edit_config, saved

NAME, FIRST, SECOND = "lab/model", "a" * 40, "b" * 40
FIRST_RULES = Path(__file__).parent / "first_rules"  # stopped at step 2 of 4 by b7f91ac
ITS_LAST_DIGEST = "90b2fadeddcb22a3d30798d7714345b60ad27f2a8ae0f8d25495a04b717617c2"


@pytest.fixture
def hub(tmp_path, monkeypatch):
    """The hub client's cache with two commits of a model, and a function that moves a branch."""
    constants = needs.module("huggingface_hub.constants")
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "cache"))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    home = tmp_path / "cache/models--lab--model"
    byte_level(saved(home / "snapshots" / FIRST, "llama3"))
    sentence_piece(saved(home / "snapshots" / SECOND, "llama3", "bfloat16"))
    (home / "refs").mkdir()
    return lambda branch, commit: (home / "refs" / branch).write_text(commit)


def config(folder, model, data=""):
    (folder / "a.txt").write_text(TEXT[:4000])
    data += 'kind = "text"\nfiles = "a.txt"\nseq = 8\nheld_out = 2\n'
    (folder / "job.toml").write_text(f"[model]\n{model}[data]\n{data}[train]\nsteps = 4\nbatch = 2")
    return folder / "job.toml"


def digests(run):
    return [record.digest for record in samebits.committed_steps(run)]


SCRATCH = 'kind = "llama"\ndim = 8\nlayers = 1\nheads = 2\nffn = 8\nvocab = 409\n'


@pytest.mark.slow
@pytest.mark.parametrize(
    ("model", "data"),
    [
        (f'pretrained = "{NAME}"\n', ""),
        (f'pretrained = "{NAME}"\nrevision = "stable"\n', ""),
        (SCRATCH, f'tokenizer = "{NAME}"\n'),
    ],
)
def test_a_run_goes_on_after_its_branch_has_moved(tmp_path, hub, model, data):
    path, run, whole = config(tmp_path, model, data), tmp_path / "run", tmp_path / "whole"
    hub("main", SECOND if "stable" in model else FIRST)
    hub("stable", FIRST)
    samebits.train_reference(path, whole)
    samebits.train_reference(path, run, until=2)
    score, text = (
        samebits.evaluate(whole, ranks=1),
        samebits.generate(whole, "The", max_tokens=3, ranks=1),
    )
    hub("main", SECOND)
    hub("stable", SECOND)

    assert samebits.fork(run, path, tmp_path / "fork")[1] == []
    samebits.train_reference(path, run, until=3)
    samebits.train(path, run, ranks=2)
    assert digests(run) == digests(whole)
    assert samebits.replay(run, ranks=1).difference is None
    assert samebits.replay(run, ranks=1, job=path).difference is None
    assert samebits.evaluate(run, ranks=1) == score
    assert samebits.generate(run, "The", max_tokens=3, ranks=1) == text
    samebits.export(run, tmp_path / "out")
    (first,) = tmp_path.glob(f"cache/*/snapshots/{FIRST}/tokenizer.json")
    assert (tmp_path / "out/tokenizer.json").read_bytes() == first.read_bytes()


def test_an_adapter_names_the_commit_that_it_was_trained_on(tmp_path, hub):
    hub("main", FIRST)
    path = config(tmp_path, f'pretrained = "{NAME}"\n')
    samebits.train_reference(path, tmp_path / "run", overrides=["lora.rank=2"])
    hub("main", SECOND)
    samebits.export(tmp_path / "run", tmp_path / "out", adapter=True)
    keys = needs.module("peft").PeftConfig.from_pretrained(tmp_path / "out")
    assert (keys.base_model_name_or_path, keys.revision) == (NAME, FIRST)


def test_another_revision_is_another_job(tmp_path, hub):
    hub("main", FIRST)
    path = config(tmp_path, f'pretrained = "{NAME}"\n')
    samebits.train_reference(path, tmp_path / "run", until=2)
    with pytest.raises(Refused, match=f'model.revision: none against "{SECOND}"'):
        samebits.train_reference(path, tmp_path / "run", overrides=[f'model.revision="{SECOND}"'])


def test_a_scripts_run_goes_on_too(tmp_path, hub):
    def job():
        model, weights = samebits.pretrained(NAME)
        rows = {name: np.ones((2, 4), int) for name in ("inputs", "targets")}
        return samebits.Job(model, rows, samebits.Train(4, 2), weights=weights)

    hub("main", FIRST)
    samebits.train_reference(job(), tmp_path / "whole")
    samebits.train_reference(job(), tmp_path / "run", until=2)
    hub("main", SECOND)
    samebits.train_reference(job(), tmp_path / "run")
    assert digests(tmp_path / "run") == digests(tmp_path / "whole")
    assert RunLog.open(tmp_path / "run").sources().model["commits"] == {f"{NAME}@main": FIRST}


@pytest.mark.slow
def test_a_run_that_began_under_the_first_rules_keeps_its_tokens(tmp_path):
    needs.module("tokenizers")
    home = shutil.copytree(FIRST_RULES, tmp_path / "home")
    events = []
    samebits.train(home / "job.toml", home / "run", ranks=1, on_event=events.append)
    assert "data.tokenizer_rules = 4" in str(events)
    assert digests(home / "run")[-1] == ITS_LAST_DIGEST
    moved = [f'data.files="{home}/chats.jsonl"', f'data.tokenizer="{home}/tokenizer"']
    assert samebits.replay(home / "run", ranks=1, overrides=moved).difference is None
    samebits.train_reference(home / "job.toml", home / "new")
    assert digests(home / "new")[-1] != ITS_LAST_DIGEST


@pytest.mark.filterwarnings("ignore:The learning rate jumps")
@pytest.mark.parametrize(("name", "rules"), [("chats.jsonl", 1), ("other.txt", 4)])
def test_its_fork_keeps_those_rules_only_for_the_same_text(tmp_path, name, rules):
    home = shutil.copytree(FIRST_RULES, tmp_path / "home")
    (home / "other.txt").write_text(TEXT[:400])
    keys = {"data.files": name}
    samebits.fork(home / "run", home / "job.toml", home / "fork", overrides=keys)
    assert RunLog.open(home / "fork").sources().data["tokenizer_rules"] == rules
    assert samebits.train_reference(home / "job.toml", home / "fork", overrides=keys).step == 4


def test_a_first_release_run_goes_on_without_the_output_layer_that_it_dropped(tmp_path):
    edit_config(saved(tmp_path / "base", "llama3"), tie_word_embeddings=True)
    path = config(tmp_path, 'pretrained = "base"\n', 'tokenizer = "bytes"\n')
    job, _ = jobs.load(path, ['model.ignore=["lm_head.weight"]'])
    sources = Sources(model={"pretrained": str(tmp_path / "base")}, data=job.sources.data)
    RunLog(open_store(tmp_path / "run")).start(job.spec.encode(), sources)
    samebits.train_reference(path, tmp_path / "run")
    assert samebits.replay(tmp_path / "run", ranks=1).difference is None
    with pytest.raises(Refused, match="differs from the embedding"):
        samebits.train_reference(path, tmp_path / "new")


def test_prepare_takes_a_revision_and_passes_it_on(tmp_path, hub):
    hub("main", SECOND)
    (tmp_path / "a.txt").write_text(TEXT)
    command = ["prepare", f"{tmp_path}/a.txt", "-o", f"{tmp_path}/a.npy", "--tokenizer", NAME]
    result = CliRunner().invoke(main, [*command, "--revision", FIRST])
    assert f'tokenizer_revision = "{FIRST}"' in result.output
    expected = byte_level(tmp_path / "again").encode(TEXT).ids
    assert np.load(tmp_path / "a.npy").tolist()[:-1] == expected
