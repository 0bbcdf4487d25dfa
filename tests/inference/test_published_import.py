"""A published model that transformers loads is captured again for other rows or a precision."""

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import VOCAB, small, torch


@pytest.mark.slow
def test_it_takes_any_length_and_precision(tmp_path):
    module = small("gpt_neox").eval()
    module.save_pretrained(tmp_path)
    np.save(file := tmp_path / "t.npy", ids := np.random.default_rng(0).integers(3, VOCAB, 8))
    wanted = module(torch.tensor(ids[None]), labels=torch.tensor(ids[None])).loss.item()
    plain, rounded = (
        samebits.evaluate(tmp_path, file, seq=7, precision=precision, ranks=1).loss
        for precision in ("fp32", "bf16")
    )
    assert plain == pytest.approx(wanted, rel=1e-5)
    assert plain != rounded == pytest.approx(wanted, rel=1e-2)
    rows = {"inputs": ids[None, :-1], "targets": ids[None, 1:]}
    assert samebits.evaluate(tmp_path, rows, ranks=1).loss == plain
    assert samebits.predict(tmp_path, rows, ranks=1).shape == (1, 7, VOCAB)
    assert samebits.predict(tmp_path, {"inputs": ids[:, None]}, ranks=1).shape == (8, 1, VOCAB)
