from itertools import combinations

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from samebits.calls.views import Buffer
from samebits.runtime.passes import allocate
from samebits.runtime.program import activation_bytes
from tests.training.harness import job_of, llama


@given(st.lists(st.tuples(st.integers(0, 5000), st.integers(0, 12), st.integers(0, 12))))
@pytest.mark.parametrize(
    "place", [allocate.reusing, allocate._from_both_ends, allocate._largest_first]
)
def test_buffers_that_are_needed_at_once_never_overlap(place, drawn):
    lives = {Buffer(size, np.dtype("u1")): (min(ends), max(ends)) for size, *ends in drawn}
    offsets, top = place(lives)
    assert all(offsets[x] % 64 == 0 and 0 <= offsets[x] <= top - x.nbytes for x in lives)
    for x, y in combinations(lives, 2):
        if max(lives[x][0], lives[y][0]) <= min(lives[x][1], lives[y][1]):
            assert offsets[x] + x.nbytes <= offsets[y] or offsets[y] + y.nbytes <= offsets[x]


def test_a_transformers_activations_leave_next_to_no_holes(monkeypatch):
    place, wasted = allocate.reusing, []

    def noting(lives):
        offsets, top = place(lives)
        fullest = max(
            sum(x.nbytes for x, (first, last) in lives.items() if first <= moment <= last)
            for moment, _ in lives.values()
        )
        wasted.append(top / fullest - 1)
        return offsets, top

    monkeypatch.setattr(allocate, "reusing", noting)
    shape = {"dim": 1024, "heads": 16, "kv_heads": 4, "head_dim": 64, "ffn": 2816, "vocab": 32000}
    model = llama(seq=1024, rows=2, layers=4, dropout=0.0, **shape)
    activation_bytes(job_of(*model, precision="bf16").spec.graph, 1, tp=8)
    assert len(wasted) >= 2 and max(wasted) < 0.02
