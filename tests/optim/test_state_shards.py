"""Shards cover the state once, and never cut a matrix that Muon orthogonalizes."""

from samebits import Optimizer
from samebits.graph.blocks import blocks_of
from samebits.models.llama import ExpertsConfig
from samebits.optim import matrices, state_shards
from samebits.optim.state_shards import shards_of
from tests.training.harness import job_of, llama


def spec_of(**shape):
    return job_of(*llama(**shape), Optimizer(kind="muon"), gradients="integer", delay=1).spec


def test_they_have_every_block_once_and_in_order(monkeypatch):
    monkeypatch.setattr(state_shards, "MOST_BLOCKS", 3)
    spec = spec_of(vocab=20_000)
    found = shards_of(spec)
    blocks = [block for run in blocks_of(spec.graph).values() for block in run]
    assert [block for shard in found for block in shard.blocks] == blocks
    assert [shard.number for shard in found] == [*range(len(found))]
    whole = [shard for shard in found if shard.info.name in spec.graph.hidden_matrices]
    assert whole and all(shard.shape == shard.info.shape for shard in whole)
    assert all(len(shard.blocks) <= 3 for shard in found if shard not in whole)


def test_a_tied_embedding_has_a_term_for_each_of_its_uses():
    assert sorted({len(shard.uses) for shard in shards_of(spec_of(tied=True))}) == [1, 2]
    assert {len(shard.uses) for shard in shards_of(spec_of(tied=False))} == {1}


def test_small_matrices_share_a_shard():
    spec = spec_of(dim=128, heads=8, kv_heads=8, experts=ExpertsConfig(48, choices=2, ffn=128))
    experts = [shard for shard in shards_of(spec) if shard.info.name in spec.graph.expert_weights]
    assert sorted(shard.size // 128**2 for shard in experts) == [32, 48, 64]
    assert all(shard.rows.start % 128 == 0 for shard in experts)


def test_a_layer_of_larger_experts_is_cut_between_its_matrices(monkeypatch):
    monkeypatch.setattr(state_shards, "MOST_SHARED", 128**2)
    spec = spec_of(dim=128, heads=8, kv_heads=8, experts=ExpertsConfig(16, choices=2, ffn=128))
    experts = [shard for shard in shards_of(spec) if shard.info.name in spec.graph.expert_weights]
    assert len(experts) == 3 * 16
    for shard in experts:
        assert shard.rows in [
            matrix.rows for matrix in matrices.matrices_of(spec.graph, shard.info)
        ]
