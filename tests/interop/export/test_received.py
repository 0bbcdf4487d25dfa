"""A link in a model's folder reaches no private file, and a changed tokenizer isn't the run's."""

import shutil
from contextlib import nullcontext

import numpy as np
import pytest

import samebits
from samebits import Refused
from tests import needs
from tests.data.tokenizers import TEXT, byte_level, sentence_piece
from tests.frozen.starting_weights import STORED

LLAMA = 'kind = "llama"\ndim = 8\nlayers = 1\nheads = 2\nffn = 8\nvocab = 400'


def trained(folder, model, data):
    np.save(folder / "tokens.npy", np.arange(100) % 11)
    (folder / "text.txt").write_text(TEXT[:2000])
    config = f"[model]\n{model}\n[data]\nseq = 4\n{data}\n[train]\nsteps = 1\nbatch = 2\n"
    (folder / "job.toml").write_text(config)
    samebits.train_reference(folder / "job.toml", folder / "run")
    return folder / "run"


@pytest.mark.parametrize("name", ["tokenizer.model", "chat_template.jinja"])
def test_a_link_out_of_a_tokenizers_folder_is_not_exported(tmp_path, name):
    byte_level(tmp_path / "received")
    (tmp_path / "private").write_text("private")
    (tmp_path / "received" / name).symlink_to("../private")
    run = trained(tmp_path, LLAMA, 'files = "tokens.npy"\ntokenizer = "received"')
    with pytest.raises(Refused, match=f"{name} is a link to .*private"):
        samebits.export(run, tmp_path / "out")
    assert not (tmp_path / "out").exists()


def test_a_link_out_of_its_folder_is_no_chat_template(tmp_path, published):
    received = shutil.copytree(published, tmp_path / "received")
    (tmp_path / "private").write_text("private {{ messages[0].content }}")
    (received / "chat_template.jinja").symlink_to("../private")
    with pytest.raises(Refused, match="is a link to"):
        samebits.generate(received, [{"role": "user", "content": "Hello"}], ranks=1)


@pytest.mark.parametrize("model", ['pretrained = "received"', f'{LLAMA}\nweights = "received"'])
def test_a_link_out_of_its_folder_gives_no_starting_weights(tmp_path, model):
    received = shutil.copytree(STORED / "base", tmp_path / "received")
    (received / "model.safetensors").rename(tmp_path / "private")
    (received / "model.safetensors").symlink_to("../private")
    with pytest.raises(Refused, match="is a link to"):
        trained(tmp_path, model.replace("400", "11\ntied = true"), 'files = "tokens.npy"')


@pytest.mark.parametrize("shared", [None, f"blobs/ab/{'ab' * 32}", "of/a/later/client"])
def test_the_links_of_the_hubs_cache_are_followed(tmp_path, published, monkeypatch, shared):
    blobs = shutil.copytree(published, tmp_path / "models--org--name/blobs")
    (snapshot := blobs.parent / "snapshots/main").mkdir(parents=True)
    for blob in blobs.iterdir():
        (snapshot / blob.name).symlink_to(f"../../blobs/{blob.name}")
    if shared:
        (tmp_path / shared).parent.mkdir(parents=True)
        (blobs / "model.safetensors").rename(tmp_path / shared)
        (blobs / "model.safetensors").symlink_to(f"../../{shared}")
    if shared == "of/a/later/client":
        monkeypatch.setattr(needs.module("huggingface_hub.constants"), "HF_HUB_CACHE", tmp_path)
    run = trained(tmp_path, f'pretrained = "{snapshot}"', 'files = "tokens.npy"')
    assert tmp_path / "out/tokenizer.json" in samebits.export(run, tmp_path / "out").files


@pytest.mark.slow
@pytest.mark.parametrize("data", ['kind = "text"\nfiles = "text.txt"', 'files = "tokens.npy"'])
def test_a_tokenizer_that_has_changed_since_training_is_refused(tmp_path, data):
    byte_level(tmp_path / "tokenizer")
    run = trained(tmp_path, LLAMA, f'{data}\ntokenizer = "tokenizer"')
    before = samebits.generate(run, "The type", max_tokens=2, ranks=1)
    kept = shutil.copytree(tmp_path / "tokenizer", tmp_path / "kept")
    sentence_piece(tmp_path / "tokenizer")
    for use in (
        lambda: samebits.export(run, tmp_path / "out"),
        lambda: samebits.generate(run, "The type", ranks=1),
        lambda: samebits.generate(run, [[1, 2]], ranks=1),  # Its end tokens would be others.
        lambda: samebits.score(run, "The type", ranks=1),
    ):
        with pytest.raises(Refused, match="has changed since the run began"):
            use()
    assert samebits.generate(run, "The type", max_tokens=2, tokenizer=kept, ranks=1) == before


@pytest.mark.parametrize("had_one", [True, False])
def test_a_chat_template_may_be_added_after_training_but_not_changed(tmp_path, had_one):
    byte_level(tmp_path / "tokenizer")
    template = tmp_path / "tokenizer/chat_template.jinja"
    if had_one:
        template.write_text("<{{ messages[0].content }}>")
    run = trained(tmp_path, LLAMA, 'files = "tokens.npy"\ntokenizer = "tokenizer"')
    template.write_text("[{{ messages[0].content }}]")
    with pytest.raises(Refused, match="has changed") if had_one else nullcontext():
        samebits.export(run, tmp_path / "out")


def test_an_export_keeps_the_last_copy_of_a_tokenizer_that_is_gone(tmp_path):
    byte_level(tmp_path / "tokenizer")
    run = trained(tmp_path, LLAMA, 'files = "tokens.npy"\ntokenizer = "tokenizer"')
    samebits.export(run, out := tmp_path / "out")
    shutil.rmtree(tmp_path / "tokenizer")
    with pytest.raises(Refused, match=f"--tokenizer {out}"):
        samebits.export(run, out, overwrite=True)
    assert out / "tokenizer.json" in samebits.export(run, out, overwrite=True, tokenizer=out).files
