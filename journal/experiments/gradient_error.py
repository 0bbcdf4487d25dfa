"""Which operation takes SmolLM2's fp32 gradients away from float64? Swap one, on each side.

python journal/experiments/gradient_error.py
"""

import numpy as np
import torch
from transformers import AutoModelForCausalLM

import samebits
from samebits import nn
from samebits.interop.hf.llama import place
from samebits.reference.trainer import Reference

NAME = "HuggingFaceTB/SmolLM2-135M-Instruct"
TOKENS = np.random.default_rng(1).integers(0, 49152, (2, 25))


class Chained(torch.autograd.Function):
    """The output layer, with its input gradient summed in three chains of fused multiply-adds."""

    @staticmethod
    def forward(context, x, weight):
        context.save_for_backward(x, weight)
        return x @ weight.T

    @staticmethod
    def backward(context, gradient):
        x, weight = context.saved_tensors
        flat = gradient.flatten(0, 1)
        left, right = flat.T.reshape(3, -1, len(flat), 1), weight.reshape(3, -1, 1, x.shape[-1])
        sums = torch.zeros(3, len(flat), x.shape[-1])
        for k in range(left.shape[1]):
            sums = (sums.double() + left[:, k].double() * right[:, k].double()).float()
        return (sums[0] + sums[1] + sums[2]).view_as(x), flat.T @ x.flatten(0, 1)


class Pieces(nn.Module):
    """The output layer as 48 products, so that no chain is longer than 1,024 terms."""

    def __init__(self, weight):
        self.weight = weight

    def forward(self, x):
        return nn.cat([x @ part.T for part in nn.gather(self.weight).chunk(48)], -1)


def theirs(dtype, chained=False):
    model = AutoModelForCausalLM.from_pretrained(NAME, dtype=dtype)
    if chained:
        model.lm_head.forward = lambda x: Chained.apply(x, model.lm_head.weight)
    tokens = torch.from_numpy(TOKENS)
    logits = model(tokens[:, :-1]).logits
    torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten()).backward()
    return {name: parameter.grad.numpy() for name, parameter in model.named_parameters()}


def ours(pieces=False):
    model, weights = samebits.pretrained(NAME)
    if pieces:
        model.head = Pieces(model.embed.weight)
    rows = {"inputs": TOKENS[:, :-1], "targets": TOKENS[:, 1:]}
    job = samebits.Job(model, rows, samebits.Train(steps=1, batch=2), weights=weights)
    _, count, gradients = Reference(job).gradients(1)
    return {
        place(name).tensor: (value.T if place(name).transposed else value) / count
        for name, value in gradients.items()
    }


if __name__ == "__main__":
    exact = theirs(torch.float64)
    for label, gradients in {
        "samebits": ours,
        "samebits, output layer in pieces": lambda: ours(pieces=True),
        "transformers": lambda: theirs(torch.float32),
        "transformers, with our chains": lambda: theirs(torch.float32, chained=True),
    }.items():
        errors = [abs(x - exact[n]).max() / abs(exact[n]).max() for n, x in gradients().items()]
        print(f"{label:34} median tensor {np.median(errors):.1e}, worst {max(errors):.1e}")
