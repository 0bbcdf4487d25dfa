"""The hosts' own held-out text follows an amendment to where its tokenizer is now."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import samebits
from tests.audit.test_moved_inputs import LATER, folder, train  # noqa: F401


@pytest.mark.slow
@pytest.mark.parametrize("first", ["other", "test"])
def test_held_out_text_needs_no_tokenizer_that_an_amendment_has_replaced(first):
    shutil.copytree(LATER.with_name("fourth_rules") / "tokenizer", "first")
    for name in "a", "test", "other":
        Path(f"{name}.txt").write_text(" ".join(map(str, np.load(f"old/{name}.npy")[:30])))
    keys = {"data.kind": "text", "data.files": "a.txt", "model.vocab": 1024}
    for until, name in (1, first), (2, "other"):
        keys |= {"data.tokenizer": "./first", "data.held_out": f"{name}.txt"}
        train(keys, until)
    shutil.copytree("first", "second")
    samebits.amend("run", {"data.tokenizer": "./second"})
    train(keys, 3)
    shutil.rmtree("first")
    assert samebits.evaluate("run", ranks=1).loss == samebits.committed_steps("run")[-1].eval_loss
    assert train({}, 4, config=None).step == 4
