"""Our own Llama with experts goes out as the class of transformers that computes it, if any."""

import numpy as np
import pytest

import samebits
from samebits.interop.hf.tensors import read_header
from samebits.models.llama import ExpertsConfig, Llama
from tests import needs
from tests.training.harness import job_of, llama


def trained(run, experts, **keys):
    keys |= {"layers": 2, "heads": 4, "kv_heads": 2, "dropout": 0.0, "init_std": 0.2}
    job = job_of(*llama(8, experts=experts, **keys), steps=22)
    samebits.train(job, run, ranks=2, tp=2, until=2)
    return job


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "experts", "keys"),
    [
        ("Mixtral", ExpertsConfig(4, 2, 12, balancing_loss=0.01), {}),
        ("Qwen3Moe", ExpertsConfig(4, 2, 12, False, dense_layers=(0,)), {"qk_norm": True}),
    ],
)
def test_transformers_gives_the_runs_logits(kind, experts, keys, tmp_path):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    job = trained(run := tmp_path / "run", experts, **keys)
    samebits.export(run, tmp_path / "out")
    loaded, report = transformers.AutoModelForCausalLM.from_pretrained(
        tmp_path / "out", output_loading_info=True
    )
    assert type(loaded).__name__ == f"{kind}ForCausalLM"
    assert not any(report.values())
    type(loaded)(loaded.config).save_pretrained(tmp_path / "saved")
    ours, saved = (read_header(tmp_path / x / "model.safetensors")[1] for x in ("out", "saved"))
    assert ours.keys() == saved.keys() and any(".experts.3." in name for name in ours)
    inputs = job.data.read(np.arange(4))["inputs"]
    theirs = loaded(input_ids=torch.tensor(inputs).long()).logits.detach()
    np.testing.assert_allclose(samebits.predict(run, {"inputs": inputs}), theirs, atol=1e-4)


@pytest.mark.slow
@pytest.mark.parametrize("shared_ffn", [None, 8])
def test_a_new_job_starts_from_the_export(shared_ffn, tmp_path):
    experts = ExpertsConfig(4, 2, 12, shared_ffn=shared_ffn)
    job = trained(tmp_path / "run", experts)
    samebits.export(tmp_path / "run", tmp_path / "out")
    assert (tmp_path / "out" / "config.json").exists() == (shared_ffn is None)
    model = Llama(llama(8, layers=2, heads=4, kv_heads=2, experts=experts)[0].config)
    later = samebits.Job(model, job.data, job.spec.train, weights=tmp_path / "out")
    weights = samebits.state_dict(tmp_path / "run")
    for info in later.graph.parameters:
        if ".experts." in info.name or ".router." in info.name:
            assert later.initial_rows(info, 0, info.rows).tobytes() == weights[info.name].tobytes()
