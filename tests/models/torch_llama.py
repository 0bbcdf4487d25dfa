"""Llama in plain PyTorch, to compare with."""

import numpy as np

from tests.nn.peer import torch

F = torch.nn.functional


def torch_loss(config):
    heads, dim = config.heads, config.head_dim or config.dim // config.heads
    frequencies = config.rope_theta ** (-torch.arange(0, dim, 2).double() / dim)
    if scaling := config.rope_scaling:
        for i, frequency in enumerate(frequencies.tolist()):
            turns = scaling.original_positions / (2 * np.pi / frequency)
            if turns < scaling.low_freq_factor:
                frequencies[i] /= scaling.factor
            elif turns < scaling.high_freq_factor:
                low, high = scaling.low_freq_factor, scaling.high_freq_factor
                smooth = (turns - low) / (high - low)
                frequencies[i] *= (1 - smooth) / scaling.factor + smooth

    def rotate(x):
        angles = (torch.arange(x.shape[2])[:, None] * frequencies).repeat(1, 2)
        low, high = x.chunk(2, -1)
        return x * angles.cos() + torch.cat([-high, low], -1) * angles.sin()

    def mean_loss(w, batch):
        def norm(x, name):
            return F.rms_norm(x, (config.dim,), w[f"{name}.weight"], config.norm_eps)

        def linear(x, name):
            return F.linear(x, w[f"{name}.weight"], w.get(f"{name}.bias"))

        x = w["embed.weight"][batch["inputs"]]
        for block in (f"blocks.{i}" for i in range(config.layers)):
            h = norm(x, f"{block}.attention_norm")
            q, k, v = (
                linear(h, f"{block}.attention.{name}").unflatten(2, (-1, dim)).transpose(1, 2)
                for name in ("query", "key", "value")
            )
            h = F.scaled_dot_product_attention(
                rotate(q), rotate(k), v, is_causal=True, enable_gqa=heads != k.shape[1]
            )
            x = x + h.transpose(1, 2).flatten(2) @ w[f"{block}.attention.out.weight"]
            h = norm(x, f"{block}.mlp_norm")
            h = F.silu(linear(h, f"{block}.mlp.gate")) * linear(h, f"{block}.mlp.up")
            x = x + h @ w[f"{block}.mlp.down.weight"]
        logits = linear(norm(x, "norm"), "embed" if config.tied else "head")
        return F.cross_entropy(logits[batch["mask"]], batch["targets"][batch["mask"]])

    return mean_loss
