import numpy as np

from samebits.graph.blocks import Block
from samebits.results import digest


def test_blocks_hashed_together_give_the_sum_of_their_own_hashes():
    edges = [(0, 5), (5, 10), (10, 12)]
    blocks = [Block(at, "weight", at, a, b) for at, (a, b) in enumerate(edges)]
    random = np.random.default_rng(0)
    arrays = [random.random(shape, np.float32) for shape in ((12, 3, 7), (12, 3, 7), (12, 2))]
    alone = (digest.of_block(x, [each[x.start : x.stop] for each in arrays]) for x in blocks)
    assert digest.of_blocks(blocks, arrays).tobytes() == digest.add(alone).tobytes()
