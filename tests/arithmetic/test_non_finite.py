"""No tile, thread count or layout decides where an infinity or a NaN spreads."""

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic import kernels, oracle
from samebits.arithmetic.precision import Format
from samebits.calls.group import Alone
from tests.arithmetic import cases
from tests.arithmetic.cases import CASES, F32, NON_FINITE, bits
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.arithmetic.test_attention_masks import both_passes, inputs
from tests.arithmetic.test_kernels import check
from tests.nn import harness
from tests.nn.test_random_models import LENGTH, VOCAB, Random
from tests.reference import plain
from tests.runtime.slots import Slots
from tests.runtime.test_decoding import MODELS

OVERFLOWING = [1e19, -1e19, 1e30, 1e37, -3e38]


@pytest.mark.slow
@pytest.mark.parametrize("special", [NON_FINITE, OVERFLOWING], ids=["planted", "overflowing"])
@pytest.mark.parametrize("name", CASES)
def test_every_kernel_equals_the_oracle(name, special):
    for seed in range(40):
        check(name, seed, (1, 3), special=special)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["attention", "attention_backward"])
@pytest.mark.parametrize("with_sinks", [False, True])
def test_masked_attention_equals_the_oracle(name, with_sinks):
    def case(d):
        arguments = CASES[name](d)
        batch, length = arguments[0].shape[:2]
        keys = arguments[2 if name == "attention" else 5].shape[1]
        spans = d.choice(None, np.sort(d.indices(-5, keys + 5, 2, batch, length), 0))
        visible = d.choice(None, d.indices(0, d.choice(2, 9), batch, keys))
        count = with_sinks * (1 if name == "attention" else 2)  # the sinks, and their gradient
        return *arguments, spans, visible, *(d.f32(*arguments[0].shape[:3]) for _ in range(count))

    for seed in range(60):
        largest = 150 if seed % 10 == 0 else 50  # Backward has several bands in the longer ones.
        check(name, seed, (1, 3), case=case, special=NON_FINITE, largest=largest)


@pytest.mark.parametrize("width", [4, 8, 20, 24])
def test_a_norm_reads_nothing_past_the_end_of_a_row(width):
    def case(d):
        d.size = lambda: width
        *results, x, gain, eps, _, addend = cases.norm_backward(d)
        oracle.convert(x, np.full(x.shape, 2.0**121, F32))  # so that `(0 - mean) * scale` overflows
        return *results, x, gain, eps, True, addend

    check("norm_backward", 0, case=case)


@pytest.mark.parametrize("isa", [*INSTRUCTION_SETS, "numpy"])
@pytest.mark.parametrize("causal", [True, False])
@pytest.mark.parametrize("operands", [Format.FP32, Format.BF16])
def test_a_document_is_untouched_by_what_its_neighbours_hold(operands, causal, isa):
    kernels.configure(isa)
    arrays, own = inputs(np.random.default_rng(0), 10, 70), slice(21, 50)
    spans = np.repeat(np.int32([[0, 21, 50], [21, 50, 70]]), [21, 29, 20], 1)
    for x in arrays:
        x[:, : own.start], x[:, own.stop :] = np.nan, np.inf
    options = {"operands": operands, "causal": causal}
    packed = both_passes(*arrays, spans=np.stack([spans] * len(arrays[0]), 1), **options)
    alone = both_passes(*(x[:, own] for x in arrays), **options)
    assert np.isfinite(alone).all()
    assert packed[:, :, own].tobytes() == alone.tobytes()


def all_bits(graph, result):
    """Of a parameter's rows of padding, all that matters is that they alone never stop a step."""
    rows = {info.name: info.rows for info in graph.parameters}
    gradients = {name: bits(x[: rows[name]]) for name, x in result.gradients.items()}
    finite = {name: np.isfinite(x).all() for name, x in result.gradients.items()}
    return bits(F32(result.loss)), gradients, finite


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("seed", range(60))
def test_random_models_equal_the_plain_interpreter_in_any_layout(seed):
    d = cases.Draw(seed)
    batch = harness.token_batch(d.size(5), LENGTH, VOCAB, seed)
    precision = d.choice("fp32", "bf16", "int8")
    graph = harness.trace(Random(seed), batch, precision=precision, max_tp=4)
    weights, info = harness.random_weights(graph, scale=0.1), d.choice(*graph.parameters)
    real = weights[info.name][: info.rows]
    real.flat[d.rng.integers(real.size)] = d.choice(np.nan, np.inf, -np.inf, 3e38)
    expected = all_bits(graph, plain.run(graph, weights, batch))
    kernels.configure(d.choice(*kernels.instruction_sets()), d.size(3))
    tp, micro = d.choice(*graph.degrees), d.choice(None, 1, 2)
    for kind in (harness.SharingGroup, harness.ThreadGroup):
        found = harness.run(graph, weights, batch, tp, micro, group_type=kind)
        assert all_bits(graph, found) == expected


class Padded(nn.Module):
    def __init__(self):
        self.head = nn.Linear(16, 1)

    def forward(self, batch):
        x, real = batch["x"], batch["real"].bool()
        mixed = nn.attention(x, x, x, heads=2, mask=real)
        return nn.mse_loss(self.head(mixed), batch["y"], mask=real.unsqueeze(-1))


@pytest.mark.parametrize("isa", [*INSTRUCTION_SETS, "numpy"])
def test_masked_padding_of_nan_trains_as_zeros_do(isa):
    kernels.configure(isa)
    x, y = np.split(np.random.default_rng(0).standard_normal((4, 64, 17), F32), [16], 2)
    real = np.arange(64) >= np.int32([[0], [5], [33], [48]])

    def train(padding):
        batch = {"x": np.where(real[..., None], x, F32(padding)), "y": y, "real": np.int32(real)}
        graph = harness.trace(Padded(), batch)
        return harness.run(graph, harness.random_weights(graph), batch)

    assert np.isfinite(train(np.nan).loss)
    assert train(np.nan).bits() == train(0).bits()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
def test_a_slot_is_untouched_by_the_nan_that_it_held_before(isa):
    kernels.configure(isa)
    graph = harness.trace(MODELS["gpt2"](), harness.token_batch(2, 90, 37))
    weights = harness.random_weights(graph)
    for values in weights.values():
        if len(values) >= 90:  # The table of positions.
            values[30:] = np.nan
    copies = harness.working_copies(graph, weights)
    fresh, used = (Slots(graph, Alone(), copies, 2, 90) for _ in range(2))
    assert np.isnan(used.extend([[1] * 80, [2] * 40])).all()
    used.reset(0)
    used.reset(1)
    for tokens in ([[3] * 21, [4] * 6], [[5], [6]]):
        expected = fresh.extend(tokens)
        assert np.isfinite(expected).all()
        assert used.extend(tokens).tobytes() == expected.tobytes()
