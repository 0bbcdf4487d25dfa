"""A second generation of ranks starts from the weights and state that the first left in memory."""

from collections import Counter
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from samebits.cluster.host.state_exchange import StateExchange
from samebits.config import Optimizer, Train
from samebits.job import Job
from samebits.layout.layout import NO_SEAT
from samebits.models import LoRA
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_blocks, read_manifest
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.kept_memory import KeptMemory
from samebits.training.worker import Worker
from samebits.transport.pipes import run_clean
from samebits.zero import buckets
from samebits.zero.partition import Partition
from tests.training.harness import (
    commit,
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    staged,
    take_steps,
)

INTEGER = {"gradients": "integer", "precision": "bf16"}
RECIPES = {
    "tree": {"precision": "bf16"},
    "integer": INTEGER,
    "integer in fp32": {"gradients": "integer"},
    "delayed and partly frozen": {**INTEGER, "delay": 1},
}
THREE = layout_of([2, 2, 2], tp=2, micro_batch=1, seats=(0, 1, 2))
UNEVEN = layout_of([1, 3, 2], micro_batch=1, seats=(0, 1, 2))
TWO = layout_of([2, 2], tp=2, micro_batch=1, seats=(0, 2))


class Counts(NamedTuple):
    """Sums over the second generation's ranks."""

    early_ranks: int
    weights_kept: int
    weights_sent: int
    state_moved: int
    blocks_read: int
    values_left: int  # of the old state, in memory when the new has been checked


def wide_job(recipe):
    model, data = llama(layers=2, dim=64, ffn=768, vocab=1025, tied=False)
    if "frozen" not in recipe:
        return job_of(model, data, batch=6, **RECIPES[recipe])
    train = Train(steps=300, batch=6, max_tp=8, **RECIPES[recipe])
    return Job(model, data, train, Optimizer("muon", lr=3e-3), lora=LoRA(rank=48))


def _two_generations(job, folder, step, before, after, survivors, meddle, _):
    store = open_store(folder)

    def first(host, rank, memory, process):
        worker = Worker(job, before, memory, process)
        worker.state.initialize()
        result = take_steps(worker, range(1, step + 1))
        shards = worker.state.snapshot().write(store, step, 1)
        worker.close()
        return result, shards

    def second(host, rank, memory, process):
        worker, read = Worker(job, after, memory, process), []

        def counting(store, manifest, wanted):
            read.extend(wanted)
            read_blocks(store, manifest, wanted)

        if worker.use_kept_weights(step, may_begin=True):
            worker.begin_early(scored=False)
        exchange, manifest = StateExchange(worker, memory, 0.0), read_manifest(store, checkpoint)
        assert exchange.read(
            step, False, partial(worker.state.loader.read_chain, store, manifest, counting, ())
        )
        assert worker.state.start_if_state_is(checkpoint)
        weights = worker.state.kept_weights
        is_early = host in weights.early_readers
        counts = is_early, *weights.bytes_kept_and_sent(), exchange.peers.nbytes, len(read)
        left = sum(np.count_nonzero(x) for arrays in memory.left.blocks.values() for x in arrays)
        result = take_steps(worker, range(step + 1, step + 4))
        worker.close()
        return result, (*counts, left)

    def run(layout, kept, work, meddle=lambda memories: None):
        memories = [HostMemory(job.spec, layout, *each, True) for each in enumerate(kept)]
        meddle(memories)
        return zip(*spawn.run_ranks(layout.ranks, memories.__getitem__, work), strict=True)

    with patch.dict(vars(buckets), {"OWNER_ELEMENTS": 256, "FLOPS_A_MESSAGE": 0}):
        kept = [KeptMemory() for _ in before.ranks]
        results, shards = run(before, kept, first)
        _, checkpoint = commit(job, folder, step, gather(results).steps[-1][-1], shards)
        kept = [KeptMemory() if place is None else kept[place] for place in survivors]
        for each in kept:
            each.take_over_state(step)
        return tuple(run(after, kept, second, meddle))


def leave_alone(memories):
    pass


def resized(job, folder, before, after, survivors, meddle=leave_alone, step=2):
    """`survivors` has each host's earlier place, or None. The bits must be the reference's."""
    generations = partial(_two_generations, job, folder, step, before, after, survivors, meddle)
    results, counts = run_clean(generations, lambda _: None)
    found, expected = gather(results), reference(job, step + 3)
    assert found.steps == expected.steps[step:] and found.blocks == expected.blocks
    return Counts(*map(sum, zip(*counts, strict=True)))


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_after_a_loss_no_weights_are_sent(tmp_path, recipe):
    counts = resized(wide_job(recipe), tmp_path, THREE, TWO, [0, 2])
    assert counts.weights_kept and not counts.weights_sent and counts.blocks_read
    assert counts.early_ranks == (0 if recipe == "tree" else 4)


@pytest.mark.slow
@pytest.mark.parametrize("step", [2, 3])
def test_a_joiner_in_rank_0_s_place_gets_both_copies_and_the_frozen_weights(tmp_path, step):
    job = wide_job("delayed and partly frozen")
    counts = resized(job, tmp_path, TWO, UNEVEN, [None, 0, 1], step=step)
    assert counts.early_ranks == 5 and counts.weights_sent


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["integer in fp32", "delayed and partly frozen"])
def test_a_joiner_without_a_seat_gets_weights_and_no_state(tmp_path, recipe):
    after = layout_of([2, 2, 2], tp=2, micro_batch=1, seats=(0, 2, NO_SEAT))
    counts = resized(wide_job(recipe), tmp_path, TWO, after, [0, 1, None])
    assert counts.weights_sent and not counts.state_moved and not counts.blocks_read


@pytest.mark.slow
@pytest.mark.parametrize("stages", [None, [[0, 1], [2]]], ids=["one stage", "two stages"])
@pytest.mark.parametrize("recipe", ["integer", "delayed and partly frozen"])
def test_a_full_save_is_whole_although_a_leaver_owns_nothing(tmp_path, recipe, stages):
    """With saved sums a handover takes a step, at which a full save may be due."""
    job = wide_job(recipe)
    layout = staged(job, [1] * 3, stages) if stages else THREE
    layout = replace(layout, seats=(NO_SEAT, 0, 1))

    def save(worker):
        result = take_steps(worker, range(1, 3))
        return result, worker.state.snapshot().write(open_store(tmp_path), 2, 1)

    results, shards = zip(*on_workers(job, layout, save), strict=True)
    assert not any(blocks for _, blocks in results[: layout.ranks[0]])
    checkpoint = commit(job, tmp_path, 2, gather(results).steps[-1][-1], shards)
    found, expected = sharded(job, TWO, range(3, 5), checkpoint=checkpoint), reference(job, 4)
    assert found.steps == expected.steps[2:] and found.blocks == expected.blocks


def tear_host_1(memories):
    weights = memories[1].weight_bytes
    weights[len(weights) // 2 : len(weights) * 5 // 8] = 0x3C


def flip_a_quantum_on_host_1(memories):
    memories[1].weight_bytes[-2] ^= 0x80


@pytest.mark.slow
@pytest.mark.parametrize(
    ("recipe", "meddle"),
    [*((x, tear_host_1) for x in RECIPES), ("integer", flip_a_quantum_on_host_1)],
)
def test_a_damaged_copy_is_not_read_early_and_gets_only_what_differs(tmp_path, recipe, meddle):
    counts = resized(wide_job(recipe), tmp_path, THREE, UNEVEN, [0, 1, 2], meddle)
    assert counts.early_ranks == (0 if recipe == "tree" else 3)
    assert counts.weights_sent < counts.weights_kept / 8
    assert counts.weights_sent or meddle is not tear_host_1


@pytest.mark.slow
def test_with_stages_a_replacement_moves_no_survivor_s_state(tmp_path):
    job = wide_job("integer")
    layout = staged(job, [1] * 5, [[0, 1], [2, 3, 4]])
    counts = resized(job, tmp_path, layout, layout, [0, 1, 2, None, 4])
    assert counts.early_ranks == 4 and counts.blocks_read and not counts.state_moved


def test_a_rank_with_the_same_blocks_keeps_its_state_in_place():
    spec, kept = wide_job("integer").spec, KeptMemory()
    state = HostMemory(spec, THREE, 0, kept, True).state
    for rank in 0, 1:
        state.mark(rank, 5)
        state.spaces[rank][...] = 1
    kept.take_over_state(5)
    with patch("samebits.system.machine.available_memory", lambda: kept.untouched):
        memory = HostMemory(spec, THREE, 0, kept, True)
    memory.left.release_all()
    assert memory.left.blocks and all(space.all() for space in memory.state.spaces.values())


@pytest.mark.parametrize(
    ("states", "gib", "is_kept", "is_tight"),
    [(6, 1, 1, 0), (4, 1, 1, 1), (6, 0, 1, 1), (1, 0, 1, 1), (0.2, 0, 0, 1)],
)
def test_the_new_layout_s_room_decides_how_the_state_is_kept(states, gib, is_kept, is_tight):
    spec, kept = wide_job("integer").spec, KeptMemory()
    state = HostMemory(spec, THREE, 0, kept, True).state
    for rank in 0, 1:
        state.mark(rank, 5)
    free = int(states * sum(space.nbytes for space in state.spaces.values())) + (gib << 30)
    kept.take_over_state(5)
    with patch("samebits.system.machine.available_memory", lambda: kept.untouched + free):
        memory = HostMemory(spec, TWO, 0, kept, True)
    assert (bool(memory.left.blocks), memory.state.is_tight) == (is_kept, is_tight)


def tighten(memories):
    for memory in memories:
        memory.state.is_tight = bool(memory.left.blocks)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["integer in fp32", "delayed and partly frozen"])
def test_in_tight_memory_the_old_state_is_given_back_as_it_moves(tmp_path, recipe):
    resize = wide_job(recipe), THREE, TWO, [0, 2]
    roomy = resized(resize[0], tmp_path / "roomy", *resize[1:])
    tight = resized(resize[0], tmp_path / "tight", *resize[1:], tighten)
    assert tight.state_moved == roomy.state_moved > 0
    assert tight.values_left < roomy.values_left / 2


def test_the_matrices_of_one_home_are_shared_out_for_a_load():
    spec = job_of(*llama(layers=3), Optimizer("muon"), **INTEGER).spec
    usual = HostMemory(spec, THREE, 1).matrices
    stale = {name for name, home in usual.homes.items() if home == 0}
    homes = usual.without(usual.parameters - {name.split("[")[0] for name in stale}).homes
    assert homes.keys() == stale and set(homes.values()) == {0, 1, 2}


def test_many_hosts_share_a_lost_host_s_blocks():
    graph = job_of(*llama(layers=12, dim=512, ffn=3072), **INTEGER).spec.graph

    def owners(seats):
        layout = layout_of([1] * len(seats), seats=tuple(seats))
        owned_by = Partition(graph, layout, buckets.Buckets(graph, layout)).owned_by
        pieces = ((piece, seat) for rank, seat in enumerate(seats) for piece in owned_by(rank))
        return {block.id: seat for piece, seat in pieces for block in piece.blocks}

    before, after = owners(range(16)), owners(range(15))
    heirs = Counter(after[id] for id, seat in before.items() if seat == 15)
    assert max(heirs.values()) < heirs.total() / 2  # Without seats, one host gets them all.


def tighten_host_1(memories):
    memories[1].state.is_tight = True


@pytest.mark.slow
@pytest.mark.parametrize(("after", "survivors"), [(TWO, [0, 2]), (UNEVEN, [0, 1, 2])])
def test_one_host_in_tight_memory_changes_no_bit(tmp_path, after, survivors):
    job = wide_job("delayed and partly frozen")
    assert resized(job, tmp_path, THREE, after, survivors, tighten_host_1).state_moved
