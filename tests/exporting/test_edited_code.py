"""A copy of transformers' code, or a patch of it, is compared with what transformers would load."""

import importlib.util
import inspect
import sys
from functools import partial

import pytest

from samebits.reference.imports import require_as_in_pytorch
from tests import needs
from tests.exporting.test_wrapped import DATA, IDS, llama
from tests.models.pytorch.modules import torch
from tests.models.pytorch.test_check import job_of

LLAMA = needs.module("transformers.models.llama.modeling_llama")
BOTH_HAVE_IT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Both models have it.")


@pytest.fixture
def copied(tmp_path, monkeypatch):
    def copy(scale):
        source = inspect.getsource(LLAMA).replace("residual + ", f"residual + {scale} * ")
        source = source.replace("from ... ", "from transformers ")
        source = source.replace("from ...", "from transformers.")
        source = source.replace("from .", f"from {LLAMA.__package__}.")
        (path := tmp_path / "own_llama.py").write_text(source)
        spec = importlib.util.spec_from_file_location("own_llama", path)
        monkeypatch.setitem(sys.modules, spec.name, code := importlib.util.module_from_spec(spec))
        spec.loader.exec_module(code)
        return code

    return copy


@pytest.mark.parametrize("scale", [1, 0.5])
@pytest.mark.parametrize("head", ["CausalLM", "SequenceClassification"])
def test_an_edited_copy_needs_its_class(copied, head, scale):
    plain = llama().config
    config = type("LlamaConfig", (type(plain),), {}).from_dict(plain.to_dict())
    code = copied(scale)
    module = getattr(code, f"LlamaFor{head}")(config)
    module.model = code.LlamaModel(config)
    data = DATA if head == "CausalLM" else DATA | {"labels": IDS[:, 0] % 2}
    assert ("needs_class" in job_of(module, data).sources["transformers"]) == (scale != 1)


@pytest.mark.parametrize(
    ("task", "head"), [("SequenceClassification",) * 2, ("PreTraining", "CausalLM")]
)
def test_also_under_another_name(copied, task, head):
    code = copied(0.5)
    kind = type(f"DeepFor{task}", (getattr(code, f"LlamaFor{head}"),), {})
    module = kind(llama().config)
    module.model = code.LlamaModel(module.config)
    data = DATA if head == "CausalLM" else DATA | {"labels": IDS[:, 0] % 2}
    assert "needs_class" in job_of(module, data).sources["transformers"]


def test_or_if_zeros_hide_the_edit_at_first(copied):
    module = copied(0.5).LlamaForCausalLM(llama().config)
    for layer in module.model.layers:
        layer.self_attn.o_proj.weight.data.zero_()
        layer.mlp.down_proj.weight.data.zero_()
    assert "needs_class" in job_of(module, DATA).sources["transformers"]
    assert not layer.mlp.down_proj.weight.any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The made-up row doesn't reach it.")
def test_or_if_only_trained_weights_show_it(copied):
    module = copied("hidden_states.clamp(-3, 3) + 0").LlamaForCausalLM(llama().config)
    assert "needs_class" in job_of(module, DATA).sources["transformers"]


def test_a_copy_may_use_gradient_checkpointing(copied):
    module = copied(1).LlamaForCausalLM(llama().config)
    module.gradient_checkpointing_enable()
    require_as_in_pytorch(job_of(module, DATA))
    assert module.config.use_cache


@pytest.mark.parametrize(
    ("owner", "name", "patch", "differs"),
    [
        (
            LLAMA.LlamaRotaryEmbedding,
            "forward",
            lambda f, m, x, position_ids: f(m, x, position_ids / 4),
            True,
        ),
        (LLAMA.LlamaMLP, "forward", lambda f, *args: f(*args), False),
        (LLAMA, "apply_rotary_pos_emb", lambda f, q, k, *tables: (q, k), True),
        (LLAMA, "apply_rotary_pos_emb", lambda f, *args: f(*args), False),
    ],
)
def test_a_patch_that_leaves_no_operation_counts(monkeypatch, owner, name, patch, differs):
    module, plain = llama(), getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *args, **kwargs: patch(plain, *args, **kwargs))
    assert ("unlike_config" in job_of(module, DATA).sources) == differs
    assert len(module(torch.tensor(IDS), output_hidden_states=True).hidden_states) == 3


@pytest.mark.parametrize(
    "place",
    [
        "static method",
        "rotary table",
        "partial",
        pytest.param("activations", marks=BOTH_HAVE_IT),
        pytest.param("class", marks=BOTH_HAVE_IT),
    ],
)
def test_so_does_one_in_another_form(monkeypatch, place):
    rotary, name = LLAMA.LlamaRotaryEmbedding, "compute_default_rope_parameters"
    default = getattr(rotary, name)

    def slower(*args, **kwargs):
        return default(*args, **kwargs)[0] / 4, 1.0

    keys = {}
    if place == "static method":
        monkeypatch.setattr(rotary, name, staticmethod(slower))
    elif place == "rotary table":
        monkeypatch.setitem(LLAMA.ROPE_INIT_FUNCTIONS, "linear", slower)
        keys["rope_parameters"] = {"rope_type": "linear", "factor": 2.0, "rope_theta": 1e4}
    elif place == "partial":
        monkeypatch.setattr(LLAMA, "apply_rotary_pos_emb", partial(lambda q, k, *_: (q, k)))
    elif place == "class":
        monkeypatch.setattr(LLAMA, "LlamaRMSNorm", torch.nn.LayerNorm)
    else:
        monkeypatch.setattr(LLAMA, "ACT2FN", {"silu": torch.nn.ReLU()})
    assert "unlike_config" in job_of(llama(**keys), DATA).sources


def test_so_does_another_familys_function_even_for_a_subclass(monkeypatch):
    cohere = needs.module("transformers.models.cohere.modeling_cohere")
    monkeypatch.setattr(LLAMA, "rotate_half", cohere.rotate_half)
    assert "unlike_config" in job_of(llama(), DATA).sources
    module = type("Own", (LLAMA.LlamaForCausalLM,), {})(llama().config)
    assert "needs_class" in job_of(module, DATA).sources["transformers"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is compared in 16 bits.")
def test_other_rounding_in_16_bits_is_no_edit(monkeypatch):
    def fused(self, x):
        return torch.nn.functional.rms_norm(x, x.shape[-1:], self.weight, self.variance_epsilon)

    module = llama().bfloat16()
    module.model.norm.register_forward_hook(lambda _, x, y: 0.1 * y + 0.9 * y.detach())
    assert "unlike_config" not in job_of(module, DATA).sources
    monkeypatch.setattr(LLAMA.LlamaRMSNorm, "forward", fused)
    module.__class__ = type("Own", (type(module),), {})
    assert "needs_class" not in job_of(module, DATA).sources["transformers"]
    assert {x.dtype for x in (*module.parameters(), *module.buffers())} == {torch.bfloat16}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its slice comes before a layer.")
def test_nor_is_a_patch_that_cuts_its_states_for_its_loss(monkeypatch):
    def forward(self, input_ids, labels):
        logits = self.lm_head(self.model(input_ids).last_hidden_state[:, :-1])
        return torch.nn.functional.cross_entropy(logits.mT, labels[:, 1:])

    monkeypatch.setattr(LLAMA.LlamaForCausalLM, "forward", forward)
    assert "unlike_config" not in job_of(llama(), DATA).sources


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No comparison shows it.")
@pytest.mark.parametrize("base", ["LlamaPreTrainedModel", "LlamaForSequenceClassification"])
def test_a_classifier_that_pools_padding_needs_its_class(base):
    class Reward(getattr(LLAMA, base)):
        def forward(self, input_ids, labels):
            logits = self.score(self.model(input_ids).last_hidden_state[:, -1])
            return {"loss": torch.nn.functional.cross_entropy(logits, labels), "logits": logits}

    plain = llama()
    module = Reward(plain.config)
    module.model = plain.model
    module.score = torch.nn.Linear(32, 2, bias=False)
    assert "needs_class" in job_of(module, DATA | {"labels": IDS[:, 0] % 2}).sources["transformers"]
