"""A tensor that stays in its file acts as a plain one, or raises."""

import copy

import numpy as np
import pytest

import samebits
from samebits.models import lazy_arrays
from tests.models.pytorch.modules import VOCAB, small
from tests.models.pytorch.published import job_of, logits_of, saved, transformers, with_experts


@pytest.fixture
def large(tmp_path, monkeypatch):
    monkeypatch.setattr(lazy_arrays, "MOST_HELD_BYTES", 0)
    return lambda module, **keys: samebits.pretrained(saved(module, tmp_path), **keys)[0].module


def test_a_write_through_the_state_dict_counts(large):
    module = large(small("olmo2"))
    module.state_dict()["lm_head.weight"].fill_(3)
    assert (np.asarray(samebits.from_torch(module)[1].arrays()["lm_head.weight"]) == 3).all()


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
