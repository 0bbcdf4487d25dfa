"""Ranks are killed after so many terms, and other layouts finish the step from their sums."""

import os
import random
import threading
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from samebits import Unavailable, nn
from samebits.config import Optimizer, Train
from samebits.graph.cuts import Cuts
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.layout.stages import stages_of
from samebits.models import LoRA
from samebits.models.llama import Llama
from samebits.reference.trainer import Reference
from samebits.results import digest
from samebits.system import shared
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.kept_leaves.ledger import Closed
from samebits.training.kept_leaves.offers import Offer, combine, usable
from samebits.training.kept_leaves.sealing import Sealer
from samebits.training.worker import Worker
from samebits.transport.pipes import run_clean
from samebits.zero import buckets
from samebits.zero.integer import coding, reduce_scatter
from tests.processes import wait_for
from tests.training.harness import job_of, layout_of, llama, staged
from tests.training.speeds import even_claims
from tests.training.test_experts import sparse_job
from tests.training.test_integer_sums import MUON, Line, fading_job, line_job

STEP = 3  # the one that is cut short
LAYOUTS = [
    layout_of([1, 1, 1], micro_batch=1),
    layout_of([4, 2], tp=2, micro_batch=1),
    layout_of([3], tp=3, micro_batch=1, recompute=True),
    layout_of([2, 1], micro_batch=1),
]


class Cut(NamedTuple):
    """A generation that ends once it has added this `part` of a step's terms.

    The `lost` hosts keep nothing, the `wrong` host computes with a changed weight, and the `late`
    one pauses in its first leaf until the others have added that part. If it `is_even`, every
    replica gets leaves of `STEP`, however fast each has seemed so far. Only if it `reduces` does
    the step get past its first try's passes.
    """

    layout: Layout
    part: float
    lost: tuple = ()
    wrong: int | None = None
    room: int = 2**30
    late: int | None = None
    is_even: bool = False
    reduces: bool = False


class Measured(Llama):
    def forward(self, batch):
        nn.metric("token", batch["inputs"], batch["mask"])
        return super().forward(batch)


def small_job(delay=0, precision="bf16"):
    model, data = llama(layers=3)
    rule = Optimizer("muon", lr=3e-3) if delay else None
    train = {"gradients": "integer", "precision": precision, "delay": delay}
    return job_of(Measured(model.config), data, rule, **train)


def bursting_job(delay):
    """`STEP` saturates."""
    data = {"x": np.tile(np.linspace(-1, 1, 8), (48, 1)), "y": np.ones((48, 1))}
    train = Train(9, 8, max_tp=2, gradients="integer", delay=delay)
    spec = Job(Line(), data, train, MUON).spec
    data["y"][spec.order(data["y"], spec.rows(STEP))] = 1e12
    return Job(Line(), data, train, MUON)


def at_the_step(job, layout, memory, process):
    worker = Worker(job, layout, memory, process)
    worker.initialize()
    for step in range(1, STEP):
        worker.step(step, scored=step == STEP - 1)  # so that none of STEP is done ahead
    worker.take_kept_leaves()
    return worker


def memories_for(job, layout, sealed):
    """Where the sums lie doesn't matter to their owners, so the hosts get them in turn."""
    hosts = range(len(layout.ranks))
    memories = [HostMemory(job.spec, layout, host, keeps_state=True) for host in hosts]
    for host, memory in enumerate(memories):
        memory.sealed = sealed[host :: len(hosts)]
    return memories


def cut_short(job, cut, generation, sealed):
    """Returns what its surviving hosts seal."""
    layout, graph = cut.layout, job.spec.graph
    memories = memories_for(job, layout, sealed)
    ranks = [(x.integers.progress, rank) for x in memories for rank in layout.ranks_on(x.host)]
    enough = cut.part * graph.leaves * len(graph.uses) * layout.tp
    before = shared.array(len(ranks), np.int64)  # each rank's terms in earlier steps
    before.fill(2**40)
    closed = shared.array(len(ranks), np.int64)  # whether each rank is done with STEP

    def has_enough():
        return sum(progress.done(rank) for progress, rank in ranks) - before.sum() >= enough

    def is_over():
        # Others can be far into the next step while a replica still has a leaf of this one.
        return has_enough() and (cut.part <= 1 or closed.all())

    def work(host, rank, memory, process):
        worker, begin = at_the_step(job, layout, memory, process), memory.integers.progress.begin
        before[rank] = memory.integers.progress.done(rank)
        worker.all_flags(0)  # so that no term is added before all have counted theirs

        def begin_unless_over(rank):
            if host == cut.late:
                wait_for(has_enough, "the other hosts' terms")
            if is_over():
                memory.integers.progress.pause()
            begin(rank)

        def note_and_tell(note, write=worker.compute._note):
            write(note)
            closed[rank] |= isinstance(note, Closed)

        memory.integers.progress.begin = begin_unless_over
        worker.compute._note = note_and_tell
        if not cut.reduces:
            worker.compute.reduce = lambda *_: threading.Event().wait()
        if host == cut.wrong:
            worker.weights()[memory.stage.held[-1].name].reshape(-1).view("u2")[1] ^= 64
        threading.Thread(target=worker.step, args=[STEP], daemon=True).start()
        wait_for(is_over, "the cut")
        for progress, _ in ranks:  # or a partner could begin a term after this rank has ended
            progress.pause()
        wait_for(lambda: all(each.is_between_terms(x) for each, x in ranks), "the terms in hand")

    with even_claims() if cut.is_even else nullcontext():
        spawn.run_ranks(layout.ranks, memories.__getitem__, work)
    found = []
    for memory in (each for each in memories if each.host not in cut.lost):
        notes = {rank: ledger.read() for rank, ledger in memory.ledgers.items()}
        sealer = Sealer(job.spec, layout, memory, notes)
        found += filter(
            None, (sealer.seal(step, generation, cut.room) for step in (STEP, STEP + 1))
        )
    # Only a process with one thread forks, and so hands these sums to the next ranks.
    wait_for(lambda: len(os.listdir("/proc/self/task")) == 1, "the sealers' threads to end")
    return found


def _through(job, cuts, layout, _):
    def work(host, rank, memory, process):
        worker = at_the_step(job, layout, memory, process)
        parts = [worker.step(step) for step in range(STEP, STEP + 3)]
        worker.close()
        return parts

    sealed = []
    with (  # many buckets, and several parcels for each parameter
        patch.dict(vars(buckets), {"OWNER_ELEMENTS": 256, "FLOPS_A_MESSAGE": 0}),
        patch.object(coding, "AT_ONCE", 1000),
        patch("samebits.training.kept_leaves.sealing.AT_ONCE", 1000),
    ):
        for generation, cut in enumerate(cuts, 1):
            sealed += cut_short(job, cut, generation, sealed)
        return spawn.run_ranks(layout.ranks, memories_for(job, layout, sealed).__getitem__, work)


def _through_small_outboxes(*arguments):
    with (
        patch("samebits.zero.integer.memory.OUTBOX_BYTES", 0),
        patch("samebits.zero.integer.memory._OUTBOX_SLACK", 3000),
        patch.object(reduce_scatter, "_MOST_COPIED_BYTES", 100),
    ):
        return _through(*arguments)


def leaves_computed(job, cuts, layout, through=_through):
    """By `layout` after the cuts, in `STEP` and the next. Their records must be the reference's."""
    results = run_clean(partial(through, job, cuts, layout), lambda _: None)
    trainer, computed = Reference(job), []
    expected = [trainer.step() for _ in range(STEP + 2)][STEP - 1 :]
    alike = {"seconds": 0.0, "compute": (), "rows": (), "kept_rows": 0}
    for parts, right in zip(zip(*results, strict=True), expected, strict=True):
        total = digest.finish(digest.add_encoded(part.partial_digest for part in parts))
        assert replace(parts[0].record, digest=total, **alike) == replace(right, **alike)
        record, batch = parts[0].record, job.spec.graph.batch
        assert sum(record.rows) == batch * len(layout.pipeline)
        assert all(record.compute[host] for host, rows in enumerate(record.rows) if rows)
        computed.append(batch - (record.kept_rows or 0))
    return computed[:2]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_any_layout_finishes_a_step_that_two_others_began(seed):
    choose = random.Random(seed)
    job = small_job(seed % 2, ("fp32", "bf16", "int8")[seed % 3])
    first, second, last = choose.sample(LAYOUTS, 3)
    cuts = [Cut(first, choose.uniform(0.35, 0.5)), Cut(second, choose.uniform(0.1, 0.4))]
    assert leaves_computed(job, cuts, last)[0] < job.spec.graph.leaves


@pytest.mark.slow
def test_the_leaf_in_hand_is_computed_again_and_the_finished_ones_are_not():
    job = sparse_job("integer", seq=4)
    spanning = layout_of([3, 0, 1], tp=2, micro_batch=1)
    assert leaves_computed(job, [Cut(LAYOUTS[2], 7.5 / 11)], spanning) == [4, 11]


@pytest.mark.slow
@pytest.mark.parametrize("stages", [False, True])
def test_with_a_delay_sums_that_were_sent_and_written_over_are_kept_too(stages):
    job = small_job(delay=1)
    layout = staged(job, [2, 2, 2], [[0], [1, 2]], tp=2) if stages else LAYOUTS[1]
    this, following = leaves_computed(job, [Cut(layout, 1.6)], layout if stages else LAYOUTS[0])
    assert this == 0 and following < job.spec.graph.leaves


@pytest.mark.slow
def test_a_late_host_s_sums_are_kept_beside_the_next_step_s():
    job, cuts = small_job(delay=1), [Cut(LAYOUTS[1], 1.6, late=1, is_even=True)]
    this, following = leaves_computed(job, cuts, LAYOUTS[0])
    assert this == 0 and following < job.spec.graph.leaves


@pytest.mark.slow
def test_sums_that_overflowed_their_outboxes_are_computed_again():
    job, cuts = small_job(delay=1), [Cut(LAYOUTS[1], 1.6, is_even=True)]
    assert leaves_computed(job, cuts, LAYOUTS[0], _through_small_outboxes)[0] > 0


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
def test_a_host_keeps_nothing_if_only_some_of_its_sums_fit(delay):
    cut = Cut(LAYOUTS[1], 0.6 + delay, room=2500)  # under a bit for each value
    assert leaves_computed(small_job(delay), [cut], LAYOUTS[0]) == [11, 11]


def _through_step_5(*arguments):
    with patch.dict(globals(), STEP=5):
        return _through(*arguments)


@pytest.mark.slow
def test_leaves_are_kept_through_a_stage_that_has_only_frozen_weights():
    """Steps 3 and 4 have second tries, since LoRA's first factors get their first gradients."""
    train = Train(300, 11, max_tp=8, gradients="integer", delay=1)
    job = Job(*llama(layers=2), train, Optimizer("muon"), lora=LoRA(rank=4))
    layout = staged(job, [1, 1], [[0], [1]], nodes=[min(Cuts(job.spec.graph).legal)])
    assert not stages_of(job.spec.graph, layout)[0].summed
    with patch.dict(globals(), STEP=5):
        assert leaves_computed(job, [Cut(layout, 0.7)], layout, _through_step_5)[0] < 11


def test_a_kept_leaf_whose_gradient_was_rounded_away_moves_the_quanta():
    job, layout = fading_job(), layout_of([2], tp=2, micro_batch=1)
    assert leaves_computed(job, [Cut(layout, 1.0)], LAYOUTS[0])[0] < job.spec.graph.leaves


def test_a_kept_leaf_s_saturation_is_in_the_record():
    job, layout = line_job(1.0, wild=1e12), layout_of([2, 2], tp=2, micro_batch=1)
    job = job.with_spec(replace(job.spec, uncapped_sums=False))
    trainer = Reference(job)
    assert [trainer.step() for _ in range(STEP)][-1].saturated
    assert leaves_computed(job, [Cut(layout, 1.0)], LAYOUTS[0])[0] < job.spec.graph.leaves


@pytest.mark.parametrize("part", [0.5, 1.0])
def test_a_kept_leaf_that_saturated_has_every_leaf_computed_again(part):
    job, layout = line_job(1.0, wild=1e12), layout_of([2, 2], tp=2, micro_batch=1)
    assert leaves_computed(job, [Cut(layout, part)], LAYOUTS[0])[0] == job.spec.graph.leaves


@pytest.mark.parametrize("delay", [0, 1])
def test_no_sums_are_kept_that_a_second_try_has_written_over(delay):
    job = bursting_job(delay)
    cut = Cut(layout_of([2, 2], tp=2, micro_batch=1), 1.5 + delay, reduces=True)
    assert leaves_computed(job, [cut], LAYOUTS[0]) == [job.spec.graph.leaves] * 2


def test_a_second_try_leaves_the_next_step_its_kept_leaves():
    job, layout = bursting_job(delay=1), layout_of([2, 2], tp=2, micro_batch=1)
    first, second = leaves_computed(job, [Cut(layout, 1.5)], LAYOUTS[0])
    assert second < first == job.spec.graph.leaves


@pytest.mark.parametrize("seed", range(4))
def test_stages_finish_a_step_after_two_losses(seed):
    choose, job = random.Random(seed), small_job(delay=seed % 2)
    layout = staged(job, [1] * 6, [[0, 1], [2, 3], [4, 5]])
    cuts = [Cut(layout, part, lost=(choose.randrange(6),)) for part in (0.6, 0.3)]
    leaves_computed(job, cuts, staged(job, [1, 2, 1, 1], [[0], [1], [2, 3]]))


def test_leaves_that_passed_only_through_survivors_are_not_computed_again():
    job = small_job()
    cut = Cut(staged(job, [1, 1, 1], [[0], [1, 2]]), 1.0, lost=(2,), is_even=True)
    assert 0 < leaves_computed(job, [cut], staged(job, [1, 1], [[0], [1]]))[0] < 11


@pytest.mark.parametrize("wrong", [0, 1])
@pytest.mark.parametrize("is_lost", [False, True])
def test_one_stage_s_sums_do_not_count_if_another_sent_it_wrong_values(wrong, is_lost):
    job = small_job()
    layout = staged(job, [1, 1], [[0], [1]])
    with pytest.raises(Unavailable, match=f"Stage {1 - wrong} received other values for leaf"):
        leaves_computed(job, [Cut(layout, 0.6, (wrong,) * is_lost, wrong)], layout)


def offer(source, terms, passed=(), stage=0, stages=1, built_on=()):
    terms = {leaf: bytes([uses]) for leaf, uses in terms.items()}
    return Offer(source, STEP, built_on, stage, stages, (0,), 7, (0,), terms, dict.fromkeys(passed))


def test_an_offer_is_refused_if_any_of_its_terms_is_counted_already():
    old, new = offer((1, 0), {0: 0b11, 1: 0b01}), offer((2, 0), {1: 0b11}, built_on=((1, 0),))
    assert usable([old, new, new], {0: 7}) == [new]


def test_an_offer_that_the_last_generation_went_without_stays_out():
    old, new = offer((1, 0), {0: 0b11}), offer((2, 0), {1: 0b11})
    assert usable([old, new], {0: 7}) == [new]


def test_a_leaf_is_not_finished_until_one_generation_has_passed_it_through_all_stages():
    first = offer((1, 0), {0: 0b10}, [0], stage=0, stages=2)
    last = offer((2, 1), {0: 0b01}, [0], stage=1, stages=2)
    assert not combine([last, first], 2).finished
    assert combine([last, offer((2, 0), {}, [0], stages=2), first], 2).finished == {0}
