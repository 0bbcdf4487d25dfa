"""Unedited mixtures of experts from transformers: gradients, generation, export and refusals."""

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.calls.group import Alone
from samebits.reference.imports import require_as_in_pytorch
from samebits.reference.trainer import Reference
from tests import needs
from tests.interop.pytorch import hybrids, modules
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.peers import agrees, job_of
from tests.runtime.slots import Slots
from tests.training.harness import tokens

transformers = needs.module("transformers")
COMMON = {"num_key_value_heads": 2, "num_experts_per_tok": 3}
NARROW = {"moe_intermediate_size": 16}
GROUPS = {"n_routed_experts": 16, "n_group": 4, "topk_group": 2, "first_k_dense_replace": 1}
LATENT = {"kv_lora_rank": 16, "q_lora_rank": 16, "qk_rope_head_dim": 4, "qk_nope_head_dim": 4}
FAMILIES = {
    "qwen3_moe": NARROW | {"num_experts": 8, "head_dim": 8, "norm_topk_prob": True},
    "olmoe": {"num_experts": 8},
    "mixtral": {},
    "granitemoe": {},
    "qwen2_moe": NARROW | {"num_experts": 8, "shared_expert_intermediate_size": 16},
    "glm4_moe": NARROW | GROUPS | {"head_dim": 8},  # DeepSeek-V3's routing, on plain attention
    "deepseek_v3": NARROW | GROUPS | LATENT | {"v_head_dim": 8, "num_key_value_heads": 4},
    "aria_text": {"moe_num_experts": 8, "moe_topk": 3},  # Its weights are transposed.
    "gpt_oss": {"num_local_experts": 8, "head_dim": 8},  # and these have biases and other gates
    "mimo_v2_flash": NARROW | {"n_routed_experts": 8, "head_dim": 12, "v_head_dim": 8},
}


def sparse(kind, **keys):
    module = small(kind, **COMMON | FAMILIES[kind] | keys)
    for name, buffer in module.named_buffers():
        if name.endswith("e_score_correction_bias"):
            buffer.normal_(0, 0.1)
    return module


def labelled():
    return {"input_ids": modules.tokens(), "labels": modules.tokens()}


@pytest.mark.slow
@pytest.mark.parametrize("kind", FAMILIES)
def test_a_family_has_pytorchs_loss_and_gradients_and_generates(kind):
    module = sparse(kind)
    before = module.config._experts_implementation
    _, job = agrees(module, labelled())
    graph = job.graph
    assert module.config._experts_implementation == before
    assert len(graph.expert_weights) == 2 * len(graph.routers) > 0
    assert 2 in graph.degrees
    weights = {info.name: job.initial_rows(info, 0, info.shape[0]) for info in graph.parameters}
    decoder, ids = Slots(graph, Alone(), weights, 6, modules.LENGTH), modules.tokens()
    decoder.extend(ids[:, :-1].numpy())
    expected = module(input_ids=ids).logits[:, -1].detach()
    np.testing.assert_allclose(decoder.extend(ids[:, -1:].numpy()), expected, atol=1e-4)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["qwen3_moe", "mixtral", "granitemoe", "deepseek_v3", "aria_text"])
def test_a_published_folder_trains_and_exports_as_its_stock_class(kind, tmp_path):
    base = sparse(kind)
    base.save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base")
    data, train = samebits.data.Zipf(seq=8, vocab=VOCAB), samebits.Train(2, 2)
    job = samebits.Job(model, data, train, samebits.Optimizer("muon", lr=0.05), weights=weights)
    samebits.train(job, tmp_path / "run", ranks=2, tp=2)
    samebits.export(tmp_path / "run", tmp_path / "out")
    loaded, report = transformers.AutoModelForCausalLM.from_pretrained(
        tmp_path / "out", output_loading_info=True
    )
    assert type(loaded) is type(base)
    assert not any(report.values())
    rows = data.read(np.arange(2))
    theirs = loaded(input_ids=torch.tensor(rows["inputs"]).long()).logits.detach()
    np.testing.assert_allclose(samebits.predict(tmp_path / "run", rows), theirs, atol=1e-4)
    name = next(name for name, _ in base.named_parameters() if name.endswith("experts.down_proj"))
    assert not torch.equal(loaded.get_parameter(name), base.get_parameter(name))


def tied_experts():
    """In the last layer, each expert has a twin whose scores differ only by rounding."""
    module = sparse("mixtral")
    router = module.model.layers[1].mlp.gate.weight.data
    router[4:] = router[:4] * (1 + 1e-7 * torch.randn(4, 32))
    return module


@pytest.mark.slow
def test_the_check_gives_pytorch_our_choice_where_only_rounding_decides(monkeypatch):
    # With so many ties, PyTorch's second, jittered pass would flip some too, and excuse anything.
    monkeypatch.setattr("samebits.interop.pytorch.eager._JITTER", 0.0)
    require_as_in_pytorch(job_of(tied_experts(), labelled())[1])


@pytest.mark.slow
def test_so_does_the_check_of_an_export(tmp_path):
    module = tied_experts()
    module.model.layers[1].mlp.gate.requires_grad_(False)
    samebits.train(job_of(module, labelled(), steps=1)[1], tmp_path / "run", ranks=1)
    samebits.export(tmp_path / "run", tmp_path / "out", data=labelled())
    assert "MixtralForCausalLM" in (tmp_path / "out" / "config.json").read_text()


def test_pytorch_keeps_its_own_choice_against_a_worse_one():
    near_ties = needs.module("samebits.interop.pytorch.near_ties")
    scores = torch.tensor([[0.5, 0.3, 0.300001, 0.299]])
    for ours, taken in [([0, 1], [0, 1]), ([0, 3], [0, 2]), ([0, 9], [0, 2])]:
        with near_ties.SameChoices([np.array([ours])]):
            assert scores.topk(2).indices.tolist() == [taken]


@pytest.mark.slow
def test_a_teacher_with_experts_under_no_grad_stays_fixed():
    class Distilled(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.student, self.teacher = sparse("olmoe"), sparse("mixtral")

        def forward(self, input_ids):
            with torch.no_grad():
                wanted = self.teacher(input_ids=input_ids).logits
            return (self.student(input_ids=input_ids).logits - wanted).square().mean()

    agrees(Distilled(), {"input_ids": modules.tokens()})


def test_the_balancing_loss_over_the_batch_is_refused_by_its_name():
    with pytest.raises(Refused, match="load-balancing loss, which output_router_logits"):
        job_of(sparse("mixtral", output_router_logits=True), labelled())


@pytest.mark.slow
def test_experts_with_their_own_routing_are_refused_by_their_name():
    module = small("jetmoe", num_key_value_heads=2, kv_channels=8)
    with pytest.raises(Refused, match="the experts in JetMoeParallelExperts"):
        job_of(module, labelled())


@pytest.mark.slow
def test_lora_adapts_each_expert_and_merges_into_the_stock_class(tmp_path):
    base, run = sparse("qwen3_moe"), tmp_path / "run"
    model, weights = samebits.from_torch(base)
    data, train = samebits.data.Zipf(seq=8, vocab=VOCAB), samebits.Train(3, 2)
    lora, optimizer = samebits.LoRA(rank=2), samebits.Optimizer(lr=0.05)
    job = samebits.Job(model, data, train, optimizer, weights=weights, lora=lora)
    trained = {info.name: info.shape for info in job.graph.parameters if info.trainable}
    assert trained["model.layers.0.mlp.experts.gate_up_proj.lora_A.weight"] == (8 * 2, 32)
    assert trained["model.layers.0.mlp.experts.down_proj.lora_B.weight"] == (8 * 32, 2)
    assert not any(".gate." in name for name in trained)
    samebits.train(job, run, ranks=4, tp=2)
    assert samebits.replay(run, data=data, plain=True).ok

    samebits.export(run, tmp_path / "out")
    merged = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    rows = data.read(np.arange(2))
    theirs = merged(input_ids=torch.tensor(rows["inputs"]).long()).logits.detach()
    np.testing.assert_allclose(samebits.predict(run, rows), theirs, atol=1e-4)
    name = "model.layers.0.mlp.experts.down_proj"
    changes = merged.get_parameter(name) - base.get_parameter(name)
    assert torch.linalg.matrix_rank(changes.detach(), atol=1e-5).max() == 2
    with pytest.raises(Refused, match=r"experts\.down_proj have adapters"):
        samebits.export(run, tmp_path / "adapter", adapter=True)


def test_an_import_takes_the_balancing_loss_of_each_row(tmp_path):
    """For one row of one layer, it is transformers' own loss over its number of choices."""
    module, ids = sparse("mixtral", num_hidden_layers=1), modules.tokens()[:1]
    _, job = job_of(module, {"input_ids": ids, "labels": ids}, balancing_loss=3 * 0.9)
    require_as_in_pytorch(job)
    trainer = Reference(job)
    _, targets, gradients = trainer.gradients(1)
    output = module(input_ids=ids[:, :-1], output_router_logits=True)  # The last has no target.
    loss = torch.nn.functional.cross_entropy(output.logits[0], ids[0, 1:])
    (loss + output.aux_loss * 0.9).backward()
    name = "model.layers.0.mlp.gate.weight"
    np.testing.assert_allclose(
        gradients[name] / targets, module.get_parameter(name).grad, atol=1e-5
    )
    logged = trainer.step().metrics["train/balancing_loss"]
    np.testing.assert_allclose(3 * logged, output.aux_loss.item(), rtol=1e-5)


@pytest.mark.slow
def test_a_balanced_import_generates_and_exports(tmp_path):
    sparse("olmoe").save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", balancing_loss=0.01)
    data = tokens(20, 8, VOCAB)
    samebits.train(
        samebits.Job(model, data, samebits.Train(2, 4), weights=weights), tmp_path / "run"
    )
    samebits.export(tmp_path / "run", tmp_path / "out")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    theirs = loaded(input_ids=torch.tensor(data["inputs"]).long()).logits.detach()
    ours = samebits.predict(tmp_path / "run", {"inputs": data["inputs"]})
    np.testing.assert_allclose(ours, theirs, atol=1e-4)
    (found,) = samebits.generate(tmp_path / "run", [data["inputs"][0].tolist()], max_tokens=1)
    assert found.tokens == (theirs[0, -1].argmax(),)


def test_a_balancing_loss_without_experts_is_refused():
    with pytest.raises(Refused, match="trains no router"):
        job_of(small("llama"), labelled(), balancing_loss=0.01)


@pytest.mark.parametrize("kind", ["gpt_oss", "qwen3_moe", "qwen3_5_moe_text"])
def test_a_family_generates_past_its_rows_and_its_window(kind):
    if kind in FAMILIES:
        module = sparse(kind, sliding_window=20, use_sliding_window=True)
    else:
        module = hybrids.made(kind, hybrids.FAMILIES["qwen3_5"][1] | FAMILIES["qwen2_moe"] | COMMON)
    job, ids = job_of(module, labelled())[1], np.random.default_rng(0).integers(3, VOCAB, (2, 60))
    weights = {x.name: job.initial_rows(x, 0, x.shape[0]) for x in job.graph.parameters}
    expected = module(input_ids=torch.tensor(ids)).logits[:, -1].detach()
    found = Slots(job.graph, Alone(), weights, 2, 60).extend(ids)
    np.testing.assert_allclose(found, expected, atol=1e-4)
