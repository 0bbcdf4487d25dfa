"""A plan counts what a feed's function takes to generate, and a layout leaves room for it."""

import numpy as np
import pytest

import samebits
from samebits.models.llama import Llama, LlamaConfig

SEQ, LAYERS, DIM = 1024, 8, 256
CACHES = 32 * SEQ * LAYERS * 2 * DIM * 4  # keys and values in fp32


def planned(gib):
    rows = np.ones((2, SEQ), int)
    feed = samebits.Feed(print, {"inputs": rows, "targets": rows, "mask": rows > 0})
    model = Llama(LlamaConfig(dim=DIM, layers=LAYERS, heads=4, ffn=512, vocab=256))
    train = samebits.Train(steps=1, batch=32, precision="fp32")
    job = samebits.Job(model, feed, train, samebits.Optimizer(lr=1e-3))
    return samebits.plan(job, ranks=4, memory=gib).now


@pytest.mark.slow
def test_the_sampler_is_counted_and_gets_room_but_refuses_no_job():
    roomy = planned(64)
    assert CACHES < roomy.memory["sampler"] < 2 * CACHES
    needed = sum(roomy.memory.values())
    assert planned(needed / 2**30).most_memory <= 0.95 * needed
    without = (needed - roomy.memory["sampler"]) / 0.94
    assert planned(without / 2**30).layout.ranks == roomy.layout.ranks
