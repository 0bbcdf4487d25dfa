"""Pipeline stages on real processes, against the reference."""

import random

import numpy as np
import pytest

from samebits import nn
from samebits.config import Optimizer, Train
from samebits.graph.cuts import Cuts
from samebits.job import Job
from samebits.models import LoRA
from samebits.reference.trainer import Reference
from samebits.store import open_store
from tests.nn.test_balancing import RECIPES as BALANCED
from tests.nn.test_balancing import balanced_job
from tests.nn.test_random_models import LENGTH, VOCAB, Random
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
    tokens,
)
from tests.training.speeds import set_leaf_seconds

MUON, ADAMW = Optimizer("muon", lr=3e-3, clip=0.01), Optimizer(lr=3e-3, clip=0.01)
RECIPES = {"adamw": (ADAMW, 0), "muon": (MUON, 0), "delay": (MUON, 1)}
# Each host's ranks, each stage's hosts, and the TP degree.
SHAPES = {
    "a chain": ([1, 1, 1], [[0], [1], [2]], 1),
    "unequal hosts with TP": ([2, 4, 0, 2, 2], [[1], [0, 4], [3]], 2),
    "more replicas than leaves": ([3, 1, 2, 1], [[1, 3], [0, 2]], 1),
}


def llama_job(recipe, tied=True, **train):
    optimizer, delay = RECIPES[recipe]
    model, data = llama(seq=8, dim=64, layers=3, tied=tied)
    return job_of(model, data, optimizer, **{"batch": 5, **train}, gradients="integer", delay=delay)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize("shape", SHAPES.values(), ids=SHAPES)
def test_stages_equal_the_reference(shape, recipe):
    precision = {"adamw": "fp32", "muon": "bf16", "delay": "int8"}[recipe]
    job = llama_job(recipe, precision=precision, ramp=((2, 2),), skip=(4,))
    layout = staged(job, *shape, recompute=0.5 * (recipe == "muon"))
    assert sharded(job, layout, range(1, 8)) == reference(job, 7)


def trained(model):
    return {name for name, parameter in model.named_parameters() if parameter.requires_grad}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_a_random_model_in_a_random_pipeline_equals_the_reference(seed):
    """Cuts part the many uses of its parameters, and some weights are frozen."""
    rng = random.Random(seed)
    optimizer, delay = rng.choice(list(RECIPES.values()))
    train = {"batch": 6, "leaf_rows": rng.choice([1, 2]), "precision": rng.choice(["fp32", "bf16"])}
    data = tokens(50, LENGTH, VOCAB, seed)
    if not job_of(Random(seed), data).spec.graph.hidden_matrices & trained(Random(seed)):
        optimizer, delay = RECIPES["adamw"]
    job = job_of(Random(seed), data, optimizer, **train, max_tp=2, gradients="integer", delay=delay)
    legal = list(Cuts(job.spec.graph).legal)
    nodes = sorted(rng.sample(legal, min(len(legal), rng.randint(1, 3))))
    tp, hosts = rng.choice([1, 2]), [[stage] for stage in range(len(nodes) + 1)]
    rng.choice(hosts).append(len(hosts))
    ranks = [tp * rng.choice([1, 1, 2]) for _ in range(len(hosts) + 1)]
    slots = [rng.randint(1, 3) for _ in hosts]
    layout = staged(job, ranks, hosts, tp, nodes, slots, rng.choice([0, 0.5, 1]))
    assert sharded(job, layout, range(1, 5)) == reference(job, 4)


def test_a_host_has_only_its_own_stages_weights_and_sums():
    job = llama_job("delay")
    graph = job.spec.graph
    starts = {node.layer: index for index, node in reversed(list(enumerate(graph.nodes)))}
    nodes = [starts[f"blocks.{block}.attention_norm"] for block in (1, 2)]

    def work(worker):
        take_steps(worker, [1])
        memory, owned = worker._memory, {block.parameter for block, _ in worker.optimizer.blocks()}
        names = set(worker.weights()), set(memory.integers.sums[worker.rank].of), owned
        return names, len(memory.weight_bytes)

    found = on_workers(job, staged(job, *SHAPES["a chain"], nodes), work)
    for stage, ((held, summed, owned), nbytes) in enumerate(found):
        block = {info.name for info in graph.parameters if info.name.startswith(f"blocks.{stage}.")}
        ends = [{"embed.weight"}, set(), {"embed.weight", "norm.weight"}][stage]
        assert held == summed == block | ends
        assert owned == held - ({"embed.weight"} if stage else set())
        infos = [info for info in graph.parameters if info.name in held]
        quanta = 4 * sum(info.shape[0] for info in infos)
        assert nbytes == 2 * (sum(info.copy_bytes for info in infos) + quanta)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["adamw", "delay"])
def test_a_checkpoint_resumes_with_any_number_of_stages(tmp_path, recipe):
    job = llama_job(recipe, precision="bf16")
    expected, checkpoint = reference(job, 8), None
    layouts = [staged(job, *SHAPES[name]) for name in ("a chain", "more replicas than leaves")]
    for done, layout in zip((0, 2, 4, 6), [*layouts, layout_of([2]), layouts[0]], strict=True):

        def work(worker, done=done):
            steps = take_steps(worker, range(done + 1, done + 3))
            return steps, worker.state.snapshot().write(open_store(tmp_path), done + 2, 1)

        results, shards = zip(*on_workers(job, layout, work, checkpoint), strict=True)
        assert gather(results).steps == expected.steps[done : done + 2]
        checkpoint = commit(job, tmp_path, done + 2, expected.steps[done + 1][-1], shards)


class Watched(nn.Module):
    """It has a metric in each stage, and a penalty for which the last one reads every weight."""

    def __init__(self):
        self.embed, self.head = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB)
        self.layers = [nn.Linear(8, 8) for _ in range(3)]

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        for number, layer in enumerate(self.layers):
            x = x + layer(x).tanh()
            nn.metric(f"size{number}", (x * x).mean(-1))
        loss = nn.cross_entropy(self.head(x), batch["targets"], batch["mask"])
        return loss + 0.1 * sum((each * each).sum() for each in self.parameters())


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["adamw", "delay"])
def test_metrics_penalties_norms_and_held_out_losses_equal_the_reference(recipe):
    (optimizer, delay), data = RECIPES[recipe], tokens(45, LENGTH, VOCAB)
    job = job_of(Watched(), data, optimizer, batch=6, leaf_rows=2, gradients="integer", delay=delay)
    trainer, expected = Reference(job), []
    for _ in range(3):
        record = trainer.step(norms=True)
        expected.append((record.metrics, record.worst, trainer.evaluate(job.data, 8)))
    assert "train/size0" in expected[0][0] and "size2" in expected[0][2]

    def work(worker):
        found = []
        for step in range(1, 4):
            record = worker.step(step, norms=True, scored=step == 2).record
            found.append((record.metrics, record.worst, worker.evaluate(job.data, 8)))
        return found

    results = on_workers(job, staged(job, [2, 1, 1, 2], [[0], [1], [2, 3]]), work)
    assert all(each == expected for each in results)


def test_held_out_losses_with_tp_equal_the_reference():
    job = llama_job("adamw", precision="int8")
    layout = staged(job, *SHAPES["unequal hosts with TP"])
    found = on_workers(job, layout, lambda worker: worker.evaluate(job.data, 3))
    assert all(each == Reference(job).evaluate(job.data, 3) for each in found[:2])


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
def test_lora_and_a_stage_with_only_frozen_weights_equal_the_reference(delay):
    model, data = llama(seq=8, dim=64, layers=2)
    train = Train(300, 5, max_tp=8, precision="bf16", gradients="integer", delay=delay)
    job = Job(model, data, train, MUON, lora=LoRA(rank=4))
    cuts = Cuts(job.spec.graph)
    legal = list(cuts.legal)
    nodes = [legal[0], legal[len(legal) // 2]]
    assert not cuts.segments(nodes)[0].uses
    layout = staged(job, *SHAPES["unequal hosts with TP"], nodes)
    assert sharded(job, layout, range(1, 5)) == reference(job, 4)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["integer", "delay"])
def test_experts_with_a_balancing_loss_and_biases_equal_the_reference(recipe):
    job = balanced_job(**BALANCED[recipe])
    layout = staged(job, *SHAPES["unequal hosts with TP"])
    assert sharded(job, layout, range(1, 5)) == reference(job, 4)


def test_a_gradient_that_is_not_finite_in_one_stage_makes_all_skip_the_step():
    class Root(nn.Module):
        def __init__(self):
            self.first, self.last = nn.Linear(8, 8), nn.Linear(8, 1)

        def forward(self, batch):
            return nn.mse_loss(self.last((self.first(batch["x"]) * 0).sqrt()), batch["y"])

    data = {"x": np.ones((8, 8)), "y": np.ones((8, 1))}
    job = Job(Root(), data, Train(9, 4, gradients="integer", non_finite="skip"))
    found = sharded(job, staged(job, [1, 1], [[0], [1]]), range(1, 3))
    assert found == reference(job, 2) and [step[1] for step in found.steps] == [None, None]


@pytest.mark.slow
def test_spot_checks_redo_pieces_of_every_stage():
    job = llama_job("delay", precision="int8")
    layout = staged(job, *SHAPES["a chain"])
    results = on_workers(job, layout, lambda w: take_steps(w, range(1, 41)), spot_checks=100.0)
    assert gather(results) == reference(job, 40)
    rounds = [part.spot_checks for part in results[0][0] if part.spot_checks]
    assert rounds[-1].cleared and not any(each.difference for each in rounds)


@pytest.mark.slow
@pytest.mark.parametrize("slow", [0, 2], ids=["in the first stage", "in a later stage"])
def test_a_slow_replica_gets_fewer_rows_and_the_rest_of_its_chain_does_not(slow):
    job = llama_job("delay", batch=8)

    def work(worker):
        set_leaf_seconds(worker, 0.2 if worker.rank == slow else 0.01)
        return take_steps(worker, range(1, 7))

    results = on_workers(job, staged(job, [1, 1, 1, 1], [[0, 1], [2, 3]]), work)
    assert gather(results) == reference(job, 6)
    rows = np.array([part.record.rows for part in results[0][0]])
    assert (rows[:, :2].sum(1) == 8).all() and (rows[:, 2:].sum(1) == 8).all()
    late = rows[3:].sum(0)
    assert late[slow] < late[slow + 1] and late[slow] < late[slow ^ 2]


@pytest.mark.slow
def test_with_a_delay_the_first_stage_begins_a_step_before_the_last_one_has_returned():
    """The last stage holds up its leaf of step 3 until the first has begun one of step 4."""
    job = llama_job("delay", batch=1)

    def work(worker):
        batch, mesh = worker.job.batch, worker.mesh

        def in_turn(step, leaves):
            if (step, worker.rank) == (4, 0):
                mesh.send(1, 0, "begun", [b"."])
            if (step, worker.rank) == (3, 1):
                mesh.receive(0, 0, "begun").wait()
            return batch(step, leaves)

        worker.job.batch = in_turn
        return take_steps(worker, range(1, 6))

    assert gather(on_workers(job, staged(job, [1, 1], [[0], [1]]), work)) == reference(job, 5)
