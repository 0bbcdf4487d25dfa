"""Owners commit the reference's steps, whatever order frames come in and whichever hosts go."""

from functools import cache

import numpy as np
import pytest

from samebits import Optimizer, nn
from samebits.config import Train
from samebits.fleet import weight_coding
from samebits.fleet.host import coded_sums, memory, state, update
from samebits.fleet.weight_coding import Rows
from samebits.job import Job
from samebits.models import LoRA
from samebits.models.llama import ExpertsConfig
from samebits.optim import state_shards
from samebits.store.checkpoints.contents import CheckpointReader
from tests.fleet.host.owners import Fleet, Recorded
from tests.frozen import uncapped_sums
from tests.training.harness import job_of, llama
from tests.training.test_integer_sums import Line

STEPS = 8
MUON = Optimizer(kind="muon", lr=3e-3)
DELAYED = {"gradients": "integer", "delay": 1, "batch": 4, "leaf_rows": 1}
EXPERTS = ExpertsConfig(8, choices=2, ffn=128, bias_rate=0.01)
SKIPPING = DELAYED | {"max_tp": 2, "non_finite": "skip"}
ZERO_IN_SOME_ROWS = {"x": np.arange(12.0).repeat(8).reshape(12, 8), "y": np.ones((12, 1))}


class Root(Line):
    """Its loss is finite for a row of zeros, but its gradient is not."""

    def forward(self, batch):
        y = self.down(self.up(batch["x"]))
        return nn.mse_loss((y * y).sqrt(), batch["y"])


JOBS = {
    "tied": lambda: job_of(*llama(vocab=5000), MUON, precision="bf16", skip=(4,), **DELAYED),
    "experts": lambda: job_of(
        *llama(dim=128, heads=8, kv_heads=8, experts=EXPERTS), MUON, **DELAYED
    ),
    "int8 Muon": lambda: job_of(*llama(dim=128, ffn=256), MUON, precision="int8-max", **DELAYED),
    "lora": lambda: Job(*llama(vocab=5000), Train(steps=300, **DELAYED), MUON, lora=LoRA(rank=4)),
    "not finite": lambda: Job(Root(), ZERO_IN_SOME_ROWS, Train(9, **SKIPPING), MUON),
    "second tries": lambda: uncapped_sums.job("delay"),
    "AdamW": lambda: job_of(*llama(vocab=5000), precision="bf16", **DELAYED | {"delay": 0}),
}


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    """So that a small model has several shards a parameter, stretches a shard, and tiles."""
    monkeypatch.setattr(state_shards, "MOST_BLOCKS", 3)
    monkeypatch.setattr(state, "STRETCH_VALUES", 5000)
    monkeypatch.setattr(memory, "LEAST_FILE_BYTES", 1000)
    monkeypatch.setattr(coded_sums, "RUN_VALUES", 700)
    monkeypatch.setattr(weight_coding, "RUN_VALUES", 3000)
    monkeypatch.setattr(update, "TILED_SIDE", 128)
    monkeypatch.setattr(update, "LARGE_VALUES", 1000)


@cache
def recorded(name):
    return Recorded(JOBS[name](), uncapped_sums.STEPS if name == "second tries" else STEPS)


def check_every_checkpoint(fleet):
    for checkpoint in fleet.log.state.checkpoints:
        CheckpointReader(fleet.store, fleet.job.spec, checkpoint).check()


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_frames_in_any_order_give_the_references_steps_and_checkpoints(name, tmp_path):
    with Fleet(recorded(name), tmp_path) as fleet:
        fleet.run_to(len(fleet.reference.records))
        fleet.finish_saves()
        assert fleet.saved[:3] == [0, 3, 6]
        skipped = {each.skipped for each in fleet.reference.records}
        assert skipped == {False, name in ("tied", "not finite")}
        check_every_checkpoint(fleet)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", JOBS)
def test_losses_notices_joins_and_new_leaders_change_no_bit(name, seed, tmp_path):
    def storm():
        staying = [x for x in fleet.hosts.values() if x.leaves_at == np.inf]
        if len(faults) >= 3 * (fleet.table.step + 1) or fleet.random.random() > 0.15:
            return
        faults.append(fleet.random.choice(["kill", "notice", "notice", "join", "leader"]))
        if faults[-1] == "leader":
            fleet.elect()
        elif faults[-1] == "join" or len(staying) < 3:
            fleet.join()
        elif faults[-1] == "kill":
            fleet.kill(fleet.random.choice(list(fleet.hosts)))
        else:
            fleet.random.choice(staying).leaves_at = fleet.now

    faults = []
    with Fleet(recorded(name), tmp_path, seed=seed, memory_bytes=seed * 10**6) as fleet:
        fleet.on_tick = storm
        fleet.run_to(len(fleet.reference.records))
        fleet.finish_saves()
        assert len(faults) > 5
        check_every_checkpoint(fleet)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["tied", "lora"])
def test_a_copy_follows_the_weights_by_their_differences(name, tmp_path):
    with Fleet(reference := recorded(name), tmp_path, hosts=1) as fleet:
        copies = [
            Rows(np.zeros_like(weights), np.zeros(len(weights), "f") if x.info.trainable else None)
            for x, weights in zip(reference.shards, reference.reads[1], strict=True)
        ]
        for step in range(1, 6):
            fleet.stop_at(step - 1)
            hashes = fleet.hosts["h1"].table.commit.open
            for shard, rows in enumerate(copies):
                assert fleet.fetch(shard, step, step if step > 1 else None, rows) == (step > 1)
                assert rows.hash() == hashes[0].weights[shard]
                assert rows.weights.tobytes() == reference.reads[step][shard].tobytes()
                assert fleet.fetch(shard, step + 1, step, rows)
                assert rows.hash() == hashes[1].weights[shard]


def test_without_a_delay_a_difference_outlives_the_state_that_it_leads_from(tmp_path):
    with Fleet(reference := recorded("AdamW"), tmp_path, hosts=1) as fleet:
        copies = [Rows(np.zeros_like(x), np.zeros(len(x), "f")) for x in reference.reads[1]]
        for step in range(1, 4):
            fleet.stop_at(step - 1)
            (following,) = fleet.hosts["h1"].table.commit.open
            for shard, rows in enumerate(copies):
                assert fleet.fetch(shard, step, step - 1 or None, rows) == (step > 1)
                assert rows.hash() == following.weights[shard]


def test_lanes_take_only_their_share_of_an_owners_memory():
    spec = JOBS["tied"]().spec
    lanes, nbytes = update.lanes_for(spec, 8, 2**40)
    assert lanes == 5
    assert update.lanes_for(spec, 8, int(nbytes / update.LANES_SHARE) - 8) == (4, nbytes // 4 * 3)
    assert update.lanes_for(spec, 8, 0) == update.lanes_for(spec, 1, 2**40) == (1, 0)
