"""The memory for activations and weights passes from one generation of ranks to the next."""

import pytest

from samebits.results import digest
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.kept_memory import KeptMemory
from samebits.training.worker import Worker
from tests.training.harness import job_of, layout_of, llama


def everything(memory):
    return [*memory.arenas.values(), *(x.activations.expected for x in memory.groups.values())]


def dirtied(spec, layout):
    kept = KeptMemory()
    memory = HostMemory(spec, layout, 0, kept)
    for array in [*everything(memory), memory.weight_bytes]:
        array[...] = 0xFF
    return kept


def test_a_resize_keeps_only_the_pages_that_the_host_needs_again():
    spec = job_of(*llama(seq=64), batch=8).spec

    def kept_after(layout, host=0):
        kept = dirtied(spec, layout_of([2, 2], tp=2, micro_batch=4))
        return [(x == 0xFF).mean() for x in everything(HostMemory(spec, layout, host, kept))]

    assert kept_after(layout_of([2], tp=2, micro_batch=4)) == [1] * 3
    assert all(0.5 <= x < 0.6 for x in kept_after(layout_of([2] * 4, tp=2, micro_batch=4)))
    assert kept_after(layout_of([2], tp=1, micro_batch=4)) == [0] * 2


def test_the_weights_are_kept_if_the_host_had_the_whole_copy_and_will_again():
    spec, whole = job_of(*llama()).spec, layout_of([2, 2], tp=2)
    half = layout_of([1, 1], tp=2)

    def is_kept(before, after, step=5):
        kept = dirtied(spec, before)
        kept.take_over_state(step)
        memory = HostMemory(spec, after, 0, kept)
        return memory.has_kept_weights and (memory.weight_bytes == 0xFF).all()

    assert is_kept(whole, layout_of([3, 1, 1]))
    assert not is_kept(whole, whole, step=0)
    assert not is_kept(whole, half)
    assert not is_kept(half, whole)


@pytest.mark.slow
def test_what_the_last_generation_left_changes_no_bit():
    job, layout = job_of(*llama(seq=16), batch=4), layout_of([2], tp=2, micro_batch=2)

    def work(host, rank, memory, process):
        worker = Worker(job, layout, memory, process)
        worker.state.initialize()
        part = worker.step(1).partial_digest
        worker.close()
        return part

    def step(kept):
        parts = spawn.run_ranks([2], lambda _: HostMemory(job.spec, layout, 0, kept()), work)
        return digest.finish(digest.add_encoded(parts))

    assert step(lambda: dirtied(job.spec, layout)) == step(KeptMemory)
