"""An export of a module that wraps a model of transformers, or shares its tensors."""

import numpy as np
import pytest

import samebits
from tests import needs
from tests.data.tokenizers import byte_level
from tests.interop.export.modules import (
    DATA,
    IDS,
    assert_refused,
    assert_stock,
    entropy,
    llama,
    logits_of,
    train,
    transformers,
)
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import job_of


def with_peft():
    peft = needs.module("peft")
    return peft.get_peft_model(llama(), peft.LoraConfig(r=2, task_type="CAUSAL_LM"))


def with_a_bias():
    module = llama()
    module.lm_head = torch.nn.Linear(32, VOCAB)
    return module


class Holder(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.inner = llama()
        self.config = self.inner.config

    def forward(self, input_ids, labels):
        return self.inner(input_ids=input_ids, labels=labels)


def compiled():
    return torch.compile(llama())


def exported(module, folder):
    return samebits.export(train(module, folder), folder / "out")


@pytest.mark.slow
@pytest.mark.parametrize("make", [Holder, compiled])
def test_a_wrapper_that_changes_nothing_is_left_out(tmp_path, make):
    assert_stock(make(), tmp_path, "LlamaForCausalLM")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    wanted = samebits.predict(tmp_path / "run", DATA, ranks=1)
    np.testing.assert_allclose(logits_of(loaded), wanted, atol=1e-4)
    assert samebits.verify_export(tmp_path / "out").ok


@pytest.mark.slow
@pytest.mark.parametrize("make", [with_peft, with_a_bias])
def test_tensors_that_the_stock_class_would_ignore_need_the_users_class(tmp_path, make):
    assert_refused(module := make(), tmp_path)
    samebits.export(tmp_path / "run", tmp_path / "out", as_class="Own")
    saved = needs.module("safetensors.numpy").load_file(tmp_path / "out/model.safetensors")
    assert saved.keys() == module.state_dict().keys()


@pytest.mark.slow
def test_a_module_with_its_own_head_claims_no_class(tmp_path):
    class WithHead(Holder):
        def forward(self, input_ids, labels):
            return entropy(self.head(self.inner.model(input_ids).last_hidden_state), labels)

    module = WithHead()
    module.head = torch.nn.Linear(32, VOCAB)
    notes = samebits.export(train(module, tmp_path), tmp_path / "out").notes
    assert not (tmp_path / "out/config.json").exists()
    assert any("no config.json" in note and "--as-class" in note for note in notes)


@pytest.mark.slow
@pytest.mark.parametrize("by_config", [False, True])
def test_weights_that_were_tied_by_hand_are_all_there(tmp_path, by_config):
    module = llama(tie_word_embeddings=by_config)
    module.lm_head.weight = module.model.embed_tokens.weight
    module.model.layers[1].mlp = module.model.layers[0].mlp
    exported(module, tmp_path)
    loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    wanted = samebits.predict(tmp_path / "run", DATA, ranks=1)
    np.testing.assert_allclose(logits_of(loaded), wanted, atol=1e-4)
    assert samebits.verify_export(tmp_path / "out").ok


def test_a_compiled_language_model_takes_tokens():
    data = {"inputs": IDS, "targets": IDS}
    assert len(job_of(compiled(), data).graph.nodes) == len(job_of(llama(), data).graph.nodes)


@pytest.mark.slow
def test_a_decoder_starts_from_the_token_that_it_trained_with(tmp_path):
    sizes = {"decoder_layers": 1, "encoder_ffn_dim": 8, "decoder_ffn_dim": 8, "vocab_size": 400}
    module = small("bart", "Seq2SeqLM", decoder_start_token_id=7, forced_eos_token_id=9, **sizes)
    byte_level(tmp_path / "tokenizer")
    samebits.train_reference(job_of(module, DATA), tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out", tokenizer=tmp_path / "tokenizer")
    loaded = needs.module("transformers").GenerationConfig.from_pretrained(tmp_path / "out")
    assert (loaded.decoder_start_token_id, loaded.forced_eos_token_id) == (7, 9)


@pytest.mark.slow
def test_positions_that_were_shared_by_hand_are_all_there(tmp_path):
    module = small("bart", "Seq2SeqLM", decoder_layers=1, encoder_ffn_dim=8, decoder_ffn_dim=8)
    module.model.decoder.embed_positions = module.model.encoder.embed_positions
    exported(module, tmp_path)
    _, report = type(module).from_pretrained(tmp_path / "out", output_loading_info=True)
    assert not report["missing_keys"]
    saved = needs.module("safetensors.numpy").load_file(tmp_path / "out/model.safetensors")
    assert "lm_head.weight" not in saved


@pytest.mark.slow
@pytest.mark.parametrize("family", ["llama", "gpt2"])
def test_a_pass_under_no_grad_leaves_an_adapter_exportable(tmp_path, family):
    class Distilling(torch.nn.ModuleList):
        def forward(self, input_ids):
            with torch.no_grad():
                target = self[0](input_ids.flip(1)).logits
            return torch.nn.functional.mse_loss(self[0](input_ids).logits, target)

    model, weights = samebits.from_torch(Distilling([small(family)]))
    job = samebits.Job(model, DATA, samebits.Train(1, 8), weights=weights, lora=samebits.LoRA())
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out", adapter=True)
    assert (tmp_path / "out/adapter_config.json").exists()
