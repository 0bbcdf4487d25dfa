"""A Llama with routed experts, trained on real processes."""

from unittest.mock import patch

import pytest

from samebits.config import Optimizer
from samebits.models.llama import ExpertsConfig
from samebits.optim import muon, optimizer
from samebits.reference.trainer import Reference
from samebits.zero import whole_matrices
from tests.training.harness import job_of, layout_of, llama, reference, sharded

MUON = Optimizer("muon", lr=3e-3, clip=0.01)
RECIPES = {
    "tree": (None, {}),
    "bf16 tree": (None, {"precision": "bf16", "gradients": "bf16", "leaf_rows": 2, "batch": 22}),
    "muon": (MUON, {"precision": "int8", "skip": (2,)}),
    "integer": (None, {"precision": "bf16", "gradients": "integer"}),
    "delay": (MUON, {"precision": "int8", "gradients": "integer", "delay": 1}),
}


def sparse_job(recipe, seq=48, count=12):
    rule, train = RECIPES[recipe]
    experts = ExpertsConfig(count, choices=3, ffn=40, shared_ffn=24, dense_layers=(1,))
    return job_of(*llama(seq, dim=32, layers=3, heads=12, experts=experts), rule, **train)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_every_layout_and_the_plain_interpreter_equal_the_reference(recipe):
    job = sparse_job(recipe)
    expected = reference(job, 4)
    layouts = [
        layout_of([3], tp=3, micro_batch=3, recompute=True),
        layout_of([3, 0, 1, 2], tp=2, micro_batch=2),  # one group spans two hosts
        layout_of([2, 2, 1], threads=2),
    ]
    with patch.object(whole_matrices, "TILE_HEIGHT", 32):
        for layout in layouts:
            assert sharded(job, layout, range(1, 5)) == expected, layout
    plain = Reference(job, plain=True)
    assert [plain.step().digest for _ in range(4)] == [step[-1] for step in expected.steps]


@pytest.mark.slow
@pytest.mark.parametrize("recipe", ["tree", "delay"])
def test_experts_that_get_no_token_in_some_steps_keep_the_bits(recipe):
    job = sparse_job(recipe, seq=1, count=48)
    assert sharded(job, layout_of([2, 2], tp=2), range(1, 7)) == reference(job, 6)


def test_muon_takes_each_experts_gate_up_and_down_by_itself():
    job = sparse_job("muon")
    trainer, seen = Reference(job), []
    with patch.object(muon, "orthogonalize", lambda matrix, _: seen.append(matrix.shape)):
        trainer.step()
    assert (seen.count((40, 32)), seen.count((32, 40))) == (2 * 12 * 2, 2 * 12)
    infos = {info.name: info for info in job.graph.parameters}
    assert optimizer.rule_for(job.spec, infos["blocks.0.mlp.experts.gate_up"]).side == 40
    assert not optimizer.is_muon(job.spec, infos["blocks.0.mlp.router.scores.weight"])
