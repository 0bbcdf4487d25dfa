"""`bias_rate` moves the bias that a router of transformers adds for its choice."""

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.reference.trainer import Reference
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.peers import job_of
from tests.interop.pytorch.test_experts import labelled, sparse

RATE = 0.125
ERNIE = {"moe_num_experts": 8, "moe_k": 3, "moe_intermediate_size": 8, "num_key_value_heads": 2}


@pytest.mark.parametrize(
    "make",
    [lambda: sparse("deepseek_v3"), lambda: small("ernie4_5_moe", **ERNIE)],
    ids=["a buffer", "a frozen parameter"],
)
def test_a_step_moves_the_bias_against_the_loads_that_pytorch_counts(make):
    module, ids = make(), np.random.default_rng(0).integers(3, VOCAB, (4, 9))
    data = {"inputs": ids[:, :-1], "targets": ids[:, 1:], "mask": ids[:, 1:] % 3 > 0}
    _, job = job_of(module, data, bias_rate=RATE)
    (name,) = job.graph.router_biases
    before, chosen = module.state_dict()[name].numpy(), []
    experts = module.model.layers[1].mlp.experts
    experts.register_forward_pre_hook(lambda _, args: chosen.append(args[1].numpy()))
    module(input_ids=torch.tensor(data["inputs"]))
    counts = np.bincount(chosen[0][data["mask"].ravel()].ravel(), minlength=before.size)
    trainer = Reference(job)
    trainer.step()
    expected = before + np.float32(RATE * np.sign(counts.mean() - counts))
    assert trainer.arrays[name][0].tobytes() == expected.tobytes() != before.tobytes()


@pytest.mark.slow
def test_the_moved_bias_replays_and_is_exported_as_the_buffer(tmp_path):
    base, run = sparse("deepseek_v3"), tmp_path / "run"
    base.save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base", bias_rate=RATE)
    data, train = samebits.data.Zipf(seq=8, vocab=VOCAB), samebits.Train(2, 2, gradients="integer")
    samebits.train(samebits.Job(model, data, train, weights=weights), run, ranks=2, tp=2)
    assert all(each.requires_grad for each in model.parameters())
    assert samebits.replay(run, data=data, plain=True).ok
    samebits.export(run, tmp_path / "out")
    name = "model.layers.1.mlp.gate.e_score_correction_bias"
    moved = type(base).from_pretrained(tmp_path / "out").get_buffer(name) - base.get_buffer(name)
    assert moved.abs().max() == pytest.approx(2 * RATE)


@pytest.mark.parametrize(
    ("make", "rate", "words"),
    [
        (lambda: sparse("mixtral"), RATE, r"layers\.0\.mlp\.gate has 0\. Use balancing_loss"),
        (lambda: sparse("gpt_oss"), RATE, "router has 0"),  # Its bias is in the weights too.
        (lambda: small("llama"), RATE, "trains no router"),
        (lambda: small("llama"), -1, "bias_rate must be a number of at least 0"),
    ],
)
def test_a_rate_with_no_bias_to_move_is_refused(make, rate, words):
    with pytest.raises(Refused, match=words):
        job_of(make(), labelled(), bias_rate=rate)
