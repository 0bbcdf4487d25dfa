"""A published model's padding token gets the gradient that transformers gives it."""

import json

import numpy as np
import pytest

import samebits
from samebits.reference.trainer import Reference
from tests import needs
from tests.models.folders import FAMILIES, loaded, saved

torch = needs.module("torch")


@pytest.mark.parametrize("token", [2, -1])
def test_a_lookup_gives_its_row_no_gradient(tmp_path, token):
    config = saved(tmp_path, next(iter(FAMILIES))) / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"pad_token_id": token}))
    model, weights = samebits.pretrained(config.parent)
    ids = np.array([[3, token % model.config.vocab, 4, 5, token % model.config.vocab, 6]])
    rows = {"inputs": ids[:, :-1], "targets": ids[:, 1:]}
    job = samebits.Job(model, rows, samebits.Train(1, 1), weights=weights)
    _, count, gradients = Reference(job).gradients(1)

    peer = loaded(config.parent)
    peer(torch.tensor(ids), labels=torch.tensor(ids)).loss.backward()
    wanted = peer.get_input_embeddings().weight.grad.numpy()
    np.testing.assert_allclose(gradients["embed.weight"][: len(wanted)] / count, wanted, atol=1e-5)
