"""Compares an imported module's loss and gradients with PyTorch's."""

import numpy as np

import samebits
from samebits.audit.dissection import Dissection
from tests import needs
from tests.nn import harness

torch = needs.module("torch")


def job_of(module, data, steps=3, precision="fp32", batch=None, **options):
    model, weights = samebits.from_torch(module, **options)
    arrays = {name: np.asarray(values) for name, values in data.items()}
    train = samebits.Train(steps, batch or len(next(iter(arrays.values()))), precision=precision)
    return model, samebits.Job(model, arrays, train, samebits.Optimizer(lr=1e-3), weights=weights)


def agrees(module, data, tolerance=1e-4, **options):
    """Returns the model and its job, once a step at the two extreme TP degrees gives PyTorch's."""
    model, job = job_of(module, data, **options)
    graph = job.graph
    weights = {info.name: job.initial_rows(info, 0, info.shape[0]) for info in graph.parameters}
    batch = job.data.read(np.arange(graph.batch))
    ours = harness.run(graph, weights, batch)
    assert harness.run(graph, weights, batch, graph.degrees[-1], 2).bits() == ours.bits()
    divisor = ours.count
    if graph.metrics:
        leaves = Dissection(job, weights, 1)
        divisor = leaves.divisor(leaves.sums(lambda *_: None))
    module.zero_grad()
    output = module(**data)
    loss = output[-1] if isinstance(output, tuple) else getattr(output, "loss", output)
    loss.backward()
    np.testing.assert_allclose(ours.loss / divisor, loss.item(), rtol=tolerance)
    theirs = {name: p.grad.numpy() for name, p in module.named_parameters() if p.grad is not None}
    largest = max(np.abs(gradient).max() for gradient in theirs.values())
    trainable = [info for info in graph.parameters if info.trainable]
    assert {model.places[info.name].tensor for info in trainable} == theirs.keys()
    for info in trainable:
        part = model.places[info.name]
        wanted = part.rows_in(theirs[part.tensor])[: info.rows]
        found = ours.gradients[info.name][: info.rows] / divisor
        slack = tolerance * (np.abs(wanted).max() + largest / 100)
        np.testing.assert_allclose(found, wanted, rtol=0, atol=slack, err_msg=info.name)
    return model, job
