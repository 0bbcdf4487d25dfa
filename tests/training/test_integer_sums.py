"""Integer sums, with and without a delay, on real processes against the reference."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.arithmetic.tree import Span
from samebits.config import Optimizer, Train
from samebits.errors import Refused
from samebits.job import Job
from samebits.models import LoRA
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.log.run_log import RunLog
from tests.training.harness import (
    commit,
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
)
from tests.training.speeds import set_leaf_seconds

MUON = Optimizer("muon", lr=3e-3)
SAVED_SUMS = ["checkpoint.sums=true", "checkpoint.every=1000000"]
LAYOUTS = {
    "one rank": layout_of([1], micro_batch=1),
    "replicas of one host": layout_of([3], micro_batch=1),
    "hosts with TP": layout_of([2, 4, 2], tp=2, micro_batch=1),
    "groups across hosts": layout_of([1, 3, 2], tp=3, micro_batch=1),
    "more replicas than leaves": layout_of([2, 2, 2, 1], micro_batch=1),
}


def integer_job(delay, optimizer=MUON, **train):
    model, data = llama(seq=8, dim=64, layers=2)
    return job_of(model, data, optimizer, **{"batch": 5, **train}, gradients="integer", delay=delay)


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
@pytest.mark.parametrize("precision", ["fp32", "int8"])
@pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
def test_every_layout_equals_the_reference(layout, precision, delay):
    job = integer_job(delay, precision=precision, ramp=((2, 3),), skip=(4,))
    assert sharded(job, layout, range(1, 8)) == reference(job, 7)


@pytest.mark.parametrize("kind", ["adamw", "sgd"])
def test_integer_sums_work_with_every_optimizer(kind):
    job = integer_job(0, Optimizer(kind, lr=3e-3), precision="bf16", leaf_rows=2, batch=6)
    layout = layout_of([2, 2], tp=2, micro_batch=1, threads=2, recompute=True)
    assert sharded(job, layout, range(1, 5)) == reference(job, 4)


@pytest.mark.parametrize("delay", [0, 1])
def test_the_plain_interpreter_agrees(delay):
    job = integer_job(delay, precision="bf16")
    plain, fast = Reference(job, plain=True), Reference(job)
    assert [plain.step().digest for _ in range(4)] == [fast.step().digest for _ in range(4)]


@pytest.mark.parametrize("delay", [0, 1])
def test_a_slow_host_claims_fewer_rows(delay):
    job = integer_job(delay, batch=9)

    def work(worker):
        set_leaf_seconds(worker, 0.4 if worker.rank == 1 else 0.01)
        return take_steps(worker, range(1, 6))

    results = on_workers(job, layout_of([1, 1, 1], micro_batch=1), work)
    assert gather(results) == reference(job, 5)
    rows = np.array([part.record.rows for part in results[0][0]])
    assert (rows.sum(1) == 9).all() and rows[:, 1].sum() < rows[:, [0, 2]].sum(0).min()


def test_with_a_delay_the_next_step_is_computed_while_a_host_is_still_in_this_one():
    """Rank 1 finishes its leaf of step 3 only once rank 0 has begun one of step 4."""
    job = integer_job(1, batch=2)

    def work(worker):
        batch, mesh, told = worker.job.batch, worker.mesh, set()

        def in_turn(step, leaves):
            if (step, worker.rank) in {(3, 1), (4, 0)} - told:
                mesh.send(1 - worker.rank, 0, "begun", [b"."])
            if (step, worker.rank) in {(3, 1), (3, 0)} - told:
                mesh.receive(1 - worker.rank, 0, "begun").wait()
            told.add((step, worker.rank))
            return batch(step, leaves)

        worker.job.batch = in_turn
        if worker.rank == 0:  # or it might leave a step to the other
            worker.compute._claims._dispatcher._others_finish = lambda *_: 0
        return take_steps(worker, range(1, 6))

    assert gather(on_workers(job, layout_of([1, 1], micro_batch=1), work)) == reference(job, 5)


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
@pytest.mark.parametrize("saved", [1, 2, 3])
def test_a_checkpoint_holds_all_that_later_steps_need(tmp_path, saved, delay):
    job = integer_job(delay, precision="bf16")
    expected = reference(job, 6)

    def save(worker):
        take_steps(worker, range(1, saved + 1))
        return worker.state.snapshot().write(open_store(tmp_path), saved, 1)

    shards = on_workers(job, LAYOUTS["hosts with TP"], save)
    checkpoint = commit(job, tmp_path, saved, expected.steps[saved - 1][-1], shards)
    CheckpointReader(open_store(tmp_path), job.spec, checkpoint[1]).check()
    resumed = sharded(
        job, layout_of([2, 1], micro_batch=1), range(saved + 1, 7), checkpoint=checkpoint
    )
    assert resumed == (expected.steps[saved:], expected.blocks)


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_held_out_losses_are_of_the_master_weights(precision):
    job = integer_job(1, precision=precision)
    trainer, expected = Reference(job), []
    for _ in range(4):
        trainer.step()
        expected.append(trainer.evaluate(job.data, 2))
    on_time = Reference(job_of(*llama(seq=8, dim=64, layers=2), batch=5, precision=precision))
    for name, arrays in on_time.arrays.items():
        arrays[0][:] = trainer.arrays[name][0]
    assert on_time.evaluate(job.data, 2) == expected[-1]

    def work(worker):
        parts, found = [], []
        for step in range(1, 5):
            parts.append(worker.step(step))
            found.append(worker.evaluate(job.data, 2))
            assert worker.evaluate(job.data, 2) == found[-1]
        return (parts, take_steps(worker, [])[1]), found

    results, found = zip(*on_workers(job, LAYOUTS["hosts with TP"], work), strict=True)
    assert gather(results) == reference(job, 4)
    assert all(each == expected for each in found)


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
def test_lora_wakes_from_a_gradient_of_zeros(delay):
    model, data = llama(seq=8, dim=64, layers=2)
    train = Train(300, 5, max_tp=8, precision="bf16", gradients="integer", delay=delay)
    job = Job(model, data, train, MUON, lora=LoRA(rank=4))
    found = sharded(job, LAYOUTS["hosts with TP"], range(1, 7))
    assert found == reference(job, 6)
    trainer = Reference(job)
    retried = [bool(trainer.step().metrics) for _ in range(6)]
    assert any(retried) and not any(retried[2 + 2 * delay :])  # only as the first factors wake
    assert all(gradient.any() for gradient in trainer.gradients(7)[2].values())


class Line(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(8, 16), nn.RowLinear(16, 1)

    def forward(self, batch):
        return nn.mse_loss(self.down(self.up(batch["x"])), batch["y"])


def line_job(scale, gradients="integer", wild=None, **train):
    """All rows are alike, so their rounding errors would be too. One target may be `wild`."""
    x, y = np.tile(np.linspace(-1, 1, 8), (256, 1)) * scale, np.full((256, 1), scale)
    train = Train(9, 64, max_tp=2, gradients=gradients, **train)
    if wild is not None:
        y[Job(Line(), {"x": x, "y": y}, train).spec.order(y, Span(130, 131))] = wild
    return Job(Line(), {"x": x, "y": y}, train, Optimizer(lr=1e-4))


@pytest.mark.parametrize("scale", [1e-6, 1.0, 1e6])
def test_sums_are_near_the_tree_s_at_any_scale_and_when_all_leaves_agree(scale):
    rounded, exact = Reference(line_job(scale)), Reference(line_job(scale, "fp32"))
    for step in range(1, 5):
        for name, arrays in exact.arrays.items():
            arrays[0][:] = rounded.arrays[name][0]
        found, expected = (each.gradients(step)[2] for each in (rounded, exact))
        for name in expected:
            error = np.linalg.norm((found[name] - expected[name]).astype(np.float64))
            assert error <= 0.03 * np.linalg.norm(expected[name].astype(np.float64))
        assert not rounded.step().metrics


def test_first_leaves_without_targets_leave_step_1_its_gradient():
    class Masked(Line):
        def forward(self, batch):
            return nn.mse_loss(self.down(self.up(batch["x"])), batch["y"], mask=batch["mask"])

    data = {"x": np.full((8, 8), 1e-7), "y": np.full((8, 1), 1e-7), "mask": np.ones((8, 1), bool)}
    jobs = [Train(9, 4, max_tp=2, gradients=kind) for kind in ("integer", "fp32")]
    data["mask"][Job(Masked(), data, jobs[0]).spec.order(data["y"], Span(0, 2))] = False
    rounded, exact = (Job(Masked(), data, train) for train in jobs)
    found = sharded(rounded, layout_of([2, 2], tp=2, micro_batch=1), range(1, 3))
    assert found == reference(rounded, 2)
    assert found.steps[0][1] == pytest.approx(reference(exact, 1).steps[0][1], rel=0.01, abs=0)


def test_quanta_that_are_far_too_coarse_become_fine_enough():
    trainer = Reference(line_job(1.0))
    trainer.step()
    for arrays in trainer.arrays.values():
        arrays[-1] *= 2.0**18
    trainer._last = None  # or the change would be taken for a corruption
    norms = [trainer.step().grad_norm for _ in range(8)]
    assert norms == pytest.approx([Reference(trainer.job).step().grad_norm] * 8, 0.2)


class Scaled(Line):
    def forward(self, batch):
        return nn.Loss(1 + super().forward(batch).values * batch["scale"])


def fading_job(precision="fp32", delay=0):
    """Step 2 has no gradient. From step 3 on only the first leaf has one, which is rounded away.

    Its spec is an earlier one, since a new run would compute that step again.
    """
    data = {"x": np.tile(np.linspace(-1, 1, 8), (48, 1)), "y": np.ones((48, 1))}
    data["scale"] = np.zeros((48, 1))
    train = Train(10**6, 8, max_tp=2, gradients="integer", precision=precision, delay=delay)
    order = Job(Scaled(), data, train, MUON).spec.order(data["y"], Span(0, 48))
    data["scale"][order[:8]], data["scale"][order[16::8]] = 1, 1e-12
    job = Job(Scaled(), data, train, MUON)
    return job.with_spec(replace(job.spec, uncapped_sums=False))


@pytest.mark.parametrize(("precision", "delay"), [("fp32", 0), ("int8", 1)])
def test_all_ranks_tell_a_gradient_that_is_rounded_away_from_none(precision, delay):
    job = fading_job(precision, delay)
    trainer, sizes = Reference(job), []
    for _ in range(3):
        trainer.step()
        sizes.append(trainer.arrays["up.weight"][-1][:, -1].copy())
    assert (sizes[1] == sizes[0]).all() and (sizes[2] == sizes[1] * np.float32(63 / 64)).all()
    assert sharded(job, layout_of([2, 2], tp=2, micro_batch=1), range(1, 7)) == reference(job, 6)


def test_all_ranks_keep_room_for_the_largest_of_terms_that_cancel():
    class Pairwise(Line):
        def forward(self, batch):
            chosen, rejected = (self.down(self.up(x)) for x in batch["x"].unbind(1))
            return -nn.logsigmoid(chosen - rejected).mean()

    data = {"x": np.random.default_rng(0).normal(size=(256, 2, 8)) * 30}
    job = Job(Pairwise(), data, Train(40, 4, max_tp=2, gradients="integer"))
    assert sharded(job, layout_of([2, 2], micro_batch=1), range(1, 41)) == reference(job, 40)


def test_saved_sums_tell_that_a_gradient_was_rounded_away(tmp_path):
    def stop(record):
        if record.step >= 4:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        samebits.train(fading_job(), tmp_path, ranks=2, overrides=SAVED_SUMS, on_step=stop)
    last = RunLog(open_store(tmp_path)).state.checkpoints[-1]
    assert last.is_increment and last.base == (1, 1)
    samebits.train(fading_job(), tmp_path, ranks=1, until=last.step + 1, overrides=SAVED_SUMS)
    trainer = Reference(fading_job())
    found = [step.digest for step in samebits.committed_steps(tmp_path)]
    assert found == [trainer.step().digest for _ in range(last.step + 1)]


def test_a_second_try_is_in_the_step_s_record():
    job = line_job(1.0, wild=1e12)
    results = on_workers(
        job, layout_of([2, 2], tp=2, micro_batch=1), lambda w: take_steps(w, range(1, 5))
    )
    assert gather(results) == reference(job, 4)
    trainer = Reference(job)
    expected = [trainer.step().metrics for _ in range(4)]
    assert [part.record.metrics for part in results[0][0]] == expected
    assert ["retried/up.weight" in each for each in expected] == [False, False, True, True]


def test_an_infinite_gradient_under_a_finite_loss_reaches_the_totals():
    class Root(Line):
        def forward(self, batch):
            return nn.mse_loss((self.down(self.up(batch["x"])) * 0).sqrt(), batch["y"])

    data = {"x": np.ones((8, 8)), "y": np.ones((8, 1))}
    job = Job(Root(), data, Train(9, 4, max_tp=2, gradients="integer", non_finite="skip"))
    found = sharded(job, layout_of([2, 2], tp=2, micro_batch=1), range(1, 3))
    assert found == reference(job, 2)
    assert [step[:2] for step in found.steps] == [(1.0, None)] * 2


@pytest.mark.parametrize(
    ("train", "optimizer", "problem"),
    [({}, MUON, "train.gradients"), ({"gradients": "integer"}, Optimizer(), "optimizer.kind")],
)
def test_a_delay_is_refused_where_it_was_not_shown_to_be_sound(train, optimizer, problem):
    with pytest.raises(Refused, match=f"train.delay = 1 needs {problem}"):
        job_of(*llama(), optimizer, delay=1, **train)
