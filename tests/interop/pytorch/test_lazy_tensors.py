"""A tensor that stays in its file acts as a plain one, or raises."""

import copy

import numpy as np
import pytest

import samebits
from samebits.models import lazy_arrays
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import job_of, logits_of, saved, transformers, with_experts


@pytest.fixture
def large(tmp_path, monkeypatch):
    monkeypatch.setattr(lazy_arrays, "MOST_HELD_BYTES", 0)
    return lambda module, **keys: samebits.pretrained(saved(module, tmp_path), **keys)[0].module


def test_a_write_through_the_state_dict_counts(large):
    module = large(small("olmo2"))
    module.state_dict()["lm_head.weight"].fill_(3)
    assert (np.asarray(samebits.from_torch(module)[1].arrays()["lm_head.weight"]) == 3).all()


def added_to(x):
    return x.add_(1)


OPERATIONS = {
    "contiguous": lambda w: w.T.contiguous().sum(1),
    "reshape": lambda w: added_to(w.T.reshape(-1)),
    "flatten": lambda w: added_to(w.flatten()),
    "double": lambda w: added_to(w.double()),
    "float": lambda w: added_to(w.float()),
    "chunk": lambda w: added_to(w.chunk(2)[1]),
    "view": lambda w: added_to(w.detach().view(torch.int32)),
    "complex": lambda w: torch.view_as_complex(w.view(-1, 2)).abs(),
    "negative": lambda w: w._neg_view().sum(1),
    "einsum": lambda w: added_to(torch.einsum("ij->ji", w)),
    "unsqueeze_": lambda w: w.detach().unsqueeze_(0).sum(1),
    "t_": lambda w: added_to(w.detach().t_()[0]),
    "linear": lambda w: torch.nn.functional.linear(torch.ones(w.shape[1]), w),
}


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_views_and_copies_are_those_of_a_plain_tensor(large, mode):
    models = large(module := small("olmo2")), module
    for name, operation in OPERATIONS.items():
        lazy, plain = copy.deepcopy(models)  # A write makes a tensor hold its values.
        assert lazy.lm_head.weight.lazy_array()
        with getattr(torch, mode)():
            ours, theirs = (operation(x.lm_head.weight).tolist() for x in (lazy, plain))
        assert ours == theirs, name
        assert lazy.lm_head.weight.tolist() == plain.lm_head.weight.tolist(), name


def test_a_forward_pass_works_in_inference_mode_with_autocast(large):
    lazy = large(plain := small("olmo2").eval())
    with torch.inference_mode(), torch.autocast("cpu"):
        assert torch.equal(*(x(torch.arange(5)[None]).logits for x in (lazy, plain)))


def test_a_plain_layer_that_was_given_lazy_data_is_refused(large):
    weight = large(small("olmo2")).lm_head.weight
    head = torch.nn.Linear(*weight.shape[::-1])
    head.weight.data = weight.data.clone()
    with pytest.raises(samebits.Refused, match="copy_"):
        samebits.from_torch(head)
    head = torch.nn.Linear(*weight.shape[::-1])
    head.weight.data.copy_(weight)
    assert np.asarray(samebits.from_torch(head)[1].arrays()["weight"]).tolist() == weight.tolist()


def test_a_plain_tensor_gets_memory_by_a_copy_but_not_by_lazy_data(large):
    weight = large(small("olmo2")).lm_head.weight
    plain = torch.zeros(1)
    plain.data = weight.data
    address = plain.data_ptr()  # To show the tensor would crash PyTorch.
    del plain
    assert not address
    assert torch.zeros(weight.shape).copy_(weight.data).tolist() == weight.tolist()


def test_set_is_refused_and_not_lost(large):
    weight = large(small("olmo2")).lm_head.weight
    with torch.no_grad(), pytest.raises(samebits.Refused, match="data"):
        weight.set_(torch.ones(weight.shape))
    with pytest.raises(samebits.Refused, match="resized"):
        torch.neg(torch.ones(3), out=weight.detach().clone()[:0])


def test_a_write_through_numpy_raises(large):
    with pytest.raises(ValueError, match="read-only"):
        large(small("olmo2")).lm_head.weight.detach().numpy()[:] = 3


def test_parameters_that_share_memory_are_refused(large):
    module = large(small("olmo2"))
    module.lm_head.weight.data = module.model.embed_tokens.weight.data
    with pytest.raises(samebits.Refused, match="share memory"):
        job_of(*samebits.from_torch(module))


def test_a_copy_with_experts_and_added_tokens_is_its_own_model(large):
    module = large(with_experts("mixtral"), vocab=VOCAB + 5)
    twin, before = copy.deepcopy(module), logits_of(module)
    np.testing.assert_array_equal(logits_of(twin), before)
    for parameter in twin.parameters():
        parameter.data.zero_()
    np.testing.assert_array_equal(logits_of(module), before)


def test_a_part_can_be_saved(large, tmp_path):
    module = large(plain := small("olmo2"))
    body = transformers.AutoModel.from_pretrained(saved(module.model, tmp_path / "body"))
    assert body.embed_tokens.weight.equal(plain.model.embed_tokens.weight)
