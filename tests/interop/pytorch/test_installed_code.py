"""What is checked of a module doesn't depend on the folder that its code is installed in."""

from pathlib import Path

import pytest

import samebits
from samebits.reference.imports import require_as_in_pytorch
from tests import needs
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.test_check import job_of
from tests.interop.pytorch.test_on_tokens import DATA


def test_the_loss_of_a_package_beside_pytorch_is_not_dropped():
    base = needs.module("transformers").LlamaForCausalLM

    def forward(self, input_ids, labels=None):
        output = base.forward(self, input_ids=input_ids, labels=labels)
        return output if labels is None else {"loss": 2 * output.loss}

    beside = Path(torch.__file__).parents[1] / "laboratory.py"
    forward.__code__ = forward.__code__.replace(co_filename=str(beside))
    module = type("Own", (base,), {"forward": forward})(small("llama").config)
    with pytest.raises(samebits.Refused, match="has a loss of its own"):
        require_as_in_pytorch(job_of(module, DATA))


@pytest.mark.slow
def test_transformers_may_be_installed_apart_from_pytorch(monkeypatch):
    module, transformers = small("gpt2").train(), needs.module("transformers")
    apart = "/apart/site-packages/transformers"
    monkeypatch.setattr(transformers, "__path__", [*transformers.__path__, apart])
    forward = type(module.transformer.h[0].attn).forward
    monkeypatch.setattr(forward, "__code__", forward.__code__.replace(co_filename=f"{apart}/a.py"))
    job = job_of(module, DATA)
    require_as_in_pytorch(job)
    assert not job.sources.own_code
