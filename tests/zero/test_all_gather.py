"""The order that weights leave in, a flipped bit in one, and a NaN on one rank."""

import time

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Diverged, NonFinite
from samebits.store import open_store
from samebits.zero.all_gather import MESSAGE_BYTES, runs_of_buckets
from tests.training.harness import (
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    sharded,
    take_steps,
)
from tests.training.spot_checks.test_checks import LATE


def test_ten_hosts_send_in_bulk_what_is_needed_first_each_to_its_next_host_first():
    job, hosts = job_of(*llama(layers=3), batch=10), 10

    def work(worker):
        send, sent = worker.mesh.send, {"weights": [], "gradients": []}

        def noting(peer, step, op, buffers, bulk=False, **more):
            kind, _, bucket = op.partition(" ")
            if bulk and step == 2 and kind in sent:
                bucket = bucket or int.from_bytes(buffers[0][:4], "little")  # a gradient's label
                sent[kind].append((int(bucket), (peer - worker.rank) % hosts))
            return send(peer, step, op, buffers, bulk, **more)

        worker.mesh.send = noting
        return take_steps(worker, [1, 2, 3]), sent

    results, sents = zip(*on_workers(job, layout_of([1] * hosts), work), strict=True)
    assert gather(results) == reference(job, 3)
    for sent in sents:
        assert min(map(len, sent.values())) > 2 * hosts
        assert sent["weights"] == sorted(sent["weights"], key=lambda each: (-each[0], each[1]))
        assert sent["gradients"] == sorted(sent["gradients"])


def test_small_buckets_share_a_message_once_forward_has_work_to_go_on_with():
    def lengths(bucket_bytes, owners):
        runs = runs_of_buckets([bucket_bytes] * 48, owners)
        assert [bucket for run in runs for bucket in run] == list(reversed(range(48)))
        return list(map(len, runs))

    assert lengths(1000, 4) == [1, 1, 1, 1, 2, 3, 4, 6, 6, 6, 6, 6, 5]
    assert lengths(2 * MESSAGE_BYTES, 4) == [1, 1, 1, 1] + [2] * 22
    assert lengths(4 * MESSAGE_BYTES, 4) == [1] * 48
    assert runs_of_buckets([], 4) == []


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_weights_that_share_messages_change_no_bit(precision):
    """Host 0 has only one `tp_rank`, so it needs other pieces than the rest."""
    job = job_of(*llama(layers=12, dim=48), precision=precision, batch=4)

    def work(worker):
        messages = [
            message for each in worker._copies.all_gathers[0]._receives for _, message in each
        ]
        return take_steps(worker, [1, 2, 3]), {len(each.buckets) for each in messages}

    results, lengths = zip(*on_workers(job, layout_of([1, 3, 2], tp=2), work), strict=True)
    assert gather(results) == reference(job, 3) and max(lengths[0]) > 1


def flip(worker, name, row, mask=1):
    worker.weights()[name][row : row + 1].reshape(-1).view(np.uint16)[1] ^= mask


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize("name", ["blocks.0.mlp.up.weight", "norm.weight"])
@pytest.mark.parametrize("rank", [0, 2], ids=["host 0", "host 1"])
def test_a_flipped_bit_stops_the_step_that_used_it(precision, name, rank):
    """On one host the row is its own, and on the other it was received."""
    job = job_of(*llama(), precision=precision)

    def fault(worker, step):
        if (worker.rank, step) == (rank, 3):
            flip(worker, name, 0)

    with pytest.raises(Diverged, match=f"Host {rank // 2}'s copy of {name} changed"):
        sharded(job, layout_of([2, 2]), range(1, 4), fault)


def test_a_flip_that_makes_a_nan_is_reported_as_a_flip():
    def fault(worker, step):
        if worker.rank == 0:
            worker.weights()["norm.weight"][0] = np.nan

    with pytest.raises(Diverged, match=r"norm\.weight"):
        sharded(job_of(*llama()), layout_of([3]), range(1, 2), fault)


@pytest.mark.parametrize("before", [True, False])
def test_a_flip_just_before_a_snapshot_or_its_copy_is_not_saved(tmp_path, before):
    def work(worker):
        worker.step(1)
        if before:
            flip(worker, "embed.weight", 200)
        snapshot = worker.state.snapshot()
        if not before:
            flip(worker, "embed.weight", 200)
        snapshot.write(open_store(tmp_path), 1, 1)

    with pytest.raises(Diverged, match=r"embed\.weight"):
        on_workers(job_of(*llama()), layout_of([1]), work)
    assert not list(tmp_path.rglob("*.shard"))


@pytest.mark.parametrize("where", ["copy", "master"])
def test_a_flip_in_a_frozen_weight_is_found(tmp_path, where):
    model, data = llama(tied=False)
    dict(model.named_parameters())["embed.weight"].requires_grad = False

    def work(worker):
        worker.step(1)
        if where == "copy":
            flip(worker, "embed.weight", 0)
            worker.step(2)
        else:
            blocks = worker.optimizer.blocks()
            next(arrays for block, arrays in blocks if block.id == 0)[0][0, 0] += 1
            worker.state.snapshot().write(open_store(tmp_path), 1, 1)

    with pytest.raises(Diverged, match=r"embed\.weight"):
        on_workers(job_of(model, data, precision="bf16"), layout_of([1]), work)


@pytest.mark.parametrize("step", [2, 3])
@pytest.mark.parametrize("host", [0, 1], ids=["its own row", "a received row"])
def test_with_the_delay_every_step_checks_the_frozen_weights(host, step):
    model, data = llama(tied=False)
    dict(model.named_parameters())["embed.weight"].requires_grad = False

    def fault(worker, now):
        if (worker.rank, now) == (host, step):
            flip(worker, "embed.weight", 0)

    job = job_of(model, data, **LATE)
    with pytest.raises(Diverged, match=f"Host {host}'s copy of embed.weight changed"):
        sharded(job, layout_of([1, 1]), range(1, step + 1), fault)


@pytest.mark.slow
def test_an_owner_checks_its_frozen_rows_only_once_the_hosts_other_ranks_have_read_them():
    model, data = llama(tied=False)
    dict(model.named_parameters())["embed.weight"].requires_grad = False

    def work(worker):
        finish = worker._replica.finish

        def flip_and_finish(*arguments):
            time.sleep(1)  # A sound owner waits however long this takes.
            worker._memory.copies[0].weights["embed.weight"][0, 0] += 1
            return finish(*arguments)

        if worker.rank:
            worker._replica.finish = flip_and_finish
        worker.step(1)

    with pytest.raises(Diverged, match=r"embed\.weight"):
        on_workers(job_of(model, data), layout_of([2]), work)


class Regression(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(3, 2)

    def forward(self, batch):
        return nn.mse_loss(self.layer(batch["x"]), batch["y"])


def job_with_one_nan(**train):
    random = np.random.default_rng(0)
    data = {"x": random.normal(size=(24, 3)), "y": random.normal(size=(24, 2))}
    data["x"][5, 1] = np.nan
    return job_of(Regression(), data, batch=6, **train)


def test_a_nan_on_one_rank_is_skipped_by_all():
    job = job_with_one_nan(non_finite="skip")
    run = sharded(job, layout_of([2, 3]), range(1, 13))
    assert run == reference(job, 12)
    skipped = [at for at, numbers in enumerate(run.steps) if numbers[0] is None]
    assert len(skipped) == 3
    assert all(run.steps[at][3] == run.steps[at - 1][3] for at in skipped if at)


def test_a_nan_on_one_rank_stops_all_before_any_update():
    job = job_with_one_nan()
    skipping = reference(job_with_one_nan(non_finite="skip"), 4)
    bad = 1 + [numbers[0] for numbers in skipping.steps].index(None)

    def work(worker):
        take_steps(worker, range(1, bad))
        with pytest.raises(NonFinite, match=f"step {bad} is not finite"):
            worker.step(bad)
        return take_steps(worker, [])[1]

    owned = on_workers(job, layout_of([2, 3]), work)
    assert {id: data for blocks in owned for id, data in blocks.items()} == (
        reference(job, bad - 1).blocks
    )
