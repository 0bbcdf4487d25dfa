"""An export claims a class of transformers only if that class computes the trained function."""

import importlib.util
import inspect
import json
import sys

import numpy as np
import pytest

import samebits
from tests import needs
from tests.interop.export.modules import (
    DATA,
    IDS,
    assert_refused,
    assert_stock,
    config_of,
    entropy,
    llama,
    subclass,
    train,
)
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import job_of

LLAMA = needs.module("transformers.models.llama.modeling_llama")
CAUSAL = "LlamaForCausalLM"


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_the_runs_precision_is_no_difference(tmp_path, precision):
    assert_stock(llama(), tmp_path, CAUSAL, precision=precision)


@pytest.mark.slow
def test_nor_are_merged_adapters_a_mean_and_16_bits(tmp_path):
    model, weights = samebits.from_torch(llama())
    recipe = samebits.Train(2, 8), samebits.Optimizer(lr=0.1)
    job = samebits.Job(model, DATA, *recipe, weights=weights, lora=samebits.LoRA())
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out", average=[0, 2], dtype="bfloat16")
    assert config_of(tmp_path / "out")["architectures"] == [CAUSAL]


@pytest.mark.slow
def test_logits_that_change_before_a_softmax_count(tmp_path):
    def forward(self, input_ids, labels):
        logits = self.base(input_ids).logits.tanh()
        return -logits.log_softmax(-1).gather(-1, labels[..., None]).mean()

    assert_refused(subclass(llama(), forward), tmp_path)


@pytest.mark.slow
def test_so_does_one_token_that_is_ruled_out(tmp_path):
    def forward(self, input_ids, labels):
        logits = self.base(input_ids).logits
        return entropy(logits.masked_fill(torch.arange(VOCAB) == 1, -torch.inf), labels)

    assert_refused(subclass(llama(), forward), tmp_path)


@pytest.mark.slow
def test_a_token_that_the_weights_rule_out_hides_no_edit(tmp_path):
    def forward(self, input_ids, labels):
        return entropy(self.base(input_ids).logits + torch.arange(VOCAB) / VOCAB, labels)

    module = small("phi")
    module.lm_head.bias.data[0] = -1e4
    assert_stock(module, tmp_path / "plain", "PhiForCausalLM")
    assert_refused(subclass(module, forward), tmp_path)


@pytest.mark.slow
def test_own_positions_count_in_joined_rows(tmp_path):
    def forward(self, ids):
        ids = torch.cat([ids, ids], 1)
        return self.base(ids, position_ids=2 * torch.arange(12)[None], labels=ids)

    assert_refused(subclass(small("gpt2"), forward), tmp_path, {"ids": IDS})


@pytest.mark.slow
def test_so_do_tokens_that_are_renumbered(tmp_path):
    def forward(self, input_ids, labels):
        return self.base(input_ids - 1, labels=labels)

    assert_refused(subclass(llama(), forward), tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "patch"), [("ACT2FN", {"silu": torch.nn.ReLU()}), ("LlamaRMSNorm", torch.nn.LayerNorm)]
)
def test_a_patch_counts_though_the_exporting_process_has_it(tmp_path, monkeypatch, name, patch):
    monkeypatch.setattr(LLAMA, name, patch)
    assert_refused(llama(), tmp_path)


@pytest.mark.slow
def test_so_does_an_edit_that_casts_to_16_bits_by_name(tmp_path):
    class Norm(torch.nn.RMSNorm):
        def forward(self, x):
            return (2 * super().forward(x).float()).to(torch.bfloat16)

    module = llama()
    module.model.norm = Norm(module.config.hidden_size, eps=1e-6)
    assert_refused(module.bfloat16(), tmp_path)


@pytest.mark.slow
def test_an_edited_copy_counts_even_before_training_reaches_the_edit(tmp_path, monkeypatch):
    source = inspect.getsource(LLAMA).replace("residual + ", "residual.clamp(-0.15, 0.15) + ")
    source = source.replace("from ... ", "from transformers ")
    source = source.replace("from ...", "from transformers.")
    source = source.replace("from .", f"from {LLAMA.__package__}.")
    (path := tmp_path / "own_llama.py").write_text(source)
    spec = importlib.util.spec_from_file_location("own_llama", path)
    monkeypatch.setitem(sys.modules, spec.name, code := importlib.util.module_from_spec(spec))
    spec.loader.exec_module(code)
    module = code.LlamaForCausalLM(llama().config)
    module.gradient_checkpointing_enable()
    assert_refused(module, tmp_path, steps=60)
    with pytest.raises(samebits.Refused, match="has another graph"):
        samebits.export(tmp_path / "run", tmp_path / "out", step=0)


def with_one_padded_row():
    """Only the last of many rows shows how a model treats padding."""
    ids = np.tile(IDS, (5, 1))
    ids[-2, 4:] = 0
    return {"input_ids": ids, "attention_mask": ids != 0, "labels": ids[:, 0] % 2}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("base", "problem"),
    [
        ("LlamaPreTrainedModel", "derives from no class"),
        ("LlamaForSequenceClassification", "doesn't compute the trained model"),
    ],
)
def test_a_classifier_that_pools_padding_is_not_the_stock_one(tmp_path, base, problem):
    class Reward(getattr(LLAMA, base)):
        def forward(self, input_ids, labels):
            logits = self.score(self.model(input_ids).last_hidden_state[:, -1])
            return {"loss": torch.nn.functional.cross_entropy(logits, labels), "logits": logits}

    plain = llama()
    module = Reward(plain.config)
    module.model = plain.model
    module.score = torch.nn.Linear(32, 2, bias=False)
    assert_refused(module, tmp_path, with_one_padded_row(), problem)


@pytest.mark.slow
@pytest.mark.parametrize(("family", "name"), [("llama", "Llama"), ("bert", "Bert")])
def test_the_stock_classifier_is(tmp_path, family, name):
    module = small(family, "SequenceClassification")
    assert_stock(module, tmp_path, f"{name}ForSequenceClassification", with_one_padded_row())


@pytest.mark.slow
def test_each_of_several_heads_counts(tmp_path):
    module = small("bert", "PreTraining")
    module.bert.pooler.activation = torch.nn.ReLU()
    assert_refused(module, tmp_path, DATA | {"next_sentence_label": IDS[:, 0] % 2})


@pytest.mark.slow
def test_a_hook_that_changes_only_gradients_needs_the_users_word(tmp_path):
    module = llama().bfloat16()
    module.model.norm.register_forward_hook(lambda _, x, y: 0.1 * y + 0.9 * y.detach())
    assert_refused(module, tmp_path, match="has another graph")


@pytest.mark.slow
def test_a_fused_norm_in_16_bits_is_no_edit(tmp_path, monkeypatch):
    def fused(self, x):
        return torch.nn.functional.rms_norm(x, x.shape[-1:], self.weight, self.variance_epsilon)

    monkeypatch.setattr(LLAMA.LlamaRMSNorm, "forward", fused)
    assert_stock(llama().bfloat16(), tmp_path, CAUSAL)


@pytest.mark.slow
def test_nor_is_a_patch_that_cuts_its_states_for_its_loss(tmp_path, monkeypatch):
    def forward(self, input_ids, labels):
        logits = self.lm_head(self.model(input_ids).last_hidden_state[:, :-1])
        return entropy(logits, labels[:, 1:])

    monkeypatch.setattr(LLAMA.LlamaForCausalLM, "forward", forward)
    assert_stock(llama(), tmp_path, CAUSAL)


def with_other_names(self, ids, keep):
    return self.base(ids, attention_mask=keep, labels=ids)


def with_joined_rows(self, prompt, answer):
    return self.base(ids := torch.cat([prompt, answer], 1), labels=ids)


def with_cut_rows(self, input_ids, keep):
    logits = self.base(input_ids[:, 1:], attention_mask=keep[:, 1:]).logits
    return entropy(logits, input_ids[:, :-1])


@pytest.mark.slow
@pytest.mark.parametrize("forward", [with_other_names, with_joined_rows, with_cut_rows])
def test_a_subclass_is_compared_on_what_it_passes_to_its_base(tmp_path, forward):
    data = dict.fromkeys(list(inspect.signature(forward).parameters)[1:], IDS)
    if "keep" in data:
        data["keep"] = np.arange(6) >= np.arange(8)[:, None] % 4
    assert_stock(subclass(small("gpt2"), forward), tmp_path, "GPT2LMHeadModel", data)


def test_a_loss_without_logits_has_nothing_to_compare(tmp_path):
    module = llama()
    module.loss_function = lambda logits, **_: logits.square().mean()
    assert_refused(module, tmp_path, match="has no output")


def test_a_job_builds_no_second_model(monkeypatch):
    module, built = subclass(llama(), with_joined_rows), []
    plain = torch.nn.Embedding.__init__
    monkeypatch.setattr(torch.nn.Embedding, "__init__", lambda *x: built.append(plain(*x)))
    job_of(module, {"prompt": IDS, "answer": IDS})
    assert not built


@pytest.mark.slow
def test_a_refusal_leaves_the_earlier_export_whole(tmp_path):
    module = llama()
    module.model.layers[0].self_attn.scaling = 1 / 8
    run, out = train(module, tmp_path), tmp_path / "out"
    samebits.export(run, out, step=0, as_class="Own")
    before = {path: path.read_bytes() for path in out.iterdir()}
    with pytest.raises(samebits.Refused, match="doesn't compute"):
        samebits.export(run, out, overwrite=True)
    assert {path: path.read_bytes() for path in out.iterdir()} == before


SPANS = {"input_ids": IDS, "start_positions": IDS[:, 0] % 6, "end_positions": IDS[:, 1] % 6}


def swapped(self, input_ids, start_positions, end_positions):
    return self.base(input_ids, start_positions=end_positions, end_positions=start_positions)


def smoothed(self, input_ids, start_positions, end_positions):
    output, loss = self.base(input_ids), torch.nn.CrossEntropyLoss(label_smoothing=0.1)
    return loss(output.end_logits, end_positions) + loss(output.start_logits, start_positions)


@pytest.mark.slow
def test_heads_of_one_shape_are_told_apart_by_their_labels(tmp_path):
    plain, name = small("bert", "QuestionAnswering"), "BertForQuestionAnswering"
    assert_refused(subclass(plain, swapped), tmp_path, SPANS)
    assert_stock(subclass(plain, smoothed), tmp_path / "smoothed", name, SPANS)
    assert_stock(plain, tmp_path / "plain", name, SPANS)


@pytest.mark.slow
def test_classes_that_are_cut_off_count(tmp_path):
    def forward(self, input_ids, labels):
        return entropy(self.base(input_ids).logits[..., 2:], labels - 3)

    assert_refused(subclass(llama(), forward), tmp_path)


@pytest.mark.slow
def test_so_does_a_written_out_term_beside_a_cross_entropy(tmp_path):
    def forward(self, input_ids, labels):
        logits = self.base(input_ids).logits
        main = (3 * logits.tanh()).log_softmax(-1).gather(-1, labels[..., None]).mean()
        return 0.1 * entropy(logits, labels) - main

    assert_refused(subclass(llama(), forward), tmp_path)


@pytest.mark.slow
def test_but_not_other_terms_of_the_same_logits(tmp_path):
    def forward(self, input_ids, labels):
        logits = self.base(input_ids).logits
        certainty = (logits.softmax(-1) * logits.log_softmax(-1)).sum(-1).mean()
        return entropy(logits, labels) + 1e-4 * logits.logsumexp(-1).square().mean() + certainty

    assert_stock(subclass(llama(), forward), tmp_path, CAUSAL)


def adapted(forward, folder):
    model, weights = samebits.from_torch(subclass(llama(), forward))
    job = samebits.Job(model, DATA, samebits.Train(2, 8), weights=weights, lora=samebits.LoRA())
    samebits.train_reference(job, folder / "run")
    return folder / "run", folder / "out"


def claim_of(out):
    config = json.loads((out / "adapter_config.json").read_text())
    return config["task_type"], config.get("auto_mapping")


@pytest.mark.slow
def test_an_adapter_is_compared_too(tmp_path):
    def forward(self, input_ids, labels):
        return entropy((5 * self.base(input_ids).logits).tanh(), labels)

    run, out = adapted(forward, tmp_path)
    with pytest.raises(samebits.Refused, match=r"doesn't compute the trained model.*--as-class"):
        samebits.export(run, out, adapter=True)
    assert not out.exists()
    samebits.export(run, out, adapter=True, as_class="Own")
    assert claim_of(out) == (None, None) and samebits.verify_export(out).ok
    samebits.export(run, out, adapter=True, as_class=f"transformers.{CAUSAL}", overwrite=True)
    assert claim_of(out) == ("CAUSAL_LM", None)


@pytest.mark.slow
def test_the_adapter_of_a_harmless_subclass_is_for_the_stock_class(tmp_path):
    def forward(self, input_ids, labels):
        return entropy(self.base(input_ids).logits, labels)

    notes = samebits.export(*adapted(forward, tmp_path), adapter=True).notes
    assert any(f"{CAUSAL} gives the run's outputs" in note for note in notes)
    assert claim_of(tmp_path / "out") == ("CAUSAL_LM", None)
