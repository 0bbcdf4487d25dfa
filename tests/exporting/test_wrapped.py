"""An export has a config.json only if transformers then loads the model that trained."""

import inspect
import json
from contextlib import nullcontext

import numpy as np
import pytest

import samebits
from samebits.graph.nodes import Field
from tests import needs
from tests.data.tokenizers import byte_level
from tests.models.pytorch.modules import VOCAB, small, torch
from tests.models.pytorch.test_check import job_of

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))
DATA = {"input_ids": IDS, "labels": IDS}


def llama(**keys):
    return small("llama", **keys)


def with_peft():
    peft = needs.module("peft")
    return peft.get_peft_model(llama(), peft.LoraConfig(r=2, task_type="CAUSAL_LM"))


def with_an_adapter():
    module = llama()
    module.add_adapter(needs.module("peft").LoraConfig(r=2))
    return module


def with_another_head():
    module = llama()
    module.lm_head = torch.nn.Sequential(module.lm_head)
    return module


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


def exported(module, folder, recorded=True):
    job = job_of(module, DATA)
    if not recorded:  # as in a run of 0.3.0
        job.sources.pop("unlike_config", None)
    samebits.train_reference(job, folder / "run")
    return samebits.export(folder / "run", folder / "out")


@pytest.mark.parametrize(
    ("make", "recorded"),
    [(make, False) for make in (with_peft, with_an_adapter, compiled)]
    + [(make, True) for make in (with_peft, with_another_head, with_a_bias, Holder)],
)
def test_a_config_that_names_other_tensors_is_left_out(tmp_path, make, recorded):
    notes = exported(make(), tmp_path, recorded).notes
    assert not (tmp_path / "out/config.json").exists()
    assert any("save_pretrained" in note for note in notes)


@pytest.mark.parametrize("by_config", [False, True])
def test_weights_that_were_tied_by_hand_are_all_there(tmp_path, by_config):
    module = llama(tie_word_embeddings=by_config)
    module.lm_head.weight = module.model.embed_tokens.weight
    module.model.layers[1].mlp = module.model.layers[0].mlp
    exported(module, tmp_path)
    assert json.loads((tmp_path / "out/config.json").read_text())["model_type"] == "llama"
    loaded = needs.module("transformers").AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    wanted = loaded(input_ids=torch.tensor(IDS)).logits.detach().numpy()
    np.testing.assert_allclose(samebits.predict(tmp_path / "run", DATA, ranks=1), wanted, atol=1e-4)
    assert samebits.verify_export(tmp_path / "out").ok


def test_a_compiled_language_model_takes_tokens():
    data = {"inputs": IDS, "targets": IDS}
    assert len(job_of(compiled(), data).graph.nodes) == len(job_of(llama(), data).graph.nodes)


def test_a_decoder_starts_from_the_token_that_it_trained_with(tmp_path):
    sizes = {"decoder_layers": 1, "encoder_ffn_dim": 8, "decoder_ffn_dim": 8, "vocab_size": 400}
    module = small("bart", "Seq2SeqLM", decoder_start_token_id=7, forced_eos_token_id=9, **sizes)
    byte_level(tmp_path / "tokenizer")
    samebits.train_reference(job_of(module, DATA), tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out", tokenizer=tmp_path / "tokenizer")
    loaded = needs.module("transformers").GenerationConfig.from_pretrained(tmp_path / "out")
    assert (loaded.decoder_start_token_id, loaded.forced_eos_token_id) == (7, 9)


def typed(text):
    return eval(compile(text, "<stdin>", "eval"), {"__name__": "__main__"})


def without_its_first_layer(module):
    del module.model.layers[0]
    module.config.update({"num_hidden_layers": 1, "use_cache": False})


def hooked(hook):
    return lambda m: m.model.layers[0].register_forward_hook(lambda _, x, y: hook(x[0], y))


def on_padding(hook):
    def on_embeddings(_, ids, y):
        return hook(ids[0][..., None] == 0, y)

    return lambda m: m.model.embed_tokens.register_forward_hook(on_embeddings)


CHANGES = {
    "activation": lambda m: setattr(m.model.layers[0].mlp, "act_fn", torch.nn.ReLU()),
    "own activation": lambda m: setattr(m.model.layers[0].mlp.act_fn, "forward", lambda x: x * x),
    "rotary": lambda m: m.model.rotary_emb.inv_freq.div_(4),
    "hook": lambda m: m.model.layers[0].register_forward_hook(lambda _, x, y: y + 1),
    "logits": lambda m: m.lm_head.register_forward_hook(lambda _, x, y: y / 3),
    "norm": lambda m: setattr(m.model, "norm", torch.nn.LayerNorm(32, bias=False)),
    "scale": lambda m: setattr(m.model.layers[0].self_attn, "scaling", 1 / 8),
    "typed hook": lambda m: m.lm_head.register_forward_hook(typed("lambda _, x, y: y / 3")),
    "function": lambda m: vars(m.model.layers[0].mlp).update(act_fn=torch.relu),
    "scaled padding": on_padding(lambda pads, y: torch.where(pads, 4 * y, y.detach())),
    "skipped layer": hooked(lambda x, y: x),
    "detached scale": hooked(lambda x, y: y + y.detach()),
    "detached clamp": hooked(lambda x, y: y + (y.clamp(-99, 99) - y).detach()),
}
HARMLESS = {
    "chosen gradient": on_padding(lambda pads, y: torch.where(pads, y, y.detach())),
    "masked gradient": on_padding(lambda pads, y: y * pads + y.detach() * (1 - pads.float())),
    "scaled gradient": hooked(lambda x, y: 0.25 * y + 0.75 * y.detach()),
    "equal activation": lambda m: setattr(m.model.layers[0].mlp, "act_fn", torch.nn.SiLU()),
    "dropout": lambda m: setattr(m.model.layers[0].self_attn, "attention_dropout", 0.1),
    "padding": lambda m: setattr(m.config, "pad_token_id", 2),
    "more tokens": lambda m: m.resize_token_embeddings(VOCAB + 4, mean_resizing=False),
    "hook that logs": lambda m: m.model.norm.register_forward_hook(lambda _, x, y: [y.sum(), y][1]),
    "loss": lambda m: setattr(m, "loss_function", lambda logits, **_: logits.square().mean()),
    "fewer layers": without_its_first_layer,
    "16 bits and back": lambda m: m.bfloat16().float(),
    "16 bits": lambda m: m.bfloat16(),
    "checkpointing": lambda m: m.gradient_checkpointing_enable(),
}


@pytest.mark.parametrize("change", CHANGES | HARMLESS)
def test_a_config_that_describes_another_function_is_left_out(tmp_path, change):
    (CHANGES | HARMLESS)[change](module := llama())
    exported(module, tmp_path)
    assert (tmp_path / "out/config.json").exists() == (change in HARMLESS)


def test_a_layer_whose_class_is_made_for_each_instance_is_no_change():
    from samebits.models.pytorch.capture import WithLoss
    from samebits.models.pytorch.described import unlike_config

    module = small("hubert", "CTC", conv_dim=[8] * 7, num_conv_pos_embedding_groups=1)
    assert any(map(torch.nn.utils.parametrize.is_parametrized, module.modules()))
    fields = {"input_values": Field("float32", (800,))}
    assert not unlike_config(WithLoss(module, fields, {}, False), fields, set(), [])


@pytest.mark.parametrize(
    ("family", "change"),
    [
        ("gpt2", lambda m: m.transformer.h.extend(list(m.transformer.h))),
        ("gpt_neox", lambda m: setattr(m.gpt_neox.layers[0], "use_parallel_residual", False)),
        ("gpt_neox", lambda m: setattr(m.config, "use_parallel_residual", False)),
        ("opt", lambda m: setattr(m.model.decoder, "final_layer_norm", None)),
        ("bert", lambda m: m.bert.embeddings.position_ids.zero_()),
    ],
)
def test_so_is_one_that_hides_a_loop_a_flag_or_a_missing_part(family, change):
    module = small(family, use_cache=False)
    assert "unlike_config" not in job_of(module, DATA).sources
    change(module)
    assert job_of(module, DATA).sources["unlike_config"]


def test_positions_that_were_shared_by_hand_are_all_there(tmp_path):
    module = small("bart", "Seq2SeqLM", decoder_layers=1, encoder_ffn_dim=8, decoder_ffn_dim=8)
    module.model.decoder.embed_positions = module.model.encoder.embed_positions
    exported(module, tmp_path)
    _, report = type(module).from_pretrained(tmp_path / "out", output_loading_info=True)
    assert not report["missing_keys"]
    saved = needs.module("safetensors.numpy").load_file(tmp_path / "out/model.safetensors")
    assert "lm_head.weight" not in saved


@pytest.mark.parametrize("family", ["llama", "olmo"])
@pytest.mark.parametrize("change", ["activation", "equal activation"])
def test_a_subclass_with_other_logits_is_not_loaded_as_its_base(tmp_path, family, change):
    plain = small(family)

    class Own(type(plain)):
        def __init__(self, config):
            super().__init__(config)
            (CHANGES | HARMLESS)[change](self)

    notes = exported(Own(plain.config), tmp_path).notes
    assert any("Own" in note for note in notes) == (change in CHANGES)
    with pytest.raises(samebits.Refused, match="class Own") if change in CHANGES else nullcontext():
        samebits.pretrained(tmp_path / "out")
    samebits.pretrained(tmp_path / "out", ignore=["needs_class"])
    wanted = Own.from_pretrained(tmp_path / "out")(torch.tensor(IDS)).logits.detach()
    np.testing.assert_allclose(samebits.predict(tmp_path / "run", DATA, ranks=1), wanted, atol=1e-4)


@pytest.mark.parametrize("change", ["activation", "equal activation"])
@pytest.mark.parametrize(
    "output",
    [
        lambda loss, logits: loss,
        lambda loss, logits: (loss, logits),
        lambda loss, logits: {"loss": loss, "logits": logits[:, :-1], "aux_logits": 2 * logits},
    ],
)
@pytest.mark.parametrize("length", [5, 6])
def test_whatever_it_takes_and_returns(output, change, length):
    plain = llama()

    class Own(type(plain)):
        def forward(self, inputs, targets):
            inputs, targets = inputs[:, :length], targets[:, :length]
            logits = super().forward(inputs, attention_mask=inputs != 0).logits
            return output(torch.nn.functional.cross_entropy(logits.mT, targets), logits)

    (CHANGES | HARMLESS)[change](module := Own(plain.config))
    keys = job_of(module, {"inputs": IDS, "targets": IDS}).sources["transformers"]
    assert ("needs_class" in keys) == (change in CHANGES)


@pytest.mark.parametrize(("scale", "head"), [(1, "lm_head"), (2, "lm_head"), (2, "value_head")])
def test_nor_is_an_own_model_with_the_tensors_of_a_language_model(scale, head):
    class Own(needs.module("transformers").LlamaPreTrainedModel):
        def forward(self, input_ids, labels):
            logits = scale * getattr(self, head)(self.model(input_ids).last_hidden_state)
            return {"loss": torch.nn.functional.cross_entropy(logits.mT, labels), "logits": logits}

    plain = llama()
    module = Own(plain.config)
    module.model = plain.model
    setattr(module, head, plain.lm_head)
    keys = job_of(module, DATA).sources["transformers"]
    assert ("needs_class" in keys) == ((scale, head) == (2, "lm_head"))


def needs_class(plain, forward, data, change=lambda module: None):
    module = type("Own", (type(plain),), {"forward": forward, "base": type(plain).forward})
    change(module := module(plain.config))
    module.load_state_dict(plain.state_dict())
    return "needs_class" in job_of(module, data).sources["transformers"]


def entropy(logits, labels):
    return torch.nn.functional.cross_entropy(logits.mT, labels)


def with_other_names(self, ids, keep):
    return self.base(ids, attention_mask=keep.bool(), labels=ids)


def with_two_passes(self, chosen, rejected):
    worse, better = self.base(rejected).logits, self.base(chosen).logits
    return {"loss": (worse - better).mean(), "logits": better}


def with_joined_rows(self, prompt, answer):
    return self.base(ids := torch.cat([prompt, answer], 1), labels=ids)


def with_a_start_token(self, input_ids):
    ids = torch.cat([torch.ones_like(input_ids[:, :1]), input_ids], 1)
    return entropy(self.base(ids).logits[:, :-1], input_ids)


def with_joined_embeddings(self, prompt, answer):
    both = torch.cat([self.transformer.wte(prompt), self.transformer.wte(answer)], 1)
    return entropy(self.base(inputs_embeds=both).logits[:, 5:-1], answer)


def with_renamed_positions(self, input_ids, places):
    return self.base(input_ids, position_ids=places, labels=input_ids)


def with_hidden_tokens(self, input_ids):
    return self.base(input_ids.masked_fill(torch.arange(6) % 2 == 0, 2), labels=input_ids)


def with_types(self, first, second):
    types = torch.cat([torch.zeros_like(first), torch.ones_like(second)], 1)
    return self.base(ids := torch.cat([first, second], 1), token_type_ids=types, labels=ids)


def with_cut_positions(self, input_ids, position_ids):
    logits = self.base(input_ids[:, :-1], position_ids=position_ids[:, :-1].clone()).logits
    return entropy(logits, input_ids[:, 1:])


def with_later_positions(self, input_ids, position_ids):
    return self.base(input_ids[:, 1:], position_ids=position_ids[:, 1:], labels=input_ids[:, 1:])


@pytest.mark.parametrize(
    "forward",
    [
        with_other_names,
        with_two_passes,
        with_joined_rows,
        with_cut_positions,
        with_later_positions,
        with_a_start_token,
        with_joined_embeddings,
        with_renamed_positions,
        with_types,
        with_hidden_tokens,
    ],
)
def test_a_subclass_is_compared_on_what_it_passes_to_its_base(forward):
    def change(module):
        module.transformer.h[0].mlp.act = torch.nn.ReLU()

    data = dict.fromkeys(list(inspect.signature(forward).parameters)[1:], IDS)
    assert not needs_class(small("gpt2"), forward, data)
    assert needs_class(small("gpt2"), forward, data, change)


@pytest.mark.parametrize(
    "times",
    [
        1,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Like data.")
        ),
    ],
)
def test_its_own_positions_count(times):
    def forward(self, ids):
        ids = torch.cat([ids] * times, 1)
        return self.base(ids, position_ids=2 * torch.arange(6 * times)[None], labels=ids)

    assert needs_class(small("gpt2"), forward, {"ids": IDS})


def test_so_is_one_with_a_decoder():
    def forward(self, source, target):
        return self.base(source, labels=target)

    def change(module):
        module.model.encoder.layers[0].activation_fn = torch.nn.ReLU()

    plain = small("bart", "Seq2SeqLM", decoder_layers=1, encoder_ffn_dim=8, decoder_ffn_dim=8)
    assert not needs_class(plain, forward, {"source": IDS, "target": IDS})
    assert needs_class(plain, forward, {"source": IDS, "target": IDS}, change)


@pytest.mark.parametrize(
    ("finish", "differs"),
    [
        (lambda x, y: (entropy(x.tanh(), y), x.tanh()), True),
        (lambda x, y: entropy(x[:, :-1] / 2, y[:, 1:]), True),
        (lambda x, y: entropy(x.masked_fill(torch.arange(VOCAB) == 1, -torch.inf), y), True),
        (lambda x, y: (entropy(x / 2, y), x), False),
        (lambda x, y: entropy(x / 2, y) + entropy(x, y), False),
        (lambda x, y: entropy(x.log_softmax(-1) / 1.0, y), False),
        (lambda x, y: entropy(x * (y != 0)[..., None], y), False),
        (lambda x, y: entropy(x[..., :-1], y), False),
        pytest.param(
            lambda x, y: -x.tanh().log_softmax(-1).gather(-1, y[..., None]).mean(),
            True,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may be a loss."),
        ),
    ],
)
def test_logits_that_change_after_the_last_layer_count(finish, differs):
    def forward(self, input_ids, labels):
        return finish(self.base(input_ids).logits, labels)

    assert needs_class(llama(), forward, DATA) == differs


@pytest.mark.parametrize("finish", [lambda output: output, lambda output: output.loss])
def test_so_does_each_of_several_heads(finish):
    def forward(self, input_ids, labels):
        output = self.base(input_ids)
        loss = output.prediction_logits.mean((1, 2)) + output.seq_relationship_logits.mean(1)
        return finish(type(output)(loss=loss.mean(), **output))

    def change(module):
        module.cls.predictions.transform.transform_act_fn = torch.nn.ReLU()

    assert not needs_class(small("bert", "PreTraining"), forward, DATA)
    assert needs_class(small("bert", "PreTraining"), forward, DATA, change)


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
