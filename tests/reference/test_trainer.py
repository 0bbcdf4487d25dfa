"""The reference is right: whole runs agree with PyTorch, within float tolerance."""

import numpy as np
import pytest

from samebits import models
from samebits.arithmetic.tree import Span
from samebits.reference.trainer import Reference
from tests.jobs import ROOT, small_job
from tests.models.torch_llama import torch_loss
from tests.nn.peer import torch

STEPS = 50
norm_of = np.linalg.norm


@pytest.mark.parametrize(
    ("changes", "tolerance"),
    [
        ({}, 2e-4),
        ({"model__tied": True, "model__vocab": 257, "optimizer__clip": 0.05}, 2e-4),
        ({"optimizer__kind": "sgd", "optimizer__lr": 0.1, "optimizer__weight_decay": 0.01}, 2e-4),
        ({"train__precision": "bf16"}, 0.05),
    ],
    ids=["adamw", "tied and always clipped", "sgd", "bf16"],
)
def test_fifty_steps_agree_with_pytorch(changes, tolerance):
    job = small_job(train__steps=STEPS, **changes)
    spec, rule, reference = job.spec, job.spec.optimizer, Reference(job)
    mean_loss = torch_loss(models.from_table(spec.model, ROOT)[0].config)
    start = {p.name: reference.arrays[p.name][0][: p.rows].copy() for p in spec.graph.parameters}
    weights = {name: torch.tensor(w).double().requires_grad_() for name, w in start.items()}
    groups = [
        {"params": [w], "weight_decay": rule.weight_decay * (w.ndim > 1)} for w in weights.values()
    ]
    if rule.kind == "sgd":
        theirs = torch.optim.SGD(groups, rule.lr, rule.momentum)
    else:
        theirs = torch.optim.AdamW(groups, rule.lr, (rule.beta1, rule.beta2), rule.eps)
    warmup = spec.schedule.warmup
    for step in range(1, STEPS + 1):
        cosine = 0.1 + 0.45 * (1 + np.cos(np.pi * (step - warmup) / (STEPS - warmup)))
        for group in theirs.param_groups:
            group["lr"] = rule.lr * (step / warmup if step <= warmup else cosine)
        batch = {k: torch.tensor(v) for k, v in job.batch(step, Span(0, spec.graph.leaves)).items()}
        loss = mean_loss(weights, batch | {"targets": batch["targets"].long()})
        theirs.zero_grad()
        loss.backward()
        if step in (1, STEPS):
            _, count, gradients = reference.gradients(step)
            for name, weight in weights.items():
                error = norm_of(gradients[name][: len(weight)] / count - weight.grad.numpy())
                assert error <= tolerance * norm_of(weight.grad.numpy()), name
        norm = torch.nn.utils.clip_grad_norm_(weights.values(), rule.clip)
        theirs.step()
        record = reference.step()
        assert record.loss == pytest.approx(loss.item(), rel=tolerance / 10)
        assert record.grad_norm == pytest.approx(norm.item(), rel=tolerance)
    for name, weight in weights.items():
        # Measured against how far a weight moved, less what storing it as float32 costs.
        error = norm_of(reference.arrays[name][0][: len(weight)] - weight.detach().numpy())
        moved = norm_of(weight.detach().numpy() - start[name])
        assert error <= tolerance * moved + 1e-6 * norm_of(start[name]), name
