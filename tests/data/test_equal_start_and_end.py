import numpy as np
import pytest

import samebits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The start token ends a document.")
def test_a_start_token_that_is_also_the_end_token_stays_with_its_text(tmp_path):
    np.save(tmp_path / "t.npy", np.array([0, 5, 6, 0, 0, 7, 8, 0], np.uint16))
    row = samebits.Tokens(tmp_path / "t.npy", seq=7, vocab=9, documents=0).read(np.arange(1))
    assert row["documents"][0, 4] == row["documents"][0, 5]
