"""Members' plans, checked for races in every order that their waits allow, without running them."""

from itertools import combinations, product
from typing import NamedTuple

import numpy as np
import pytest

from samebits.calls.group import MOST_AHEAD, GroupRank
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime import program
from samebits.runtime.passes import allocate, divide, scheduling
from samebits.tensor_parallel import barriers, grid, linear
from tests.nn import harness
from tests.nn.test_random_models import LENGTH, VOCAB, Random


class Touch(NamedTuple):
    arrivals: int  # that its member has made before it
    waits: int
    writes: bool
    array: np.ndarray


def touches(plan, memory):
    arrivals = waits = 0
    for call in plan.calls:
        arrivals += call.function is barriers.arrive
        waits += call.function is barriers.wait
        assert 0 <= arrivals - waits <= MOST_AHEAD
        for view in call.views():
            if view.buffer.root.shared:
                array = view.on(memory[plan.shared.offsets[view.buffer.root] :])
                yield Touch(arrivals, waits, view.writes, array)
    assert arrivals == waits


def plans_of(model, tp, recompute=False, length=LENGTH, precision="bf16"):
    batch = harness.token_batch(8, length, VOCAB)
    graph = harness.trace(model, batch, precision=precision, max_tp=4)
    seats = (GroupRank(tp, member, True) for member in range(tp))
    return [
        scheduling.schedule(program._for_training(graph, 8, seat, recompute).b) for seat in seats
    ]


def races(*arguments, **options):
    plans = plans_of(*arguments, **options)
    memory = np.zeros(plans[0].shared.scratch_bytes, np.uint8)
    members = [list(touches(plan, memory)) for plan in plans]
    assert all(members)
    return sum(
        (x.writes or y.writes)
        and x.waits <= y.arrivals
        and y.waits <= x.arrivals
        and np.shares_memory(x.array, y.array)
        for pair in combinations(members, 2)
        for x, y in product(*pair)
    )


def model_of(seed):
    if seed < 4:
        return Llama(LlamaConfig(16, 2, 4, 32, VOCAB, kv_heads=1 + seed % 2))
    return GPT2(GPT2Config(16, 2, 4, VOCAB, LENGTH)) if seed < 6 else Random(seed)


@pytest.mark.parametrize("seed", range(20))
def test_a_wait_lies_between_a_write_and_any_other_members_touch(seed, monkeypatch):
    if seed % 2:  # products are pooled, and cut both ways
        monkeypatch.setattr(linear, "_PARTIAL_SUM_BYTES", 10**6)
        monkeypatch.setattr(divide, "TILE_COLUMNS", 3)
        monkeypatch.setattr(grid, "TILE_COLUMNS", 3)
        monkeypatch.setattr(grid, "_COLUMN_CUT_LINES", -(10**6))
    assert races(model_of(seed), 2 if seed % 3 else 4, recompute=seed % 4 > 1) == 0


@pytest.mark.parametrize("kv_heads", [1, 4])
@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("precision", ["int8", "int8-full"])
def test_ranks_that_share_panels_have_no_race_either(kv_heads, recompute, precision):
    model = Llama(LlamaConfig(256, 1, 4, 512, VOCAB, kv_heads=kv_heads))
    assert races(model, 4, recompute, length=64, precision=precision) == 0


@pytest.mark.parametrize("precision", ["int8", "int8-full"])
def test_a_layer_with_packed_products_has_ten_waits(precision):
    def waits(layers):
        model = Llama(LlamaConfig(1024, layers, 8, 2048, VOCAB, kv_heads=4))
        plan = plans_of(model, 4, length=256, precision=precision)[0]
        return sum(call.function is barriers.wait for call in plan.calls)

    assert waits(3) - waits(2) == 10


def test_a_place_that_is_reused_one_wait_too_early_is_found(monkeypatch):
    places = allocate.reusing

    def hasty(lives):
        return places({x: (first, max(first, last - 1)) for x, (first, last) in lives.items()})

    monkeypatch.setattr(allocate, "reusing", hasty)
    assert races(model_of(0), 2)
