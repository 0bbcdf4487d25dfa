"""Unedited hybrids and latent attention from transformers, from their import to their export."""

from itertools import pairwise

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.calls.group import Alone
from samebits.reference.imports import require_as_in_pytorch
from tests.interop.pytorch.hybrids import FAMILIES, VOCAB, made, torch, transformers
from tests.interop.pytorch.peers import agrees, job_of
from tests.nn import harness
from tests.runtime.slots import Slots

LENGTH = 70  # more than a chunk of the delta rule


def tokens(length=LENGTH):
    return torch.randint(VOCAB, (4, length), generator=torch.Generator().manual_seed(1))


def weights_of(job):
    return {info.name: job.initial_rows(info, 0, info.shape[0]) for info in job.graph.parameters}


def packed():
    ids, lengths = tokens(LENGTH + 1).numpy(), [[70], [1, 2, 67], [30, 39, 1], [35, 35]]
    documents = [np.repeat(np.arange(len(each)), each) for each in lengths]
    return {"inputs": ids[:, :-1], "targets": ids[:, 1:], "documents": np.array(documents)}


def assert_close(ours, theirs):
    theirs = theirs.detach().numpy()
    np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-4 * np.abs(theirs).max())


@pytest.mark.slow
@pytest.mark.parametrize("family", FAMILIES)
def test_a_family_has_pytorchs_gradients_and_generates_past_its_rows(family):
    module = made(*FAMILIES[family])
    model, job = agrees(module, {"input_ids": tokens(), "labels": tokens()})
    assert 2 in job.graph.degrees
    outputs = [name for name in model.splits if name.endswith(("o_proj.weight", "out_proj.weight"))]
    assert [model.splits[name] for name in outputs] == ["row", "row"]
    if "deepseek" not in family:  # Its one rotated key serves all heads.
        gathered = [node.layer for node in job.graph.nodes if node.op == "gather"]
        assert gathered == ["model.layers.1.self_attn.k_proj"]  # so that TP may exceed its heads

    longer, decoder = tokens(200), Slots(job.graph, Alone(), weights_of(job), 4, 200)
    expected = module(input_ids=longer).logits
    for start, stop in pairwise([0, 3, 4, 199, 200]):
        assert_close(decoder.extend(longer[:, start:stop].numpy()), expected[:, stop - 1])


@pytest.mark.slow
@pytest.mark.parametrize("family", ["qwen3_5", "lfm2"])
def test_padding_at_the_start_is_hidden_as_in_pytorch(family):
    real = torch.arange(LENGTH) >= torch.tensor([[0], [1], [9], [66]])
    labels = tokens().masked_fill(~real.roll(1, 1) | ~real, -100)
    data = {"input_ids": tokens(), "attention_mask": real.long(), "labels": labels}
    agrees(made(*FAMILIES[family]), data)


@pytest.mark.slow
@pytest.mark.parametrize("family", [*FAMILIES, "gpt2", "phi"])
def test_each_packed_document_has_the_logits_that_pytorch_gives_it_alone(family):
    others = {"num_attention_heads": 4}  # with a table of positions, and one of rotary angles
    module, data = made(*FAMILIES.get(family, (family, others))).eval(), packed()
    _, job = job_of(module, data)
    require_as_in_pytorch(job)
    batch = job.data.read(np.arange(4))
    logits = harness.predict(job.graph, weights_of(job), batch).reshape(4, LENGTH, VOCAB)
    for row, numbers in enumerate(data["documents"]):
        for number in set(numbers):
            own = numbers == number
            alone = module(input_ids=torch.tensor(data["inputs"][row, own])[None]).logits[0]
            assert_close(logits[row, own], alone)


def test_packed_documents_are_refused_if_a_layer_would_mix_them():
    module = made("bloom", {"num_attention_heads": 4})  # Its attention has a bias.
    with pytest.raises(Refused, match=r"keep packed documents apart.*in transformer\.h\.0"):
        require_as_in_pytorch(job_of(module, packed())[1])


@pytest.mark.slow
@pytest.mark.parametrize("family", ["qwen3_5", "qwen3_next", "lfm2", "deepseek_v3"])
def test_it_trains_on_ranks_generates_and_exports_as_its_stock_class(family, tmp_path):
    module = made(*FAMILIES[family])
    _, job = job_of(module, packed(), steps=2)
    samebits.train(job, tmp_path / "run", ranks=2, tp=2)
    samebits.export(tmp_path / "run", tmp_path / "out")
    back = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    assert type(back) is type(module)
    prompt = tokens(LENGTH - 3)[:1]
    expected = back.generate(prompt, max_new_tokens=8, do_sample=False, eos_token_id=None)
    (completion,) = samebits.generate(tmp_path / "run", prompt.tolist(), max_tokens=8)
    assert list(completion.tokens) == expected[0, prompt.shape[1] :].tolist()


@pytest.mark.parametrize(
    ("kind", "settings", "name"),
    [
        ("mamba2", {"num_heads": 8, "head_dim": 8, "n_groups": 2}, "Mamba2's scan"),
        ("mamba", {}, "Mamba's selective scan"),
    ],
)
def test_another_scan_is_refused_by_its_name(kind, settings, name):
    module = made(kind, settings)
    before = dict(vars(file := __import__(type(module).__module__, fromlist=["_"])))
    with pytest.raises(Refused, match=f"Can't import {name}"):
        job_of(module, {"input_ids": tokens(), "labels": tokens()})
    assert all(vars(file)[key] is value for key, value in before.items())


class Convolving(torch.nn.Module):
    def __init__(self, how, **settings):
        super().__init__()
        torch.manual_seed(0)
        self.embed, self.head = torch.nn.Embedding(VOCAB, 8), torch.nn.Linear(8, VOCAB)
        self.conv, self.how = torch.nn.Conv1d(8, 8, 3, groups=8, **settings), how

    def forward(self, ids):
        logits = self.head(self.how(self.conv, self.embed(ids).mT).mT)
        return torch.nn.functional.cross_entropy(logits.mT, ids.flip(1))


@pytest.mark.parametrize(
    ("how", "settings"),
    [
        (lambda conv, x: conv(x)[..., :-2], {"padding": 2}),
        (lambda conv, x: conv(torch.nn.functional.pad(x, (2, 0))), {}),
    ],
)
def test_a_users_own_causal_convolution_is_found(how, settings):
    _, job = agrees(Convolving(how, **settings), {"ids": tokens(9)})
    assert any(node.op == "causal_conv" for node in job.graph.nodes)


@pytest.mark.parametrize(
    ("how", "settings"),
    [
        (lambda conv, x: conv(x), {"padding": 1}),
        (lambda conv, x: conv(x)[..., 2:], {"padding": 2}),
        (lambda conv, x: conv(x)[..., :-2], {"padding": 2, "padding_mode": "replicate"}),
        (lambda conv, x: conv(x)[..., :-4], {"padding": 4, "dilation": 2}),
        (lambda conv, x: conv(torch.nn.functional.pad(x, (1, 1))), {}),
        (lambda conv, x: conv(torch.nn.functional.pad(x, (2, 0), value=1)), {}),
    ],
)
def test_other_depthwise_convolutions_are_not_taken_for_causal_ones(how, settings):
    with pytest.raises(Refused, match=r"only in a causal conv1d|Only padding with a constant"):
        job_of(Convolving(how, **settings), {"ids": tokens(9)})


@pytest.mark.slow
def test_the_check_runs_a_long_row_in_pieces_and_pytorch_computes_the_same():
    from samebits.interop.pytorch.recurrences_hook import delta_rule_in_pieces

    module, ids = made(*FAMILIES["qwen3_5"]), tokens(600)[:2]
    with delta_rule_in_pieces(module):
        in_pieces = module(input_ids=ids).logits
    assert_close(in_pieces.detach().numpy(), module(input_ids=ids).logits)
    require_as_in_pytorch(job_of(module, {"input_ids": ids, "labels": ids})[1])
