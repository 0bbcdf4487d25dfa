"""The precisions of int8 keep their bits in every layout, and stay near bfloat16's results."""

from functools import cache

import numpy as np
import pytest

from samebits import Optimizer, nn
from samebits.arithmetic.precision import Format
from samebits.calls.group import Alone
from samebits.models.llama import ExpertsConfig
from samebits.reference.trainer import Reference
from samebits.runtime.decoder import Decoder
from tests.nn import harness
from tests.runtime.slots import Slots
from tests.training.harness import job_of, layout_of, llama, reference, sharded

LAYOUTS = [
    layout_of([1], micro_batch=2, threads=3),
    layout_of([5], micro_batch=1),
    layout_of([4], tp=2, micro_batch=3),
    layout_of([3], tp=3),
    layout_of([6], tp=6, recompute=True),
    layout_of([3, 1, 2], tp=2, recompute=True),
    layout_of([1, 2], tp=3, micro_batch=4),
]
# With a grain of 6, the leaves are 36, 12 and 140 long.
WIDE = {"dim": 136, "heads": 6, "kv_heads": 2, "head_dim": 36, "ffn": 840, "qkv_bias": True}


class TwoHeads(nn.Module):
    def __init__(self):
        self.first = nn.Linear(40, 48)
        self.early, self.up = nn.ColumnLinear(48, 216), nn.ColumnLinear(48, 216)
        self.down, self.last = nn.RowLinear(216, 64), nn.Linear(64, 40)

    def forward(self, batch):
        h = self.first(batch["x"])
        y = self.last(self.down(nn.relu(self.up(h))))
        return (y - batch["x"]).square().mean() + self.early(h).square().mean()


@cache
def job(name, precision="int8"):
    if name == "heads":
        x = np.random.default_rng(0).standard_normal((50, 35, 40), np.float32)
        return job_of(TwoHeads(), {"x": x}, precision=precision, max_tp=3)
    if name == "muon":
        return job_of(*llama(37, **WIDE), Optimizer("muon"), precision=precision, max_tp=6)
    gradients = "bf16" if name == "bf16 gradients" else "fp32"
    return job_of(*llama(37, **WIDE), precision=precision, gradients=gradients, max_tp=6)


@cache
def expected(name, precision):
    return reference(job(name, precision), 3)


ALL = pytest.mark.parametrize("precision", ["int8", "int8-full", "int8-max"])


@pytest.mark.slow
@pytest.mark.parametrize("layout", LAYOUTS, ids=lambda layout: f"{layout.ranks} TP {layout.tp}")
@pytest.mark.parametrize(
    ("name", "precision"),
    [("llama", "int8"), ("bf16 gradients", "int8"), ("llama", "int8-full"), ("muon", "int8-max")],
)
def test_every_layout_equals_the_reference(name, precision, layout):
    assert sharded(job(name, precision), layout, range(1, 4)) == expected(name, precision)


@pytest.mark.parametrize("name", ["llama", "bf16 gradients", "heads"])
@ALL
def test_the_plain_interpreter_agrees(name, precision):
    plain, steps = Reference(job(name, precision), plain=True), expected(name, precision).steps
    assert [plain.step().digest for _ in range(3)] == [step[3] for step in steps]


def test_output_layers_and_those_that_share_their_input_stay_in_bfloat16():
    graph = job("heads").graph
    layers = [node for node in graph.nodes if node.op.endswith("linear")]
    in_int8 = {node.layer for node in layers if graph.linear_format(node.inputs[0]) is Format.INT8}
    assert (len(layers), in_int8) == (5, {"first", "down"})


@ALL
def test_losses_and_gradients_are_near_those_of_bfloat16(precision):
    ours, theirs = (Reference(job("llama", each)).step() for each in (precision, "bf16"))
    assert ours.digest != theirs.digest
    assert ours.loss == pytest.approx(theirs.loss, rel=1e-3)
    assert ours.grad_norm == pytest.approx(theirs.grad_norm, rel=1e-2)


@pytest.mark.parametrize("tp", [1, 3])
@ALL
def test_decoded_logits_equal_the_training_forward_pass(tp, precision):
    model, _ = llama(**WIDE)
    batch = harness.token_batch(2, 37, 257)
    graph = harness.trace(model, batch, precision=precision, max_tp=6)
    copies = harness.working_copies(graph, harness.random_weights(graph))
    whole = harness.predict(graph, copies, batch).reshape(2, 37, -1)

    def decode(group):
        decoder = Slots(graph, group, copies, 2, 37)
        for start, stop in [(0, 20), (20, 21), (21, 22), (22, 37)]:
            logits = decoder.extend(list(batch["inputs"][:, start:stop]))
            assert logits.tobytes() == whole[:, stop - 1].tobytes()

    harness.on_members(tp, decode)


@cache
def long_job():
    """Its queries see whole bands, and parts of them at the edges of windows and documents."""
    experts = ExpertsConfig(count=6, choices=2, ffn=48)
    sizes = {"dim": 48, "heads": 6, "kv_heads": 2, "head_dim": 24, "layers": 2}
    model, _ = llama(**sizes, qkv_bias=True, window=200, experts=experts)
    rows = harness.token_batch(10, 330, 257)
    at, numbers = np.arange(330), np.arange(10)[:, None]
    rows |= {"documents": np.int32(at > 17 * numbers), "mask": at < 330 - 19 * numbers}
    return job_of(model, rows, Optimizer("muon"), batch=3, precision="int8-max", max_tp=6)


@pytest.mark.slow
def test_long_rows_in_int8_max_equal_the_reference():
    wanted = reference(long_job(), 2)
    plain = Reference(long_job(), plain=True)
    assert plain.step().digest == wanted.steps[0][3]
    for layout in LAYOUTS[0], LAYOUTS[3], LAYOUTS[5]:
        assert sharded(long_job(), layout, range(1, 3)) == wanted


@pytest.mark.parametrize("window", [{}, {"window": 140}], ids=["causal", "window"])
def test_a_decoder_keeps_no_band_of_tokens_that_are_gone(window):
    model, _ = llama(dim=32, heads=2, kv_heads=1, head_dim=16, **window)
    batch = harness.token_batch(4, 300, 257)
    graph = harness.trace(model, batch, precision="int8-max", max_tp=1)
    copies = harness.working_copies(graph, harness.random_weights(graph))
    whole = harness.predict(graph, copies, batch).reshape(4, 300, -1)
    decoder = Decoder(graph, Alone(), copies, {})

    def check(caches, rows):
        for stop in (127, 255, 298):
            work = list(zip(caches, batch["inputs"][rows], strict=True))
            decoder.fill([(cache, tokens[cache.length : stop]) for cache, tokens in work])
            for at in (stop, stop + 1):
                (logits,) = decoder.logits([(cache, tokens[at : at + 1]) for cache, tokens in work])
                assert logits.tobytes() == whole[rows, at].tobytes()

    first, second = decoder.open([300, 300])
    check([first, second], [0, 1])
    second.length = 0
    check([second], [2])
    decoder.pool.close([first])
    check(decoder.open([300]), [3])  # in the same range
    check(decoder.open([300]), [0])  # after the pool has moved
