"""Losses that only look like masks, chunks or hidden states, and fields that go unread."""

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.inference.test_whose_output import (
    MASK,
    UNMASKED,
    VOCAB,
    Own,
    losses_of,
    policys_losses,
)


def trained(model, data, run, **options):
    samebits.train_reference(Job(model, data, Train(1, 8), **options), run)
    return run


@pytest.mark.slow
@pytest.mark.parametrize("name", ["advantage", "unmasked_advantage"])
def test_a_float_fields_name_does_not_decide_whether_it_hides_targets(tmp_path, name):
    data = UNMASKED | {name: MASK.astype(np.float32)}
    run = trained(Own(lambda m, batch: (losses_of(m, batch) * batch[name]).mean()), data, tmp_path)
    with pytest.raises(Refused, match=f"2: .* against targets, where {name} != 0"):
        samebits.score(run, data, ranks=1)
    scores = samebits.score(run, data, term=1, ranks=1)
    assert [each.tokens for each in scores] == [6] * 8


@pytest.mark.slow
def test_a_mask_counts_though_it_meets_a_weight_first(tmp_path):
    def loss(model, batch):
        return (losses_of(model, batch) * (batch["advantage"] * batch["mask"].float())).mean()

    data = UNMASKED | {"advantage": np.arange(8.0)[:, None], "mask": MASK}
    scores = samebits.score(trained(Own(loss), data, tmp_path), data, term=1, ranks=1)
    assert [each.tokens for each in scores] == MASK.sum(1).tolist()


@pytest.mark.slow
@pytest.mark.parametrize("weights", [[1.0, 1, 2, 2, 3, 3], [0.0, 0, 1, 1, 0, 1]])
def test_fixed_weights_of_the_positions_hide_only_those_of_zero(tmp_path, weights):
    model = Own(lambda *given: (losses_of(*given) * nn.constant(weights)).sum(1).mean())
    scores = samebits.score(trained(model, UNMASKED, tmp_path), UNMASKED, ranks=1)
    wanted = -policys_losses(tmp_path)[:, np.flatnonzero(weights)].sum(1)
    np.testing.assert_allclose([each.log_likelihood for each in scores], wanted, rtol=1e-5)


def test_packed_rows_may_number_each_document_from_zero(tmp_path):
    documents, positions = (np.tile(x, (8, 1)) for x in ([0, 0, 1, 1, 1, 2], [0, 1, 0, 1, 2, 0]))
    data = UNMASKED | {"documents": documents, "position_ids": positions}
    trained(Llama(LlamaConfig(8, 1, 2, 8, VOCAB)), data, tmp_path)


@pytest.mark.slow
def test_one_of_two_predictions_of_the_same_tokens_is_scored(tmp_path):
    def loss(model, batch):
        ids = batch["inputs"]
        first, second = (model.policy(ids[:, :4], ids[:, at : at + 4]) for at in (1, 2))
        return (first + second).mean()

    scores = samebits.score(trained(Own(loss), UNMASKED, tmp_path), UNMASKED, term=1, ranks=1)
    assert [each.tokens for each in scores] == [4] * 8


@pytest.mark.slow
def test_a_tagging_head_does_not_stop_generation(tmp_path):
    def loss(model, batch):
        h = model.policy.embed(batch["inputs"])
        tags = nn.cross_entropy(model.tags(h), batch["tags"]).values
        return (nn.output(model.policy.head(h)).square().mean(-1) + tags).mean()

    (model := Own(loss)).tags = nn.Linear(8, 3)
    run = trained(model, UNMASKED | {"tags": MASK.astype(int)}, tmp_path)
    assert len(samebits.generate(run, [[1]], max_tokens=2, ranks=1)[0].tokens) == 2


@pytest.fixture(params=["built-in", "imported"])
def llama(request):
    if request.param == "built-in":
        return Llama(LlamaConfig(8, 1, 2, 8, VOCAB)), None
    needs.module("torch")
    from tests.interop.pytorch.modules import small

    return samebits.from_torch(small("llama"))


@pytest.mark.parametrize("field", [{"attention_mask": MASK}, {"position_ids": MASK.cumsum(1)}])
def test_rows_that_need_a_field_which_the_model_does_not_read_are_refused(tmp_path, llama, field):
    with pytest.raises(Refused, match="padded at their end"):
        trained(llama[0], UNMASKED | field, tmp_path, weights=llama[1])


@pytest.mark.slow
def test_plain_rows_need_neither_and_the_model_scores_and_generates(tmp_path, llama):
    real = MASK[:, ::-1]
    data = UNMASKED | {"mask": real, "attention_mask": real, "position_ids": real * np.arange(6)}
    trained(llama[0], data, tmp_path, weights=llama[1])
    assert samebits.score(tmp_path, [[1, 2, 3]], ranks=1)[0].tokens == 2
    assert len(samebits.generate(tmp_path, [[1]], max_tokens=2, ranks=1)[0].tokens) == 2
    assert len(samebits.predict(tmp_path, data, ranks=1)) == 8
    with pytest.raises(Refused, match="doesn't follow the batch's attention_mask"):
        samebits.predict(tmp_path, data | {"attention_mask": MASK}, ranks=1)


@pytest.mark.slow
def test_padding_at_the_end_must_be_left_out_of_the_loss(tmp_path, llama):
    padded = UNMASKED | {"attention_mask": MASK[:, ::-1]}
    with pytest.raises(Refused, match="padded at their end"):
        trained(llama[0], padded, tmp_path, weights=llama[1])
    trained(llama[0], UNMASKED, tmp_path, weights=llama[1])
    with pytest.raises(Refused, match="doesn't follow the batch's attention_mask"):
        samebits.evaluate(tmp_path, padded, ranks=1)
    assert len(samebits.predict(tmp_path, padded, ranks=1)) == 8


@pytest.mark.slow
def test_a_causal_model_on_input_ids_takes_padding_at_the_end(tmp_path):
    needs.module("torch")
    from tests.interop.pytorch.modules import small

    (model, weights), ids, real = (
        samebits.from_torch(small("llama")),
        UNMASKED["inputs"],
        MASK[:, ::-1],
    )
    trained(model, {"input_ids": ids, "labels": ids}, tmp_path, weights=weights)
    padded = {"input_ids": ids, "labels": np.where(real, ids, -100), "attention_mask": real}
    assert samebits.evaluate(tmp_path, padded, ranks=1).tokens == real[:, 1:].sum()


def test_a_fork_onto_rows_that_are_padded_at_their_start_is_refused(tmp_path):
    model = Llama(LlamaConfig(8, 1, 2, 8, VOCAB))
    trained(model, UNMASKED, tmp_path / "run")
    job = Job(model, UNMASKED | {"attention_mask": MASK}, Train(2, 8))
    with pytest.raises(Refused, match="padded at their end"):
        samebits.fork(tmp_path / "run", job, tmp_path / "fork", reshuffle=True)


def test_a_mask_for_each_pair_of_tokens_is_refused_and_padding_has_any_number(tmp_path):
    model, real = Llama(LlamaConfig(8, 1, 2, 8, VOCAB)), MASK[:, ::-1]
    pairs = np.broadcast_to(np.eye(6, dtype=bool), (8, 1, 6, 6))
    with pytest.raises(Refused, match="padded at their end"):
        trained(model, UNMASKED | {"attention_mask": pairs}, tmp_path)
    trained(model, UNMASKED | {"mask": real, "position_ids": real * np.arange(6)}, tmp_path)


def test_a_hidden_state_is_no_logits_beside_a_head_of_any_width(tmp_path):
    def loss(model, batch):
        h = nn.output(model.policy.embed(batch["inputs"]))
        return nn.cross_entropy(model.wider(h), batch["targets"])

    (model := Own(loss)).wider = nn.Linear(8, VOCAB + 5)
    with pytest.raises(Refused, match="not the logits"):
        samebits.generate(trained(model, UNMASKED, tmp_path), [[1]], max_tokens=1, ranks=1)
