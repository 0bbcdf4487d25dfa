"""A shortened graph has the whole one's bits, and one that reads its padding isn't shortened."""

import numpy as np
import pytest

from samebits import nn
from samebits.arithmetic import kernels
from samebits.calls.group import Alone
from samebits.graph.padding import skippable
from samebits.graph.shortening import Extent
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.runtime.padding import Extents, is_within
from samebits.runtime.scoring import Scorer
from tests import needs
from tests.nn import harness

VOCAB = 211


def llama(**changes):
    return Llama(LlamaConfig(32, 2, 4, 64, VOCAB, kv_heads=2, **changes))


def chats(length, ends, prompt=0.0):
    at, ends = np.arange(length), np.array(ends)[:, None]
    batch = harness.token_batch(len(ends), length, VOCAB)
    return batch | {"mask": (at < ends) & (at >= prompt * ends)}


class Small(nn.Module):
    def __init__(self, middle=lambda x, batch: x, end=lambda logits, batch: None):
        self.embed, self.head = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB)
        self.middle, self.end = middle, end

    def forward(self, batch):
        logits = self.head(self.middle(self.embed(batch["inputs"]), batch))
        loss = nn.cross_entropy(logits, batch["targets"], batch["mask"])
        self.end(logits, batch)
        return loss


def extent_of(graph, batch):
    return Extents(graph, skippable(graph)).of(batch, graph.batch)


def assert_same_bits(graph, batch, tp=1, weights=None, **options):
    extent, weights = extent_of(graph, batch), weights or harness.random_weights(graph)
    short = Extents(graph, skippable(graph)).graph(extent)
    assert short.flops < graph.flops
    whole = harness.run(graph, weights, batch)
    assert harness.run(short, weights, batch, tp, **options).bits() == whole.bits()
    copies = harness.working_copies(graph, weights)
    scorers = (Scorer(each, graph.batch, Alone(), copies, metrics=True) for each in (graph, short))
    first, second = (np.array(each.run(batch)).tobytes() for each in scorers)
    assert first == second
    return extent


MODELS = {
    "llama": lambda: llama(tied=True, dropout=0.2, qkv_bias=True, pad_token=3),
    "windows and head norms": lambda: llama(qk_norm=True, window=9),
    "gpt2": lambda: GPT2(
        GPT2Config(
            dim=32,
            layers=1,
            heads=4,
            vocab=VOCAB,
            positions=400,
            dropout=0.1,
            attention_dropout=0.1,
        )
    ),
}


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize(
    ("length", "ends", "prompt", "leaf_rows", "options"),
    [
        (301, [129, 3], 0, 1, {"tp": 2}),
        (256, [0, 128, 17, 5], 0, 2, {"recompute": True}),
        (256, [120, 110], 0.9, 2, {"tp": 4}),
        (140, [0, 0], 0, 1, {"micro": 1}),
    ],
)
def test_built_in_models(model, precision, length, ends, prompt, leaf_rows, options):
    batch = chats(length, ends, prompt)
    batch["documents"] = np.tile(np.arange(length, dtype=np.int32) // 50, (len(ends), 1))
    graph = harness.trace(MODELS[model](), batch, precision=precision, leaf_rows=leaf_rows)
    extent = assert_same_bits(graph, batch, **options)
    assert bool(extent.first_logit) == bool(prompt)


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize(
    ("length", "leaf_rows", "stop"), [(301, 1, 301), (400, 1, 384), (384, 2, 384)]
)
def test_an_output_layer_in_int8_leaves_out_whole_blocks(model, length, leaf_rows, stop):
    batch = chats(length, [290, 280], 0.85)
    graph = harness.trace(MODELS[model](), batch, precision="int8-full", leaf_rows=leaf_rows)
    assert assert_same_bits(graph, batch, tp=2) == Extent(stop, 128)


@pytest.mark.parametrize("kind", ["qwen3", "gemma3_text", "gpt_neox", "olmo2", "phi3"])
def test_models_of_transformers(kind):
    needs.module("torch")
    from tests.interop.pytorch import modules, peers

    ids = modules.tokens(64)
    kept = (modules.torch.arange(64) < 30).expand_as(ids)
    labels = ids.masked_fill(~kept, -100)
    labels[:, :20] = -100
    data = {"input_ids": ids, "attention_mask": kept.long(), "labels": labels}
    module = modules.small(kind, num_key_value_heads=2, head_dim=8, vocab_size=VOCAB)
    graph = peers.job_of(module, data, precision="bf16")[1].graph
    batch = {name: x.numpy().astype(np.int32) for name, x in data.items()}
    assert assert_same_bits(graph, batch, tp=2) == Extent(32, 16)


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize(
    "keys",
    [
        {"balancing_loss": 0.1, "shared_ffn": 16},
        {"bias_rate": 0.01, "normalize": False},
        {"bias_rate": 0.01},
    ],
)
def test_experts_with_their_loads_and_metrics(precision, keys):
    batch, experts = chats(128, [50, 60], 0.9), ExpertsConfig(count=4, choices=2, ffn=32, **keys)
    graph = harness.trace(llama(experts=experts), batch, precision=precision)
    assert assert_same_bits(graph, batch, tp=2) == Extent(64, 32)


def test_a_router_that_counts_padding_gets_whole_rows():
    batch, model = chats(128, [5, 9]), Small()
    model.router = nn.Router(8, 4, 1, balancing_loss=0.1)
    model.middle = lambda x, batch: x * model.router(x, batch["inputs"] >= 0).weights
    assert len(skippable(harness.trace(model, batch)).masks) == 2  # A pass has the tokens of both.


def test_a_metric_keeps_the_tokens_of_its_own_mask():
    def report(logits, batch):
        nn.metric("accuracy", nn.argmax(logits, -1) == batch["targets"], batch["mask"])
        nn.metric("logit", logits.sum(-1), batch["real"])

    batch = chats(100, [9, 12]) | {"real": chats(100, [3, 40])["mask"]}
    assert assert_same_bits(harness.trace(Small(end=report), batch), batch) == Extent(48)


@pytest.mark.parametrize(
    "reader",
    [
        lambda x, y: nn.attention(x, y, y, 2) + y,
        lambda x, y: nn.cat([x, y, y, y], 2).reshape(*x.shape, 4).tanh().sum(-1),
    ],
    ids=["keys and values", "joined three times"],
)
def test_a_whole_tensor_that_one_node_reads_twice_gets_its_gradients_in_order(reader):
    features = np.random.default_rng(0).standard_normal((2, 64, 8), np.float32)
    batch, model = chats(64, [20, 9]) | {"features": features}, Small()
    model.project = nn.Linear(8, 8)
    model.middle = lambda x, batch: reader(x, model.project(batch["features"]))
    assert assert_same_bits(harness.trace(model, batch), batch) == Extent(32)


READS_PADDING = {
    "attention that sees later tokens": Small(lambda x, _: nn.attention(x, x, x, 2, causal=False)),
    "a mean over the row": Small(lambda x, _: x + x.mean(1, keepdim=True)),
    "a shift to earlier tokens": Small(lambda x, _: nn.cat([x[:, 1:], x[:, :1]], 1)),
    "a metric of every token": Small(end=lambda logits, _: nn.metric("all", logits.sum(-1))),
    "a division that may be by zero": Small(lambda x, _: x / x.sum(-1, keepdim=True)),
    "an exponential that may overflow": Small(lambda x, _: (100 * x).exp()),
    "a root whose slope may be infinite": Small(lambda x, _: (x * x).sqrt()),
    "a constant that overflows": Small(lambda x, _: x * 1e38),
    "a tiny eps": llama(norm_eps=1e-60),
    "experts in int8": llama(experts=ExpertsConfig(count=4, choices=2, ffn=32)),
}


@pytest.mark.parametrize("case", READS_PADDING)
def test_nothing_is_left_out_unless_the_graph_proves_it_exact(case):
    batch = chats(256, [5, 9])
    assert skippable(harness.trace(Small(), batch, precision="int8"))
    assert skippable(harness.trace(READS_PADDING[case], batch, precision="int8")) is None


@pytest.mark.parametrize(("precision", "length"), [("fp32", 100), ("int8", 320)])
def test_rows_that_share_a_leaf_must_keep_their_lanes_and_blocks(precision, length):
    graph = harness.trace(llama(), chats(length, [5, 9]), precision=precision, leaf_rows=2)
    assert skippable(graph) is None


@pytest.mark.parametrize(("field", "value"), [("inputs", VOCAB), ("inputs", -1), ("x", np.nan)])
def test_bad_data_in_the_padding_gets_the_whole_pass(field, value):
    batch = chats(64, [5, 9]) | {"x": np.ones((2, 64, 8), np.float32)}
    graph = harness.trace(Small(lambda x, batch: x * batch["x"]), batch)
    assert assert_same_bits(graph, batch) == Extent(16)
    batch[field][1, -1] = value
    assert extent_of(graph, batch) is None


@pytest.mark.parametrize("precision", ["fp32", "int8"])
@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("signs", [[1], [1, -1]])
def test_weights_at_the_limit_leave_the_padding_finite(model, precision, signs):
    batch, random = chats(256, [0]), np.random.default_rng(0)
    graph = harness.trace(MODELS[model](), batch, precision=precision)
    values = np.float32(signs) * skippable(graph).weight_limit
    weights = {info.name: random.choice(values, info.shape) for info in graph.parameters}
    assert not any(each.any() for each in harness.run(graph, weights, batch).gradients.values())


@pytest.mark.parametrize("convert", [np.asarray, kernels.to_bf16])
@pytest.mark.parametrize("value", [4.5, -4.5, np.inf, -np.inf, np.nan, -np.nan])
def test_one_value_beyond_the_limit_is_found(convert, value):
    values = np.resize(np.float32([4, -4, 0, -0.0, 1e-9]), 300_000)
    assert is_within(convert(values), 4.0)
    values[-1] = value
    assert not is_within(convert(values), 4.0)
