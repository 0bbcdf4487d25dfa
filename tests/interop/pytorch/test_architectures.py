"""Whole models give PyTorch's loss and gradients, and reach the kernels."""

from collections import Counter

import pytest

import samebits
from samebits.runtime.decoding import position_limit, vocabulary
from tests.interop.pytorch import modules
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.peers import agrees, job_of

SHARED = {"num_key_value_heads": 2}
WINDOWS = {"sliding_window": 4, "layer_types": ["sliding_attention", "full_attention"]}


def operations(job):
    return Counter(node.op for node in job.graph.nodes)


@pytest.mark.slow
@pytest.mark.parametrize("fused", [False, True])
def test_a_nanogpt_is_split_as_in_megatron(fused):
    torch.manual_seed(0)
    ids = modules.tokens()
    model, job = agrees(modules.NanoGPT(fused), {"inputs": ids, "targets": ids.roll(-1, 1)})
    assert {name: split for name, split in model.splits.items() if "h.1" not in name} == {
        "wte.weight": "vocabulary",
        "wpe.weight": "whole",
        **{f"h.0.attn.c_attn.{part}.weight": "column" for part in range(3)},
        "h.0.attn.c_proj.weight": "row",
        "h.0.mlp.0.weight": "column",
        "h.0.mlp.2.weight": "row",
    }
    assert "h.0.mlp.2.weight" in str(model)
    found = operations(job)
    assert (found["attention"], found["gather"], found["softmax"]) == (2, 0, 0)
    assert (job.graph.degrees, position_limit(job.graph)) == ((1, 2, 4), 16)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "keys", "norms", "limit"),
    [
        ("gemma3_text", SHARED | WINDOWS | {"head_dim": 8}, 13, None),
        ("olmo2", SHARED, 9, None),
        ("phi3", SHARED, 5, None),
        ("gpt_neox", {}, 5, modules.LENGTH),  # It turns only part of each head, from a table.
        ("opt", {"ffn_dim": 64, "word_embed_proj_dim": 32}, 5, 64),
    ],
)
def test_a_language_model_of_transformers(kind, keys, norms, limit):
    ids = modules.tokens()
    _, job = agrees(small(kind, **keys), {"input_ids": ids, "labels": ids})
    found = operations(job)
    assert (found["attention"], found["norm"], found["row_linear"]) == (2, norms, 4)
    assert (vocabulary(job.graph), position_limit(job.graph)) == (VOCAB, limit)
    assert 2 in job.graph.degrees


class Preference(torch.nn.Module):
    """DPO, with a reference model that runs under no_grad."""

    def __init__(self, policy, reference):
        super().__init__()
        self.policy, self.reference = policy, reference

    def forward(self, chosen, rejected):
        def likelihood(model, ids):
            logs = model(input_ids=ids).logits[:, :-1].log_softmax(-1)
            return logs.gather(2, ids[:, 1:, None]).sum((1, 2))

        with torch.no_grad():
            before = likelihood(self.reference, chosen) - likelihood(self.reference, rejected)
        margin = likelihood(self.policy, chosen) - likelihood(self.policy, rejected)
        return -torch.nn.functional.logsigmoid(0.1 * (margin - before)).mean()


@pytest.mark.slow
@pytest.mark.parametrize("shared", [False, True])
def test_a_reference_under_no_grad_stays_fixed_and_reaches_the_kernel(shared):
    policy, ids = small("llama", **SHARED), modules.tokens()
    module = Preference(policy, policy if shared else small("llama", **SHARED))
    _, job = agrees(module, {"chosen": ids, "rejected": ids.flip(1)})
    assert operations(job)["attention"] == 8


@pytest.mark.slow
def test_eager_attention_on_rows_that_are_padded_on_the_left():
    module, ids = small("llama", **SHARED), modules.tokens()
    module.set_attn_implementation("eager")
    kept = torch.arange(ids.shape[1]) >= torch.arange(len(ids))[:, None]
    labels = ids.masked_fill(~kept, -100)
    agrees(module, {"input_ids": ids, "attention_mask": kept.long(), "labels": labels})


def test_a_llama_gets_the_operations_of_ours():
    module = small("llama", **SHARED, pad_token_id=None)
    model, weights = samebits.from_torch(module)
    data, train = samebits.data.Zipf(seq=16, vocab=VOCAB), samebits.Train(1, 4)
    config = samebits.models.llama.LlamaConfig(32, 2, 4, 64, VOCAB, 2)
    ours = operations(samebits.Job(samebits.models.llama.Llama(config), data, train))
    theirs = operations(samebits.Job(model, data, train, weights=weights))
    of_the_mask = ("constant", "where", "equal", "input")
    assert [op for op in ours | theirs if ours[op] != theirs[op] and op not in of_the_mask] == []


def test_an_encoder_with_the_batch_on_other_axes():
    torch.manual_seed(0)
    _, job = agrees(modules.Encoder(), modules.sentences())
    assert (operations(job)["attention"], operations(job)["gather"]) == (1, 0)


def test_patch_embeddings():
    images = torch.randn(6, 3, 8, 8, generator=torch.Generator().manual_seed(0))
    module = small("vit", "ImageClassification", image_size=8, patch_size=4, num_hidden_layers=1)
    agrees(module, {"pixel_values": images, "labels": torch.arange(6) % 2})


@pytest.mark.slow
def test_cross_attention_and_relative_positions():
    keys = {"d_kv": 8, "d_ff": 64, "num_hidden_layers": 1, "num_decoder_layers": 1}
    module = small("t5", "Seq2SeqLM", decoder_start_token_id=0, **keys)
    agrees(module, modules.sentences() | {"labels": modules.tokens(7)})


def test_the_last_bits_of_rotary_frequencies_do_not_reach_the_spec():
    ids, graphs = modules.tokens(), []
    for towards in (0.0, 2.0):
        module = small("llama", num_hidden_layers=1)
        rotary = module.model.rotary_emb
        rotary.inv_freq = rotary.inv_freq.nextafter(torch.tensor(towards))
        graphs.append(job_of(module, {"input_ids": ids, "labels": ids})[1].graph)
    assert graphs[0] == graphs[1]
