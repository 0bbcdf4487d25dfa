"""A policy that trained beside a frozen copy exports as an ordinary model."""

import sys

import numpy as np
import pytest

import samebits
from samebits import nn
from tests.interop.export.modules import IDS, llama, transformers
from tests.interop.pytorch.modules import torch

REJECTED = np.roll(IDS, 1, 1)
ANSWERS = np.tile(np.arange(6) >= 2, (8, 1))
PAIRS = {"chosen": IDS, "rejected": REJECTED, "chosen_mask": ANSWERS, "rejected_mask": ANSWERS}


def cut_first(model, tokens):
    return model.logits(tokens[:, :-1])


def cut_last(model, tokens):
    return model.logits(tokens)[:, :-1]


def capped(model, tokens):
    return nn.tanh(cut_first(model, tokens))


def renumbered(model, tokens):
    return cut_first(model, tokens - 1)


class DPO(nn.Module):
    def __init__(self, policy, reference, logits):
        self.reference, self.policy, self.logits_of = reference, policy, logits

    def margin(self, model, batch):
        def likelihood(name):
            tokens, mask = batch[name], batch[f"{name}_mask"]
            loss = nn.cross_entropy(self.logits_of(model, tokens), tokens[:, 1:], mask[:, 1:])
            return -loss.values.sum(-1)

        return likelihood("chosen") - likelihood("rejected")

    def forward(self, batch):
        gain = self.margin(self.policy, batch) - self.margin(self.reference, batch).detach()
        return (-nn.logsigmoid(0.1 * gain)).mean()


class WrittenOut(DPO):
    """It has no cross-entropy, so nothing marks an output."""

    def margin(self, model, batch):
        def likelihood(tokens):
            logs = self.logits_of(model, tokens).log_softmax(-1)
            return logs.gather(-1, tokens[:, 1:].unsqueeze(-1)).sum((1, 2))

        return likelihood(batch["chosen"]) - likelihood(batch["rejected"])


class TorchDPO(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.reference, self.policy = llama().requires_grad_(False), llama()

    def forward(self, chosen, rejected, chosen_mask, rejected_mask):
        def likelihood(model, tokens, mask):
            logs = model(tokens, use_cache=False).logits[:, :-1].log_softmax(-1)
            return (logs.gather(-1, tokens[:, 1:, None])[..., 0] * mask[:, 1:]).sum(-1)

        def margin(model):
            worse = likelihood(model, rejected, rejected_mask)
            return likelihood(model, chosen, chosen_mask) - worse

        with torch.no_grad():
            before = margin(self.reference)
        return -torch.nn.functional.logsigmoid(0.1 * (margin(self.policy) - before)).mean()


def trained(folder, model, weights, **keys):
    recipe = samebits.Train(2, 4), samebits.Optimizer(lr=0.01)
    samebits.train_reference(samebits.Job(model, PAIRS, *recipe, weights=weights, **keys), folder)
    return folder


def own_run(folder, logits, kind=DPO, **keys):
    llama().save_pretrained(folder / "base")
    (policy, weights), (reference, _) = (samebits.pretrained(folder / "base") for _ in range(2))
    reference.requires_grad_(False)
    return trained(folder / "run", kind(policy, reference, logits), weights, **keys)


def loaded(out):
    kind = transformers.AutoModelForCausalLM
    model, report = kind.from_pretrained(out, output_loading_info=True)
    assert not report["missing_keys"]
    assert not report["unexpected_keys"]
    return model


@pytest.mark.slow
@pytest.mark.parametrize(
    ("logits", "kind", "lora"),
    [
        (cut_first, DPO, None),
        (cut_last, DPO, None),
        (cut_first, WrittenOut, None),
        (cut_first, DPO, samebits.LoRA(layers=("policy.*.up",))),
    ],
)
def test_samebits_own_policy_needs_no_pytorch(tmp_path, monkeypatch, logits, kind, lora):
    run = own_run(tmp_path, logits, kind, lora=lora)
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "torch", None)
        samebits.export(run, tmp_path / "out")
    found = loaded(tmp_path / "out").model.layers[1].mlp.up_proj
    wanted = samebits.state_dict(run)["policy.blocks.1.mlp.up.weight"]
    assert found.weight.detach().numpy().tobytes() == wanted.tobytes()
    assert not torch.equal(found.weight, llama().model.layers[1].mlp.up_proj.weight)
    assert samebits.verify_export(tmp_path / "out").ok


def test_one_that_renumbers_its_tokens_is_the_users_own(tmp_path):
    notes = samebits.export(own_run(tmp_path, renumbered), tmp_path / "out").notes
    assert not (tmp_path / "out/config.json").exists()
    assert any("user's own model" in note for note in notes)


@pytest.mark.slow
def test_one_that_changes_its_logits_is_a_llama_only_by_the_users_word(tmp_path):
    run = own_run(tmp_path, capped, WrittenOut)
    with pytest.raises(samebits.Refused, match=r"marks no output.*--as-class"):
        samebits.export(run, tmp_path / "out")
    samebits.export(run, tmp_path / "own", as_class="Capped")
    assert not (tmp_path / "own/config.json").exists()
    samebits.export(run, tmp_path / "out", as_class="transformers.LlamaForCausalLM")
    loaded(tmp_path / "out")
    assert samebits.verify_export(tmp_path / "out").ok


@pytest.mark.slow
def test_a_policy_from_pytorch(tmp_path):
    run = trained(tmp_path / "run", *samebits.from_torch(TorchDPO()))
    samebits.export(run, tmp_path / "out")
    state = samebits.state_dict(run)
    for name, tensor in loaded(tmp_path / "out").state_dict().items():
        assert tensor.numpy().tobytes() == state[f"policy.{name}"].tobytes()
    assert not np.array_equal(state["policy.lm_head.weight"], state["reference.lm_head.weight"])
    assert samebits.verify_export(tmp_path / "out").ok
