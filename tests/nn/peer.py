"""Compares a graph's loss and gradients with PyTorch's in float64, in every supported layout."""

import numpy as np

from tests import needs
from tests.nn import harness
from tests.reference import plain

torch = needs.module("torch")


def tensors(graph, weights):
    return {
        info.name: torch.tensor(
            weights[info.name][: info.rows], dtype=torch.float64
        ).requires_grad_()
        for info in graph.parameters
    }


def batch_tensors(batch):
    types = {"float32": torch.float64, "int32": torch.int64, "bool": torch.bool}
    return {name: torch.tensor(x).to(types[str(x.dtype)]) for name, x in batch.items()}


def check(graph, batch, mean_loss, tolerance=2e-5, weights=None):
    """`mean_loss(parameters, batch)` is the same model in PyTorch."""
    weights = weights or harness.random_weights(graph)
    ours, parameters = harness.run(graph, weights, batch), tensors(graph, weights)
    theirs = mean_loss(parameters, batch_tensors(batch))
    theirs.backward()
    assert abs(ours.loss / ours.count - theirs.item()) <= tolerance * max(1, abs(theirs.item()))
    # Some gradients are zero but for rounding, such as that of a key's bias.
    floor = max(p.grad.abs().max().item() for p in parameters.values() if p.grad is not None) / 50
    for info in graph.parameters:
        if info.trainable:
            gradient, expected = ours.gradients[info.name], parameters[info.name].grad.numpy()
            error = np.abs(gradient[: info.rows] / ours.count - expected).max()
            assert error <= tolerance * max(np.abs(expected).max(), floor), info.name
            assert gradient[info.rows :].tobytes() == bytes(gradient[info.rows :].nbytes)
    assert plain.run(graph, weights, batch).bits() == ours.bits()
    for tp in graph.degrees:
        for micro in (None, 1):
            other = harness.run(graph, weights, batch, tp, micro, recompute=tp % 2 == 0)
            assert other.bits() == ours.bits(), (tp, micro)
    return ours
