"""The causal convolution and the gated delta rule, from `nn` down to the kernels."""

from itertools import pairwise

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.arithmetic import kernels
from samebits.errors import Refused
from samebits.reference.plain.interpreter import Leaf
from samebits.runtime.decoding import cache_bytes
from samebits.runtime.program import activation_bytes
from tests.nn import harness
from tests.nn.hybrid import DIM, KEY_DIM, VALUE_DIM, VOCAB, Hybrid, packed_batch
from tests.reference import plain
from tests.runtime.slots import Slots

LENGTH = 140  # more than two of the delta rule's chunks


def in_pytorch(p, ids, key_heads, heads):
    """One document's logits, by the formulas in the docstrings."""
    import torch
    from torch.nn import functional as f

    def conv(x, name):
        weight = p[f"{name}.weight"]
        padded = f.pad(x.T, (weight.shape[1] - 1, 0))
        return f.conv1d(padded, weight[:, None], p.get(f"{name}.bias"), groups=len(weight)).T

    def unit(x):
        x = x.view(len(ids), key_heads, -1).repeat_interleave(heads // key_heads, 1)
        return x / (x.square().sum(-1, keepdim=True) + 1e-6).sqrt()

    x = conv(p["embed.weight"][ids], "conv")
    for block in ("blocks.0", "blocks.1"):
        q, k, v, decay, beta = (x @ p[f"{block}.{n}.weight"].T for n in [*"qkv", "decay", "beta"])
        q, k = unit(q) / KEY_DIM**0.5, unit(conv(k, f"{block}.k_conv"))
        v = f.silu(conv(v, f"{block}.v_conv")).reshape(len(ids), heads, 1, -1)
        decay, beta = (-0.1 * f.softplus(decay)).exp(), beta.sigmoid()
        state, results = torch.zeros(heads, KEY_DIM, VALUE_DIM, dtype=x.dtype), []
        for t in range(len(ids)):
            state = state * decay[t, :, None, None]
            update = beta[t, :, None, None] * (v[t] - k[t, :, None] @ state)
            state = state + k[t, :, :, None] * update
            results.append((q[t, :, None] @ state).flatten())
        x = x + torch.stack(results) @ p[f"{block}.out.weight"]
    return x @ p["head.weight"].T


def documents_of(numbers):
    return pairwise([0, *np.flatnonzero(np.diff(numbers)) + 1, len(numbers)])


@pytest.mark.slow
@pytest.mark.parametrize(("key_heads", "heads", "leaf_rows"), [(4, 8, 1), (3, 3, 2), (1, 3, 1)])
def test_losses_and_gradients_are_pytorchs_in_every_layout(key_heads, heads, leaf_rows):
    from tests.nn import peer

    def mean_loss(parameters, batch):
        logits = [
            in_pytorch(parameters, ids[start:stop], key_heads, heads)
            for ids, numbers in zip(batch["inputs"], batch["documents"], strict=True)
            for start, stop in documents_of(numbers.numpy())
        ]
        kept, targets = batch["mask"].flatten(), batch["targets"].flatten()
        return peer.torch.nn.functional.cross_entropy(peer.torch.cat(logits)[kept], targets[kept])

    batch = packed_batch(4, LENGTH)
    graph = harness.trace(Hybrid(key_heads, heads), batch, leaf_rows=leaf_rows)
    assert graph.degrees[-1] == key_heads
    peer.check(graph, batch, mean_loss)


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_every_layout_and_instruction_set_gives_the_plain_interpreters_bits(precision):
    batch = packed_batch(2, LENGTH)
    graph = harness.trace(Hybrid(), batch, precision=precision)
    weights = harness.random_weights(graph)
    try:
        kernels.configure("numpy")
        expected = plain.run(graph, weights, batch).bits()
        for number, isa in enumerate(kernels.instruction_sets()):
            kernels.configure(isa, 1 + number % 2)
            tp, recompute = graph.degrees[number % 3], number % 2 == 0
            assert harness.run(graph, weights, batch, tp, 1, recompute).bits() == expected
    finally:
        kernels.configure()


@pytest.mark.slow
@pytest.mark.parametrize("gradients", ["fp32", "bf16", "integer"])
def test_ranks_train_as_one_process_does(gradients, tmp_path):
    train = samebits.Train(steps=3, batch=4, precision="bf16", gradients=gradients)
    job = samebits.Job(Hybrid(), packed_batch(8, 70), train)
    samebits.train_reference(job, tmp_path / "one")
    samebits.train(job, tmp_path / "four", ranks=4, tp=2)
    one, four = (
        [x.digest for x in samebits.committed_steps(tmp_path / n)] for n in ("one", "four")
    )
    assert one == four
    assert len(set(one)) == 3


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_packed_document_has_the_bits_that_it_has_alone_even_beside_nan():
    batch, own = harness.token_batch(1, 200, VOCAB - 1), np.s_[:, 37:170]
    alone = {name: x[own].copy() for name, x in batch.items()}
    batch["documents"] = np.repeat(np.int32([[4, 2, 4]]), [37, 133, 30], 1)
    batch["inputs"] = np.where(batch["documents"] == 2, batch["inputs"], VOCAB - 1)
    found = []
    for each, part in ((batch, own), (alone, np.s_[:])):
        graph = harness.trace(Hybrid(), each)
        weights = {
            x.name: harness.random_weights(graph)[x.name][: x.rows] for x in graph.parameters
        }
        weights["embed.weight"][-1] = np.nan
        leaf = Leaf(graph, weights, each)
        leaf.backward()
        embedded = next(i for i, node in enumerate(graph.nodes) if node.op == "embedding")
        found.append(np.concatenate([leaf.values[graph.output], leaf.gradients[embedded]], 2)[part])
    assert np.isfinite(found[0]).all()
    assert found[0].tobytes() == found[1].tobytes()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("known", [1, 63, 64, 100])
def test_no_token_depends_on_a_later_one(known):
    batch = harness.token_batch(1, LENGTH, VOCAB - 1)
    graph = harness.trace(Hybrid(), batch)
    weights = harness.random_weights(graph)
    weights["embed.weight"][VOCAB - 1] = np.nan
    before = harness.predict(graph, weights, batch)
    batch["inputs"][:, known:] = VOCAB - 1
    after = harness.predict(graph, weights, batch)
    assert after[:, :known].tobytes() == before[:, :known].tobytes()
    assert np.isnan(after[:, known:]).all()


@pytest.mark.parametrize(("precision", "tp"), [("fp32", 1), ("bf16", 2), ("int8", 4)])
def test_decoded_logits_equal_the_training_forward_pass(precision, tp):
    batch = harness.token_batch(3, LENGTH, VOCAB) | {"documents": np.zeros((3, LENGTH), np.int32)}
    graph = harness.trace(Hybrid(), batch, precision=precision)
    copies, tokens = harness.working_copies(graph, harness.random_weights(graph)), batch["inputs"]
    expected = harness.predict(graph, copies, batch)

    def decode(group):
        decoder = Slots(graph, group, copies, 3, LENGTH)
        decoder.extend([tokens[1, :40], [], [5]])
        decoder.reset(0)
        decoder.reset(2)
        # A slot that gets no token must keep its state.
        for counts in [(63, 1, 2), (1, 1, 0), (1, 0, 1), (0, 30, 0), (75, 108, 1)]:
            starts = list(decoder.lengths)
            logits = decoder.extend([tokens[i, starts[i] :][:n] for i, n in enumerate(counts)])
            for i in np.flatnonzero(counts):
                assert logits[i].tobytes() == expected[i, starts[i] + counts[i] - 1].tobytes()

    harness.on_members(tp, decode)
    if tp > 1:
        harness.on_members(tp, decode, harness.ThreadGroup)


def test_memory_and_arithmetic_grow_linearly_with_the_row():
    short, long = (harness.trace(Hybrid(), packed_batch(2, n)) for n in (1024, 8192))
    assert long.flops == 8 * short.flops
    assert activation_bytes(long, 1, 1, False, False).own <= (
        8 * activation_bytes(short, 1, 1, False, False).own
    )
    states = 2 * (8 * KEY_DIM * VALUE_DIM + 4 * KEY_DIM * 2 + 8 * VALUE_DIM * 4) + DIM * 3
    assert cache_bytes(long, 1) == cache_bytes(long, 10**6) == 4 * states


def test_a_state_that_only_decays_does_not_stay_subnormal():
    q, k, v, out = np.zeros((4, 1, 1000, 1, 4), np.float32)
    q[:], k[:, 0], v[:, 0] = 1, 1, 1
    ones, positions = np.ones((1, 1000, 1, 1), np.float32), np.arange(1000, dtype=np.int32)[None]
    kernels.delta_rule(out, q, k, v, -0.2 * ones, ones, positions)
    assert out[:, 300].all()
    assert not out[:, 400:].any()


class Given(nn.Module):
    def __init__(self, function):
        self.function, self.weight = function, nn.Parameter((DIM, 3))

    def forward(self, batch):
        return (self.function(batch["x"], self.weight) * self.weight[0, 0]).mean()


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x, w: nn.causal_conv(x[..., :5], w), r"\[channels, taps\] with 5 channels"),
        (lambda x, w: nn.causal_conv(x[:, 0], w), r"\[batch, length, channels\], not \(2, 12\)"),
        (lambda x, w: nn.causal_conv(x, w, documents=x[..., 0]), "must be integers"),
        (lambda x, w: nn.gated_delta_rule(x, x, x, *[x[..., :5]] * 2), "not both 5 equal heads"),
        (lambda x, w: nn.gated_delta_rule(x, x, x, x, x[..., :6]), "log-decays and betas of"),
        (lambda x, w: nn.gated_delta_rule(x, x, x[..., :7], x, x), "7 value columns are not 12"),
        (lambda x, w: nn.gated_delta_rule(x, x, x, *[x[..., :6]] * 2, key_heads=4), "must divide"),
    ],
)
def test_wrong_shapes_are_refused(function, message):
    with pytest.raises(Refused, match=message):
        harness.trace(Given(function), {"x": np.zeros((2, 9, DIM), np.float32)})
