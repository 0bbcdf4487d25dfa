import math
from itertools import pairwise

import numpy as np
import pytest

from samebits.graph.blocks import BLOCK_ELEMENTS, blocks_of
from samebits.reference.trainer import Reference
from samebits.results import digest
from tests.jobs import small_job


@pytest.mark.parametrize("vocab", [257, 50_257])
def test_blocks_tile_each_parameter_and_stay_inside_grain_slices(vocab):
    graph = small_job(model__vocab=vocab).graph
    blocks = blocks_of(graph)
    ids = [block.id for each in blocks.values() for block in each]
    assert ids == list(range(len(ids)))
    for info in graph.parameters:
        own = blocks[info.name]
        assert (own[0].start, own[-1].stop) == (0, info.shape[0])
        assert all(a.stop == b.start for a, b in pairwise(own))
        slice_rows = info.shape[0] // graph.grain if info.split else info.shape[0]
        for block in own:
            assert block.start // slice_rows == (block.stop - 1) // slice_rows
            assert 0 < (block.stop - block.start) * math.prod(info.shape[1:]) <= BLOCK_ELEMENTS


def test_the_digest_ignores_the_order_of_blocks_and_nothing_else():
    reference = Reference(small_job())
    reference.step()
    state = reference.state()

    def of(blocks):
        return digest.finish(digest.add(digest.of_block(*block) for block in blocks))

    (first, a), (second, b), *rest = state
    seen = {of(state), of([(first, b), (second, a), *rest]), of(state[1:]), of([*state, state[0]])}
    assert of(state[::-1]) == reference.digest()
    for array in state[-1][1]:
        array.reshape(-1).view(np.uint32)[-1] ^= 1
        seen.add(of(state))
    assert len(seen) == 4 + len(state[-1][1])


def test_the_reference_gives_the_same_bits_when_it_must_cut_the_batch(monkeypatch):
    job = small_job(model__tied=True, model__dropout=0.1)
    whole = Reference(job)
    monkeypatch.setattr("samebits.reference.footprint._ACTIVATION_BYTES", 1)
    cut = Reference(job)
    assert [cut.step().digest for _ in range(3)] == [whole.step().digest for _ in range(3)]
