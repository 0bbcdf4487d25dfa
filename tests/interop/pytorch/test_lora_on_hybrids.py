"""LoRA on the layers around the delta rule, the short convolution and latent attention."""

import numpy as np
import pytest

import samebits
from tests import needs
from tests.interop.pytorch.hybrids import FAMILIES, VOCAB, made, torch


@pytest.mark.slow
@pytest.mark.parametrize("family", ["qwen3_5", "lfm2", "deepseek_v3"])
def test_adapters_train_with_tp_and_generate_what_peft_computes_from_them(family, tmp_path):
    peft, base, run = needs.module("peft"), made(*FAMILIES[family]), tmp_path / "run"
    base.save_pretrained(tmp_path / "base")
    model, weights = samebits.pretrained(tmp_path / "base")
    data, train = samebits.data.Zipf(seq=8, vocab=VOCAB), samebits.Train(2, 2)
    lora, optimizer = samebits.LoRA(rank=2), samebits.Optimizer(lr=0.02)
    job = samebits.Job(model, data, train, optimizer, weights=weights, lora=lora)
    samebits.train(job, run, ranks=2, tp=2)
    assert samebits.replay(run, data=data, plain=True).ok

    (ours,) = samebits.generate(run, [[5]], max_tokens=6, stop=[], logits=True, ranks=1)
    ids = torch.tensor([[5, *ours.tokens[:-1]]])
    assert np.abs(ours.logits - base(input_ids=ids).logits[0].detach().numpy()).max() > 0.1
    linear = {name for name, x in base.model.named_modules() if isinstance(x, torch.nn.Linear)}
    samebits.export(run, tmp_path / "adapter", adapter=True)
    theirs = peft.PeftModel.from_pretrained(base, tmp_path / "adapter")
    assert {name for name, x in base.model.named_modules() if hasattr(x, "lora_A")} == linear
    np.testing.assert_allclose(ours.logits, theirs(input_ids=ids).logits[0].detach(), atol=1e-4)
