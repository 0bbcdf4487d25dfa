"""The error that each scheme puts into a published model's logits and gradients, on a CPU.

python published.py MODEL TOKENS.npy SCHEME ...
"""

import sys

import numpy as np
import torch
from products import Linear
from transformers import AutoModelForCausalLM
from transformers.pytorch_utils import Conv1D

ROWS, SEQ = 4, 256


def simulate(model, scheme):
    for name, layer in model.named_modules():
        if not isinstance(layer, torch.nn.Linear | Conv1D):
            continue

        def forward(x, layer=layer, name=name):
            w = layer.weight.T if isinstance(layer, Conv1D) else layer.weight
            head, leaf = name == "lm_head", 43 if "mlp" in name else 16
            by_rows = name.endswith(("o_proj", "down_proj", "c_proj"))
            leaves = (None, None) if head else (leaf, None) if by_rows else (None, leaf)
            y = Linear.apply(x, w, scheme, head, leaves)
            return y if layer.bias is None else y + layer.bias

        layer.forward = forward


def measure(model, tokens, scheme):
    simulate(model, set(scheme.split("+")))
    model.zero_grad()
    out = model(tokens, labels=tokens)
    out.loss.backward()
    gradients = [w.grad for w in model.parameters() if w.ndim == 2]
    return out.logits.detach().log_softmax(-1), gradients


if __name__ == "__main__":
    model = AutoModelForCausalLM.from_pretrained(sys.argv[1], dtype=torch.float32).eval()
    tokens = np.load(sys.argv[2])[: ROWS * 8192].reshape(ROWS, -1)[:, :SEQ]
    tokens = torch.from_numpy(tokens.astype(np.int64))
    true_logs, true_gradients = measure(model, tokens, "fp32")
    for scheme in sys.argv[3:]:
        logs, gradients = measure(model, tokens, scheme)
        divergence = (true_logs.exp() * (true_logs - logs)).sum(-1).mean()
        pairs = zip(gradients, true_gradients, strict=True)
        errors = torch.stack([(g - true).norm() / true.norm() for g, true in pairs])
        print(
            f"{scheme}: KL {divergence:.5f}, gradient error: median {errors.median():.2%}, "
            f"worst {errors.max():.2%}, embedding {errors[0]:.2%}",
            flush=True,
        )
