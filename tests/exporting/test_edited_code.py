"""A copy of transformers' code, or a patch of it, is compared with what transformers would load."""

import importlib.util
import inspect
import sys

import pytest

from samebits.reference.imports import require_as_in_pytorch
from tests import needs
from tests.exporting.test_wrapped import DATA, IDS, llama
from tests.models.pytorch.test_check import job_of

LLAMA = needs.module("transformers.models.llama.modeling_llama")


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
