"""A mask may take whole documents out of the targets."""

import numpy as np
import pytest

import samebits
from samebits.data.new_files import require_sound_files


@pytest.mark.xfail(strict=True, raises=samebits.Refused, reason="They are taken for prompts.")
def test_documents_without_targets_are_not_taken_for_chats(tmp_path):
    np.save(tmp_path / "a.npy", np.tile([1, 2, 3, 9], 1000))
    np.save(tmp_path / "a.mask.npy", (np.random.default_rng(0).random(1000) > 0.4).repeat(4))
    options = {"mask": tmp_path / "a.mask.npy", "seq": 8, "vocab": 10, "documents": 9}
    require_sound_files([samebits.Tokens(tmp_path / "a.npy", **options)])
