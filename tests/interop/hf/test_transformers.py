"""Published weights give the logits, loss and gradients that transformers gives."""

import numpy as np
import pytest

from samebits.arithmetic.tree import Span
from samebits.config import Train
from samebits.interop.hf import gpt2, llama
from samebits.job import Job
from samebits.models import pretrained
from samebits.reference.trainer import Reference
from tests import needs
from tests.models.folders import DISTIL, FAMILIES, downloaded, loaded, saved
from tests.nn import harness

torch = needs.module("torch")


def assert_close(ours, theirs, name, share, floor=0.0):
    theirs = theirs.detach().numpy()
    assert np.abs(ours - theirs).max() <= share * np.abs(theirs).max() + floor, name


@pytest.mark.parametrize("name", [*FAMILIES, DISTIL])
def test_logits_loss_and_every_gradient_agree(tmp_path, name):
    source = saved(tmp_path, name) if name in FAMILIES else downloaded(name)
    family = gpt2 if "gpt2" in name else llama
    keys = {"dropout": 0.0, "attention_dropout": 0.0} if family is gpt2 else {}
    model, weights = pretrained(source, **keys)
    tokens = np.random.default_rng(1).integers(0, model.config.vocab, (2, 25))
    rows = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": tokens[:, 1:] % 4 > 0}
    job = Job(model, rows, Train(steps=1, batch=2), weights=weights)
    reference, batch = Reference(job), job.batch(1, Span(0, 2))
    working = {name: arrays[0] for name, arrays in reference.arrays.items()}
    logits = harness.predict(job.spec.graph, working, batch)
    loss, count, gradients = reference.gradients(1)

    peer = loaded(source)
    inputs, targets = (torch.from_numpy(batch[key]).long() for key in ("inputs", "targets"))
    their_logits, mask = peer(inputs).logits, torch.from_numpy(batch["mask"])
    their_loss = torch.nn.functional.cross_entropy(their_logits[mask], targets[mask])
    their_loss.backward()

    assert_close(logits, their_logits, "logits", 1e-4)
    assert loss / count == pytest.approx(their_loss.item(), rel=1e-5)
    # Every gradient starts from a float32 sum over the vocabulary, which is long in a real model.
    share = 2e-4 if name == DISTIL else 5e-5
    theirs = dict(peer.named_parameters())
    assert {family.place(name).tensor for name in gradients} == theirs.keys()
    for info in job.spec.graph.parameters:
        place = family.place(info.name)
        expected = theirs[place.tensor].grad.chunk(place.parts, -1)[place.part]
        expected = expected.t() if place.transposed else expected
        # A key's bias has no effect without rotary positions, so its gradient is rounding noise.
        assert_close(gradients[info.name][: info.rows] / count, expected, info.name, share, 1e-7)
