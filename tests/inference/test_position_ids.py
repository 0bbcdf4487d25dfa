"""`position_ids` that start again mark documents, so a model may not attend across them."""

import numpy as np
import pytest

import samebits
from tests.models.pytorch.modules import VOCAB, small, torch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only training looks at them.")
def test_evaluate_follows_positions_that_start_again_or_refuses_them(tmp_path):
    module = small("llama", use_cache=False).eval()
    module.save_pretrained(tmp_path)
    ids = np.random.default_rng(0).integers(3, VOCAB, (4, 7))
    inputs, targets, positions = ids[:, :-1], ids[:, 1:], np.tile(np.arange(6) % 2, (4, 1))
    data = {"inputs": inputs, "targets": targets, "position_ids": positions}
    try:
        found = samebits.evaluate(tmp_path, data, ranks=1).loss
    except samebits.Refused:
        return
    logits = module(torch.tensor(inputs), position_ids=torch.tensor(positions)).logits
    wanted = torch.nn.functional.cross_entropy(logits.mT, torch.tensor(targets)).item()
    assert found == pytest.approx(wanted, rel=1e-5)
