"""A mask that training lacked is followed, or refused."""

from contextlib import nullcontext, suppress

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.frozen.unfed_arguments import ROWS, wrapped_job
from tests.inference.test_whose_output import DATA, MASK, UNMASKED, VOCAB, Own, losses_of
from tests.jobs import without


@pytest.mark.slow
def test_a_built_in_model_follows_it(tmp_path):
    model = Llama(LlamaConfig(8, 1, 2, 8, VOCAB))
    samebits.train_reference(Job(model, UNMASKED, Train(1, 8)), tmp_path)
    assert samebits.evaluate(tmp_path, DATA, ranks=1).tokens == MASK.sum()
    assert [x.tokens for x in samebits.score(tmp_path, DATA, ranks=1)] == MASK.sum(1).tolist()


@pytest.mark.slow
def test_another_model_takes_only_one_that_hides_nothing(tmp_path):
    model = Own(lambda *given: losses_of(*given).mean())
    samebits.train_reference(Job(model, UNMASKED, Train(1, 8)), tmp_path)
    for use in (samebits.evaluate, samebits.score):
        with pytest.raises(Refused, match="doesn't follow the batch's mask"):
            use(tmp_path, DATA, ranks=1)
        whole = UNMASKED | {"mask": np.ones_like(MASK)}
        assert use(tmp_path, whole, ranks=1) == use(tmp_path, UNMASKED, ranks=1)
    assert len(samebits.predict(tmp_path, DATA, ranks=1)) == 8  # No logit depends on it.


@pytest.mark.slow
def test_padding_is_refused_by_a_model_that_trained_on_full_rows(tmp_path):
    needs.module("torch")
    from tests.interop.pytorch.modules import small

    model, weights = samebits.from_torch(small("bert", "SequenceClassification"))
    data = {"input_ids": DATA["inputs"], "labels": DATA["targets"][:, 0] % 2}
    samebits.train_reference(Job(model, data, Train(1, 8), weights=weights), tmp_path)
    with pytest.raises(Refused, match="doesn't follow the batch's attention_mask"):
        samebits.predict(tmp_path, data | {"attention_mask": MASK}, ranks=1)


def test_a_mask_file_needs_the_files_that_it_is_for(tmp_path):
    model = Llama(LlamaConfig(8, 1, 2, 8, VOCAB))
    samebits.train_reference(Job(model, UNMASKED, Train(1, 8)), tmp_path / "run")
    np.save(tmp_path / "mask.npy", MASK)
    for data in (UNMASKED, None):
        with pytest.raises(Refused, match="--mask needs files"):
            samebits.evaluate(tmp_path / "run", data, mask=tmp_path / "mask.npy", ranks=1)


@pytest.mark.slow
def test_a_model_that_needs_neither_mask_takes_data_with_both(tmp_path):
    def loss(model, batch):
        logits = model.policy.head(model.policy.embed(batch["inputs"]))
        return nn.cross_entropy(logits, batch["targets"], ignore_index=-100)

    data = DATA | {"targets": np.where(MASK, DATA["targets"], -100), "attention_mask": MASK}
    samebits.train_reference(Job(Own(loss), data, Train(1, 8)), tmp_path)
    held_out = {name: values[:4] for name, values in data.items()}
    assert samebits.evaluate(tmp_path, held_out, ranks=1).tokens == MASK[:4].sum()
    assert len(samebits.score(tmp_path, held_out, ranks=1)) == 4
    assert len(samebits.predict(tmp_path, held_out, ranks=1)) == 4


@pytest.mark.slow
@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize("causal", [False, True])
def test_a_module_refuses_a_field_that_it_takes_but_trained_without(tmp_path, causal, is_earlier):
    job = wrapped_job(causal, ROWS)
    if is_earlier:
        job.sources = without(job.sources, "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    full = {"attention_mask": np.ones((4, 4), int)} | ({} if is_earlier else {"ids": np.arange(4)})
    wanted = samebits.predict(tmp_path, ROWS, ranks=1)
    assert np.array_equal(samebits.predict(tmp_path, ROWS | full, ranks=1), wanted)
    for name in "attention_mask", "scale":
        for use in samebits.predict, samebits.evaluate:
            with pytest.raises(Refused, match=f"doesn't follow the batch's {name}"):
                use(tmp_path, ROWS | {name: np.tri(4, dtype=int)}, ranks=1)


@pytest.mark.slow
def test_an_earlier_runs_held_out_rows_show_that_it_trained_with_their_fields(tmp_path):
    torch = needs.module("torch")

    class Encoder(torch.nn.Embedding):
        def forward(self, input_ids, labels):
            h = super().forward(input_ids)[:, None]
            h = torch.nn.functional.scaled_dot_product_attention(h, h, h)
            return torch.nn.functional.cross_entropy(h[:, 0, 0], labels)

    model, weights = samebits.from_torch(Encoder(7, 4))
    data, kept = (ROWS | {"attention_mask": np.tri(4, k=k, dtype=int)} for k in (0, 1))
    job = Job(model, data, Train(1, 4), weights=weights, held_out=kept)
    job.sources = without(job.sources, "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    (step,) = samebits.committed_steps(tmp_path)
    assert samebits.evaluate(tmp_path, kept, ranks=1).loss == step.eval_loss
    assert len(samebits.predict(tmp_path, kept, ranks=1)) == 4


@pytest.mark.slow
def test_a_causal_import_with_no_attention_takes_rows_that_are_padded_at_their_end(tmp_path):
    needs.module("torch")
    transformers = needs.module("transformers")
    config = transformers.RwkvConfig(vocab_size=7, hidden_size=8, num_hidden_layers=2)
    model, weights = samebits.from_torch(transformers.RwkvForCausalLM(config))

    def padded(mask):
        ids = ROWS["input_ids"]
        return {"input_ids": ids, "attention_mask": mask, "labels": np.where(mask, ids, -100)}

    mask = np.tri(4, k=1, dtype=int)
    samebits.train_reference(Job(model, padded(mask | 1), Train(1, 4), weights=weights), tmp_path)
    assert samebits.evaluate(tmp_path, padded(mask), ranks=1).tokens == mask[:, 1:].sum()
    with pytest.raises(Refused, match="attention_mask"):
        samebits.evaluate(tmp_path, padded(mask[:, ::-1]), ranks=1)


@pytest.mark.slow
def test_but_not_one_that_it_ignored_in_training(tmp_path):
    samebits.train_reference(wrapped_job(False, ROWS | {"unused": np.arange(4)}), tmp_path)
    assert len(samebits.predict(tmp_path, ROWS | {"unused": np.ones(4, int)}, ranks=1)) == 4


@pytest.mark.slow
@pytest.mark.parametrize("is_earlier", [True, False])
def test_a_module_may_hide_its_own_padding(tmp_path, is_earlier):
    torch = needs.module("torch")
    functions = torch.nn.functional

    class Encoder(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.embed = torch.nn.Embedding(7, 4)

        def forward(self, input_ids, labels, **others):
            h, mask = self.embed(input_ids)[:, None], (input_ids != 0)[:, None, None]
            h = functions.scaled_dot_product_attention(h, h, h, attn_mask=mask)
            return functions.cross_entropy(h[:, 0, 0], labels)

    model, weights = samebits.from_torch(Encoder())
    data = ROWS | {"attention_mask": ROWS["input_ids"] != 0}
    job = Job(model, data if is_earlier else ROWS, Train(1, 4), weights=weights)
    if is_earlier:
        job.sources = without(job.sources, "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    assert len(samebits.predict(tmp_path, data, ranks=1)) == 4
    other = data | {"attention_mask": np.tri(4, dtype=bool)}
    with pytest.raises(Refused, match="attention_mask") if is_earlier else nullcontext():
        samebits.predict(tmp_path, other, ranks=1)


@pytest.mark.slow
@pytest.mark.parametrize("looks_ahead", [False, True])
def test_a_subclass_whose_attention_is_written_out_takes_padding_at_the_end(tmp_path, looks_ahead):
    needs.module("torch")
    from tests.interop.pytorch.modules import small

    plain = small("bloom")

    class OwnForCausalLM(type(plain)):
        def forward(self, input_ids, **others):
            return super().forward(input_ids, **others)

    module = OwnForCausalLM(plain.config)
    if looks_ahead:
        module.transformer.ln_f.register_forward_hook(lambda _, x, h: h + h.roll(-1, 1))
    model, weights = samebits.from_torch(module)
    data = dict.fromkeys(("input_ids", "labels"), ROWS["input_ids"])
    samebits.train_reference(Job(model, data, Train(1, 4), weights=weights), tmp_path)
    mask = np.tri(4, k=1, dtype=int)
    data["labels"] = np.where(mask, data["labels"], -100)
    padded = data | {"attention_mask": mask}
    loaded = samebits.load(tmp_path, threads=1)
    with pytest.raises(Refused, match="attention_mask") if looks_ahead else nullcontext():
        logits = samebits.predict(tmp_path, padded, ranks=2, tp=2)
        np.testing.assert_array_equal(logits, loaded.predict(data))
        assert loaded.evaluate(padded).loss == loaded.evaluate(data).loss
        assert loaded.score(padded) == loaded.score(data)


def masked(h, attention_mask=None, **others):
    return h if attention_mask is None else h * attention_mask[..., None]


def masked_by_integers(h, attention_mask=None, **others):
    return (
        masked(h, attention_mask)
        if isinstance(attention_mask, needs.module("torch").LongTensor)
        else h
    )


def masked_if_possible(h, **others):
    with suppress(Exception):
        return h * others["attention_mask"][..., None]
    return h


@pytest.mark.slow
@pytest.mark.parametrize("has_a_config", [False, True])
@pytest.mark.parametrize(
    ("block", "read"),
    [
        (lambda h, **others: h * others.get("scale", 2), None),
        (masked, "attention_mask"),
        (masked_by_integers, "attention_mask"),
        (masked_if_possible, "attention_mask"),
        (lambda h, **others: h.tanh() if "position_ids" in others else h, "position_ids"),
        (lambda h, **others: h.flip([2 if "position_ids" in others else 1]), "position_ids"),
    ],
)
def test_of_its_kwargs_only_those_that_count_are_refused(tmp_path, block, read, has_a_config):
    torch = needs.module("torch")

    class OwnForCausalLM(torch.nn.Embedding):
        config = needs.module("transformers").PretrainedConfig() if has_a_config else None

        def forward(self, input_ids, labels, **others):
            h = block(super().forward(input_ids), **others)
            return torch.nn.functional.cross_entropy(h.mean(1), labels)

    model, weights = samebits.from_torch(OwnForCausalLM(7, 4))
    samebits.train_reference(Job(model, ROWS, Train(1, 4), weights=weights), tmp_path)
    for name in ("attention_mask", "position_ids"):
        with pytest.raises(Refused, match=name) if name == read else nullcontext():
            samebits.predict(tmp_path, ROWS | {name: np.tri(4, dtype=int)}, ranks=1)


@pytest.mark.slow
def test_an_earlier_releases_module_refuses_any_argument_that_it_trained_without(tmp_path):
    job = wrapped_job(False, ROWS)
    job.sources = without(job.sources, "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    with pytest.raises(Refused, match="doesn't follow the batch's scale"):
        samebits.predict(tmp_path, ROWS | {"scale": np.full((4, 1), 2.0)}, ranks=1)
