"""A graph that is cut into segments gives the whole graph's loss and gradients, byte for byte."""

import random
from functools import partial

import numpy as np
import pytest

from samebits import nn
from samebits.calls.builder import Crossing
from samebits.graph.cuts import Cuts
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.crossing import frame_bytes
from samebits.runtime.passes.scheduling import Slot
from samebits.runtime.program import Program, activation_bytes, private_arena
from tests import needs
from tests.nn import harness
from tests.nn.hybrid import Hybrid, packed_batch
from tests.nn.test_random_models import LENGTH, VOCAB, Random

LEAVES = 3


def in_segments(graph, weights, batch, nodes, tp, recompute=0.0):
    """Each TP rank's bytes for each leaf. A segment runs all forward passes before any backward."""
    slots = LEAVES if nodes else 1

    def member(group):
        copies, sinks = harness.working_copies(graph, weights), []
        programs, segments = [], Cuts(graph).segments(nodes)
        for segment in segments:
            own = activation_bytes(graph, graph.leaf_rows, tp, recompute, True, segment, slots).own
            arena = private_arena(own)
            arena[...] = 0xFF  # NaN, in case anything is read before it is written
            make = partial(Program, graph, graph.leaf_rows, apart(group, segment), copies, 7)
            in_slots = (Slot(leaf % slots, slots) for leaf in range(LEAVES))
            programs.append([make(recompute, arena, segment=segment, slot=x) for x in in_slots])

        def cross(frame, run):
            sent = []
            run(Crossing(frame, sent.extend))
            return b"".join(part.tobytes() for part in sent)

        def forward(leaf):
            frame, lo = b"", leaf * graph.leaf_rows
            rows = {name: x[lo : lo + graph.leaf_rows] for name, x in batch.items()}
            for segment, program in zip(segments, (each[leaf] for each in programs), strict=True):
                assert len(frame) == frame_bytes(graph, segment.start.values, tp, group.index)
                frame = cross(frame, partial(program.forward, rows, 1, lo, None))

        def backward(leaf):
            frame, sink = b"", harness.GradientAccumulator(graph, tp)
            for program in (each[leaf] for each in reversed(programs)):
                frame = cross(frame, partial(program.backward, sink))
            assert sink.finished == len(graph.uses)
            loss, count = programs[-1][leaf].loss()
            sinks.append((loss.tobytes(), count, [each.tobytes() for each in sink.gradients]))

        for first in range(0, LEAVES, slots):
            for half in forward, backward:
                for leaf in range(first, first + slots):
                    half(leaf)
        return sinks

    return harness.on_members(tp, member)


def apart(group, segment):
    """The group, with memory of its own for a segment, as another host would have."""
    if group.size == 1:
        return group

    class OnItsHost(harness.SharingGroup):
        begin, arrive, wait = map(staticmethod, (group.begin, group.arrive, group.wait))

        def memory(self, nbytes):
            memories = self.meeting.memories
            return memories.setdefault(segment.start, np.full(nbytes, 0xFF, np.uint8))

    return OnItsHost(group.meeting, group.index)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(24))
def test_a_random_model_keeps_its_bits_at_every_legal_cut(seed):
    rng = random.Random(seed)
    leaf_rows, precision = rng.choice([1, 2]), rng.choice(["fp32", "bf16", "int8"])
    batch = harness.token_batch(LEAVES * leaf_rows, LENGTH, VOCAB, seed)
    graph = harness.trace(Random(seed), batch, leaf_rows=leaf_rows, precision=precision, max_tp=4)
    weights, legal = harness.random_weights(graph, scale=0.1), list(Cuts(graph).legal)
    assert legal
    whole = {tp: in_segments(graph, weights, batch, [], tp) for tp in (1, rng.choice([2, 3, 4]))}
    for nodes in [legal, *([node] for node in legal)]:
        tp, recompute = rng.choice(list(whole)), rng.choice([0, 0.5, 1])
        assert in_segments(graph, weights, batch, nodes, tp, recompute) == whole[tp], nodes


@pytest.mark.parametrize("precision", ["bf16", "int8", "int8-full", "int8-max"])
def test_ranks_that_share_panels_and_rows_keep_their_bits(precision):
    batch = harness.token_batch(LEAVES, 256, VOCAB)
    model = Llama(LlamaConfig(256, 2, 4, 512, VOCAB, kv_heads=2, tied=True, dropout=0.1))
    graph = harness.trace(model, batch, precision=precision, max_tp=2)
    weights, legal = harness.random_weights(graph, scale=0.05), list(Cuts(graph).legal)
    whole = in_segments(graph, weights, batch, [], 2)
    for nodes, recompute in (legal[1::2], 0), (legal[::3], 1):
        assert in_segments(graph, weights, batch, nodes, 2, recompute) == whole


def keeps_its_bits_at_all_legal_cuts(graph, weights, batch):
    legal, tp = list(Cuts(graph).legal), graph.degrees[-1]
    whole = in_segments(graph, weights, batch, [], tp)
    return len(legal) > 2 and in_segments(graph, weights, batch, legal, tp) == whole


def test_recurrences_keep_their_bits():
    batch = packed_batch(LEAVES, 70)
    graph = harness.trace(Hybrid(), batch, precision="bf16", max_tp=2)
    assert keeps_its_bits_at_all_legal_cuts(graph, harness.random_weights(graph), batch)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "head", "keys"),
    [
        ("gpt2", "CausalLM", {}),
        (
            "t5",
            "Seq2SeqLM",
            {"d_kv": 8, "d_ff": 64, "num_decoder_layers": 2, "decoder_start_token_id": 0},
        ),
    ],
)
def test_imported_models_keep_their_bits(kind, head, keys):
    """A decoder's cross-attention is why cuts can't follow the layers' names."""
    needs.module("transformers")
    from tests.interop.pytorch.modules import VOCAB, small
    from tests.interop.pytorch.peers import job_of

    ids = np.random.default_rng(0).integers(3, VOCAB, (LEAVES, 7))
    _, job = job_of(small(kind, head, **keys), {"input_ids": ids, "labels": ids})
    weights = {info.name: job.initial_rows(info, 0, info.shape[0]) for info in job.graph.parameters}
    assert keeps_its_bits_at_all_legal_cuts(job.graph, weights, job.data.read(np.arange(LEAVES)))


def test_a_value_that_column_parallel_layers_share_is_not_cut_between_them():
    class Decoder(nn.Module):
        def __init__(self):
            self.embed, self.head = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB)
            self.keys = [nn.ColumnLinear(8, 8) for _ in range(2)]
            self.outs = [nn.RowLinear(8, 8) for _ in range(2)]

        def forward(self, batch):
            x = encoded = self.embed(batch["inputs"]).tanh()
            for keys, out in zip(self.keys, self.outs, strict=True):
                x = x + out(keys(encoded))
            return nn.cross_entropy(self.head(x), batch["targets"])

    graph = harness.trace(Decoder(), harness.token_batch(2, LENGTH, VOCAB), max_tp=2)
    first, second = (i for i, node in enumerate(graph.nodes) if node.op == "row_linear")
    legal = list(Cuts(graph).legal)
    assert min(legal) < first and max(legal) > second
    assert not [node for node in legal if first < node < second]


def test_a_further_slot_takes_only_what_backward_needs():
    batch = harness.token_batch(1, 64, VOCAB)
    graph = harness.trace(Llama(LlamaConfig(64, 8, 4, 256, VOCAB)), batch, max_tp=1)
    cuts = Cuts(graph)
    first, _ = cuts.segments(
        [i for i in cuts.legal if graph.nodes[i].layer == "blocks.4.attention_norm"][:1]
    )

    def slot_bytes(recompute):
        two, three = (activation_bytes(graph, 1, 1, recompute, True, first, n).own for n in (2, 3))
        return three - two

    residual = 64 * 64 * 4
    assert 4 * residual <= slot_bytes(1) < 6 * residual < slot_bytes(0.5) < slot_bytes(0)


def test_a_slot_of_a_stage_that_recomputes_keeps_no_packed_weights():
    batch = harness.token_batch(1, 1024, 37)
    graph = harness.trace(Llama(LlamaConfig(256, 2, 4, 4096, 37)), batch, precision="int8")
    cuts = Cuts(graph)
    node = next(node for node in cuts.legal if graph.nodes[node].layer.startswith("blocks.1"))
    first_block = cuts.segments([node])[0]
    two, three = (activation_bytes(graph, 1, 1, 1, True, first_block, x).own for x in (2, 3))
    assert three - two < 1.5 * frame_bytes(graph, first_block.end.values)
