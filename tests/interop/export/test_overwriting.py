"""An export replaces the earlier model whole or not at all, and never the run's own inputs."""

import errno
import os

import pytest

import samebits
from samebits import export
from samebits.errors import Refused, Unavailable
from tests import needs
from tests.data.test_pinned_sources import FIRST, NAME, config, hub  # noqa: F401
from tests.data.tokenizers import byte_level
from tests.interop.export.test_exported_folders import MODELS, trained
from tests.interop.export.test_exporting import contents


@pytest.mark.parametrize("named", ["base", "base/model.safetensors", "link.safetensors"])
def test_overwrite_spares_the_folder_of_model_weights(tmp_path, named):
    export(trained(tmp_path, "llama"), base := tmp_path / "base")
    (tmp_path / "link.safetensors").symlink_to("base/model.safetensors")
    path = config(tmp_path, f'{MODELS["llama"]}weights = "{named}"\n')
    samebits.train_reference(path, tmp_path / "run")
    before = contents(base)
    with pytest.raises(Refused, match="holds the run's starting weights"):
        export(tmp_path / "run", base, overwrite=True)
    assert contents(base) == before


@pytest.mark.parametrize("earlier", ["llama", "gpt2"])
def test_overwrite_removes_only_another_models_processor(tmp_path, earlier):
    export(trained(tmp_path, earlier), out := tmp_path / "out", step=0)
    (processor := out / "preprocessor_config.json").write_text("{}")
    export(trained(tmp_path, "llama"), out, overwrite=True)
    assert processor.exists() == (earlier == "llama")


def test_overwrite_takes_a_folder_whose_weights_file_it_leaves_alone(tmp_path):
    export(trained(tmp_path, "llama"), base := tmp_path / "base")
    start = (base / "model.safetensors").rename(base / "start.safetensors").read_bytes()
    path = config(tmp_path, f'{MODELS["llama"]}weights = "base/start.safetensors"\n')
    samebits.train_reference(path, tmp_path / "run")
    assert export(tmp_path / "run", base, overwrite=True).step == 4
    assert (base / "start.safetensors").read_bytes() == start


@pytest.mark.parametrize("call", ["fsync", "replace"])
def test_a_failure_at_any_point_leaves_the_earlier_model(tmp_path, monkeypatch, call):
    byte_level(tmp_path / "tokenizer")
    export(trained(tmp_path, "gpt2", "tokenizer"), out := tmp_path / "out")
    (out / "pytorch_model.bin").write_bytes(b"older weights")
    run, before, real = trained(tmp_path, "llama"), contents(out), getattr(os, call)
    for failing in range(100):
        calls = iter(range(100))

        def fail_once(*arguments, calls=calls, failing=failing):
            if next(calls) == failing:
                raise OSError(errno.ENOSPC, "No space left on device")
            return real(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(os, call, fail_once)
            try:
                export(run, out, overwrite=True)
                break
            except Refused:
                assert contents(out) == before
    export(run, tmp_path / "fresh")
    assert failing > 3 and contents(out) == contents(tmp_path / "fresh")


@pytest.mark.parametrize("lost", ["weights", "tokenizer"])
def test_an_outage_of_the_hub_gives_no_lesser_export(tmp_path, hub, monkeypatch, lost):  # noqa: F811
    hub("main", FIRST)
    if lost == "weights":
        path = config(tmp_path, f'pretrained = "{NAME}"\n', 'tokenizer = "bytes"\n')
    else:
        path = config(tmp_path, MODELS["llama"], f'tokenizer = "{NAME}"\n')
    samebits.train_reference(path, tmp_path / "run")
    export(tmp_path / "run", out := tmp_path / "out")
    before = contents(out)
    constants = needs.module("huggingface_hub.constants")
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "empty"))
    with pytest.raises(Unavailable):
        export(tmp_path / "run", out, overwrite=True)
    assert contents(out) == before


@pytest.mark.parametrize(
    ("model", "moved"),
    [('pretrained = "./base"\n', "renamed"), (MODELS["llama"] + 'weights = "base"\n', "new/base")],
)
def test_overwrite_spares_starting_weights_that_have_moved(tmp_path, model, moved):
    first = trained(tmp_path, "llama")
    for name in ("base", "latest"):
        export(first, tmp_path / name, step=None if name == "base" else 0)
        (tmp_path / name / "tokenizer.json").unlink(missing_ok=True)  # It has its own guard.
    run = tmp_path / "second"
    samebits.train_reference(config(tmp_path, model), run, overrides=["data.tokenizer=bytes"])
    (tmp_path / "new").mkdir()
    before = contents(base := (tmp_path / "base").rename(tmp_path / moved))
    with pytest.raises(Refused, match="starting weights are no longer in"):
        export(run, base, overwrite=True)
    (tmp_path / "base").mkdir()
    if moved == "renamed":
        export(first, tmp_path / "base", step=0)
    with pytest.raises(Refused, match="starting weights are no longer in"):
        export(run, base, overwrite=True)
    assert contents(base) == before
    for name in ("latest", "exports/base", "exports/base"):
        export(run, tmp_path / name, overwrite=True)


@pytest.mark.parametrize("loss", ["folder", "file", "changed"])
def test_an_adapter_spares_the_last_copy_of_the_tokenizer(tmp_path, loss):
    byte_level(words := tmp_path / "words")
    path = config(tmp_path, MODELS["llama"], 'tokenizer = "./words"\n')
    samebits.train_reference(path, tmp_path / "run", overrides=["lora.rank=2"])
    export(tmp_path / "run", out := tmp_path / "out")
    before = contents(out)
    if loss == "folder":
        words.rename(tmp_path / "gone")
    elif loss == "file":
        (words / "tokenizer.json").unlink()
    else:
        (words / "tokenizer_config.json").write_text("{}")
    with pytest.raises(Refused, match="tokenizer is no longer in"):
        export(tmp_path / "run", out, adapter=True, overwrite=True)
    assert contents(out) == before


def test_no_vocabulary_of_the_earlier_model_is_left(tmp_path):
    (out := tmp_path / "out").mkdir()
    for name in ("vocab.txt", "spiece.model", "notes.txt"):
        (out / name).write_text("earlier")
    done = export(trained(tmp_path, "llama"), out, overwrite=True)
    assert set(out.iterdir()) == {*done.files, out / "notes.txt"}


def test_overwrite_spares_another_programs_config(tmp_path):
    (out := tmp_path / "project").mkdir()
    (out / "config.json").write_text('{"port": 80}')
    run, before = trained(tmp_path, "llama"), contents(out)
    with pytest.raises(Refused, match="is not a model's"):
        export(run, out, overwrite=True)
    assert contents(out) == before
    (out / "config.json").write_text('{"model_type": "gpt2"}')
    export(run, out, overwrite=True)
