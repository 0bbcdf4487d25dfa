"""A large output layer keeps its bits without its logits' whole gradient."""

from itertools import cycle

import pytest

from samebits.arithmetic import kernels
from samebits.graph.cuts import Cuts
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.passes import chunk_loss, lean_logits
from samebits.runtime.program import activation_bytes
from tests.nn import harness
from tests.reference import plain
from tests.runtime import test_padding
from tests.runtime.test_segments import LEAVES, in_segments
from tests.tensor_parallel.test_barriers import model_of, races
from tests.training import harness as training


@pytest.fixture
def every_layer_is_large(monkeypatch):
    monkeypatch.setattr(lean_logits, "_LEAST_CLASSES", 0)
    monkeypatch.setattr(lean_logits, "_BLOCK_CLASSES", 7)
    monkeypatch.setattr(chunk_loss, "_CHUNK_ROWS", 48)
    monkeypatch.setattr(chunk_loss, "_CHUNK_LOGITS", 0)


def llama(vocab, head="own"):
    model = Llama(LlamaConfig(32, 1, 4, 32, vocab, tied=head == "tied"))
    if head == "frozen":
        model.head.weight.requires_grad = False
    return model


@pytest.mark.usefixtures("every_layer_is_large")
@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8", "int8-full"])
@pytest.mark.parametrize(("vocab", "head"), [(5, "own"), (101, "tied"), (164, "frozen")])
def test_every_layout_has_the_plain_interpreters_bits(vocab, head, precision):
    batch = harness.token_batch(4, 36, vocab)
    graph = harness.trace(llama(vocab, head), batch, precision=precision)
    weights = harness.random_weights(graph, scale=2)  # Some exponentials then fall below the floor.
    assert lean_logits.large_output_layers(graph)
    expected = plain.run(graph, weights, batch).bits()
    try:
        for isa, (tp, micro) in zip(cycle(kernels.instruction_sets()), [(1, 1), (2, 4), (4, 2)]):
            kernels.configure(isa)
            assert harness.run(graph, weights, batch, tp, micro, True).bits() == expected
    finally:
        kernels.configure()


@pytest.mark.usefixtures("every_layer_is_large")
def test_every_cut_keeps_the_bits():
    batch = harness.token_batch(LEAVES, 96, 101)
    graph = harness.trace(llama(101), batch, precision="bf16")
    weights = harness.random_weights(graph)
    expected = in_segments(graph, weights, batch, [], 2)
    for cut in Cuts(graph).legal:
        assert in_segments(graph, weights, batch, [cut], 2, 1) == expected


@pytest.mark.usefixtures("every_layer_is_large")
@pytest.mark.parametrize("recompute", [0.5, 1, 1.01])
def test_rows_without_their_padding_and_prompts_keep_the_bits(recompute):
    batch = test_padding.chats(512, [100, 60], prompt=0.7)
    graph = harness.trace(test_padding.llama(), batch, precision="bf16")
    test_padding.assert_same_bits(graph, batch, 2, recompute=recompute)


@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("gradients", ["integer", "bf16"])
def test_workers_equal_the_reference(gradients, recompute, request):
    """Each rank has more of the layer's rows than its scratch for integer sums holds."""
    model, data = training.llama(seq=16, vocab=1201)
    job = training.job_of(model, data, precision="bf16", gradients=gradients, batch=5)
    expected = training.reference(job, 3)
    request.getfixturevalue("every_layer_is_large")
    layout = training.layout_of([2], tp=2, micro_batch=1, recompute=recompute)
    assert training.sharded(job, layout, range(1, 4)) == expected


@pytest.mark.usefixtures("every_layer_is_large")
def test_ranks_have_no_race():
    assert races(model_of(0), 2, True, length=12) == 0


@pytest.mark.parametrize(("head", "recompute"), [("own", 1), ("frozen", 0.25)])
def test_a_long_row_needs_far_less_than_its_logits_gradient(head, recompute):
    batch = harness.token_batch(1, 8192, 250_000)
    graph = harness.trace(llama(250_000, head), batch, precision="bf16")
    own, shared = activation_bytes(graph, 1, 4, recompute)
    assert 4 * own + shared < 8192 * 250_000 * 2 / 8


def test_where_memory_is_shortest_the_layer_keeps_no_panels_of_its_weights():
    model = Llama(LlamaConfig(1024, 1, 4, 32, 250_000))
    graph = harness.trace(model, harness.token_batch(1, 2048, 250_000), precision="bf16")
    own, shared = activation_bytes(graph, 1, 4, 1.01)
    assert 4 * own + shared < 1024 * 250_000 * 2
