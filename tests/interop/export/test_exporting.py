import json
import os
import sys

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import export, nn
from samebits.cli import main
from samebits.data import Zipf
from samebits.errors import Damaged, Refused
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.data.tokenizers import byte_level
from tests.data.writers import patch
from tests.inference.runs import classifier_run, config, points, training_logits
from tests.models.folders import FAMILIES, loaded, saved
from tests.store.servers import minio, s3_url  # noqa: F401

TINY = {"kind": "llama", "dim": 8, "layers": 1, "heads": 2, "ffn": 8, "vocab": 4}


def contents(folder):
    """Every file, with all that it says but where the run was."""
    files = {path.name: path.read_bytes() for path in folder.iterdir()}
    if "samebits.json" in files:
        files["samebits.json"] = json.loads(files["samebits.json"]) | {"run": None}
    return files


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_transformers_loads_an_export_and_its_bytes_come_from_any_layout(tmp_path, kind):
    path = config(tmp_path, kind)
    samebits.train_reference(path, tmp_path / "one")
    samebits.train(path, tmp_path / "many", ranks=6, tp=3)
    export(tmp_path / "one", tmp_path / "a")
    result = CliRunner().invoke(main, ["export", str(tmp_path / "many"), str(tmp_path / "b")])
    assert result.exit_code == 0, result.output
    assert contents(tmp_path / "a") == contents(tmp_path / "b")

    needs.module("torch")
    tokenizer = needs.module("transformers").AutoTokenizer.from_pretrained(tmp_path / "a")
    tokens = tokenizer(text := "a caf\u00e9\n", return_tensors="pt").input_ids
    assert tokens[0].tolist() == list(text.encode()) and tokenizer.decode(tokens[0]) == text
    theirs = loaded(tmp_path / "a")(tokens).logits[0].detach().numpy()
    assert training_logits(tmp_path / "one", tokens[0].tolist()) == pytest.approx(theirs, abs=1e-4)
    assert samebits.generate(tmp_path / "a", text, max_tokens=9) == samebits.generate(
        tmp_path / "one", text, max_tokens=9
    )


@pytest.mark.parametrize(
    ("family", "dtype"), [*((family, "float32") for family in FAMILIES), ("qwen2", "bfloat16")]
)
def test_weights_that_were_not_moved_come_back_as_they_were_published(tmp_path, family, dtype):
    source = saved(tmp_path / "source", family, dtype)
    byte_level(source)
    model, weights = samebits.pretrained(source)
    rows = {name: np.ones((2, 8), int) for name in ("inputs", "targets")}
    rows["mask"] = np.ones((2, 8), bool)
    still = samebits.Optimizer(lr=0)
    job = samebits.Job(model, rows, samebits.Train(1, 2), still, weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    assert export(tmp_path / "run", tmp_path / "out", dtype=dtype).notes == ()

    torch, read = needs.module("torch"), needs.module("safetensors.torch").load_file
    before, after = (read(tmp_path / name / "model.safetensors") for name in ("source", "out"))
    torch.testing.assert_close(after, before, rtol=0, atol=0)
    first, second = loaded(source), loaded(tmp_path / "out")
    tokens = torch.arange(30)[None]
    assert torch.equal(first(tokens).logits, second(tokens).logits)
    assert second.config.eos_token_id == 0  # the tokenizer's, which ended each document
    assert first.config.max_position_embeddings == second.config.max_position_embeddings
    assert contents(source)["tokenizer.json"] == contents(tmp_path / "out")["tokenizer.json"]


def test_a_users_own_model_becomes_plain_safetensors(tmp_path):
    done = export(classifier_run(tmp_path), tmp_path / "out")
    assert sorted(os.listdir(tmp_path / "out")) == ["model.safetensors", "samebits.json"]
    w, data = needs.module("safetensors.numpy").load_file(done.files[0]), points(100, 1)
    hidden = np.maximum(data["x"] @ w["hidden.weight"].T + w["hidden.bias"], 0)
    assert ((hidden @ w["out.weight"] + w["out.bias"]).argmax(1) == data["label"]).mean() > 0.8


def test_nothing_is_overwritten_unasked_and_damage_leaves_the_old_export(tmp_path):
    run, out = tmp_path / "run", tmp_path / "out"
    samebits.train_reference(config(tmp_path), run)
    assert export(run, out, step=10).step == 10
    old = contents(out)
    with pytest.raises(Refused, match="--overwrite"):
        export(run, out)
    shard = max(run.glob("checkpoints/*/*.shard"))
    patch(shard, shard.stat().st_size // 2, b"damage")
    with pytest.raises(Damaged, match=shard.name):
        export(run, out, overwrite=True)
    assert contents(out) == old


@pytest.mark.slow
def test_a_run_in_a_bucket_exports_and_generates_as_its_twin_on_disk(tmp_path, s3_url):  # noqa: F811
    runs = {"a": tmp_path / "run", "b": s3_url}
    for name, run in runs.items():
        samebits.train_reference(config(tmp_path), run, until=2)
        export(run, tmp_path / name)
    assert contents(tmp_path / "a") == contents(tmp_path / "b")
    first, second = (samebits.generate(run, "The", max_tokens=5, ranks=2) for run in runs.values())
    assert first == second


@pytest.mark.parametrize("changed", [False, True])
def test_a_built_in_model_that_a_script_changed_is_not_passed_off_as_one(tmp_path, changed):
    model, _ = samebits.models.from_table(TINY, tmp_path)
    model.embed.weight.requires_grad = False
    if changed:
        model.norm = samebits.nn.LayerNorm(8)
    rows = {name: np.ones((2, 4), int) for name in ("inputs", "targets")}
    samebits.train_reference(samebits.Job(model, rows, samebits.Train(1, 2)), tmp_path / "run")
    export(tmp_path / "run", tmp_path / "out")
    assert (tmp_path / "out/config.json").exists() != changed


class Deep(nn.Module):
    def __init__(self, layers):
        self.ups = nn.ModuleList([nn.ColumnLinear(4, 4) for _ in range(layers)])
        self.downs = nn.ModuleList([nn.RowLinear(4, 4) for _ in range(layers)])

    def forward(self, batch):
        x = batch["x"]
        for up, down in zip(self.ups, self.downs, strict=True):
            x = x + down(up(x))
        return x.square().mean()


def lines_run(function, *arguments, **keywords):
    """How many lines of samebits a call runs in this thread. Each turn of a loop counts."""
    count, root, before = 0, os.path.dirname(samebits.__file__), sys.gettrace()

    def trace(frame, event, _):
        nonlocal count
        count += event == "line"
        return trace if frame.f_code.co_filename.startswith(root) else None

    sys.settrace(trace)
    try:
        function(*arguments, **keywords)
    finally:
        sys.settrace(before)
    return count


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["own", "from arrays", "built in", "merged", "adapter"])
def test_each_further_layer_adds_the_same_work(tmp_path, kind):
    work, lora = [], samebits.LoRA(rank=1) if kind in ("merged", "adapter") else None
    for layers in (1, 10, 20, 30):  # The first fills the caches.
        parts, weights = (Deep(layers), {"x": np.ones((2, 4))}), None
        if kind in ("built in", "adapter"):
            parts = Llama(LlamaConfig(4, layers, 1, 4, 4)), Zipf(seq=2, vocab=4)
        elif kind != "own":
            graph = samebits.Job(*parts, samebits.Train(1, 1)).graph
            weights = {info.name: np.zeros(info.shape) for info in graph.parameters}
        job = samebits.Job(*parts, samebits.Train(1, 1), weights=weights, lora=lora)
        samebits.train_reference(job, run := tmp_path / f"run{layers}")
        work.append(lines_run(export, run, tmp_path / f"{layers}", adapter=kind == "adapter"))
    earlier, later = np.diff(work[1:])
    assert 0 < later < 1.03 * earlier
