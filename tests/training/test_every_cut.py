"""Each kind of model keeps the reference's bits while resizes take it through all its cuts."""

import random

import pytest

from samebits.config import Train
from samebits.graph.cuts import Cuts
from samebits.job import Job
from samebits.models import LoRA
from samebits.store import open_store
from tests.nn.hybrid import Hybrid, packed_batch
from tests.nn.test_balancing import RECIPES as BALANCED
from tests.nn.test_balancing import balanced_job
from tests.training.harness import commit, gather, llama, on_workers, reference, staged, take_steps
from tests.training.test_stages import ADAMW, MUON

CUTS_AT_ONCE = 5


def train(precision, delay):
    return Train(300, 3, max_tp=2, precision=precision, gradients="integer", delay=delay)


JOBS = {
    "tied": lambda: Job(*llama(seq=8, dim=64), train("int8", 1), MUON),
    "lora": lambda: Job(*llama(seq=8), train("bf16", 0), ADAMW, lora=LoRA(rank=4)),
    "experts": lambda: balanced_job(**BALANCED["delay"]),
    "hybrid": lambda: Job(Hybrid(layers=1), packed_batch(12, 20), train("bf16", 1), MUON),
}


@pytest.mark.slow
@pytest.mark.parametrize("kind", JOBS)
def test_a_run_that_has_had_every_legal_cut_equals_the_reference(tmp_path, kind):
    """Each generation takes one step beyond its checkpoint, which the next must redo."""
    job, chance, checkpoint = JOBS[kind](), random.Random(kind), None
    legal = list(Cuts(job.graph).legal)
    chance.shuffle(legal)
    generations = [legal[at : at + CUTS_AT_ONCE] for at in range(0, len(legal), CUTS_AT_ONCE)]
    expected = reference(job, len(generations) + 1).steps
    for done, nodes in enumerate(generations):
        tp, hosts = chance.choice([1, 2]), [[stage] for stage in range(len(nodes) + 1)]
        chance.choice(hosts).append(len(hosts))
        slots, recompute = [chance.randint(1, 3) for _ in hosts], chance.choice([0, 1])
        layout = staged(job, [tp] * (len(hosts) + 1), hosts, tp, sorted(nodes), slots, recompute)

        def work(worker, step=done + 1):
            saved = take_steps(worker, [step])
            shards = worker.state.snapshot().write(open_store(tmp_path), step, 1)
            return saved, take_steps(worker, [step + 1]), shards

        saved, lost, shards = zip(*on_workers(job, layout, work, checkpoint), strict=True)
        assert gather(saved).steps + gather(lost).steps == expected[done : done + 2], layout
        checkpoint = commit(job, tmp_path, done + 1, expected[done][-1], shards)
