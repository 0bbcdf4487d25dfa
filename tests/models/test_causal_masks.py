"""Rows may carry the mask that a causal model applies anyway, as Megatron's datasets do."""

import numpy as np
import pytest

from samebits import Job, Refused, Train
from samebits.job.padding import require_plain_rows
from samebits.models.llama import Llama, LlamaConfig

IDS = np.arange(20).reshape(4, 5) % 11
SEEN = np.tri(5, dtype=bool)
FORMS = {
    "seen": lambda seen: seen,
    "hidden": lambda seen: ~seen,
    "added": lambda seen: np.where(seen, 0, -1e9).astype(np.float32),
}


def check(mask):
    data = {"inputs": IDS, "targets": IDS, "attention_mask": np.tile(mask, (4, 1, 1, 1))}
    require_plain_rows(Job(Llama(LlamaConfig(8, 1, 2, 8, 11)), data, Train(1, 2)))


@pytest.mark.parametrize("form", FORMS)
def test_it_is_accepted_unless_it_hides_more(form):
    check(FORMS[form](SEEN))
    with pytest.raises(Refused, match="attention_mask"):
        check(FORMS[form](SEEN & ~np.tri(5, k=-3, dtype=bool)))


def test_a_bias_for_earlier_tokens_is_no_such_mask():
    with pytest.raises(Refused, match="attention_mask"):
        check(SEEN * np.arange(1, 6, dtype=np.float32))
