"""Hybrids leave out padding if the graph shows that their state can't grow without bound."""

import numpy as np
import pytest

from samebits import nn
from samebits.graph.padding import skippable
from samebits.graph.shortening import Extent
from tests import needs
from tests.nn import harness
from tests.runtime.test_padding import Small, assert_same_bits, chats


@pytest.mark.parametrize(("family", "precision"), [("qwen3_5", "int8"), ("lfm2", "bf16")])
def test_hybrids_of_transformers(family, precision):
    torch = needs.module("torch")
    from tests.interop.pytorch import hybrids, peers

    ids = torch.randint(hybrids.VOCAB, (2, 200), generator=torch.Generator().manual_seed(0))
    real = (torch.arange(200) < 120).expand_as(ids)
    data = {"input_ids": ids, "labels": ids.where(real, -100)}
    data["attention_mask"] = real if family == "lfm2" else real.long()
    job = peers.job_of(hybrids.made(*hybrids.FAMILIES[family]), data, precision=precision)[1]
    assert assert_same_bits(job.graph, job.data.read(np.arange(2)), tp=2) == Extent(128)


def with_the_delta_rule(log_decay=nn.logsigmoid, beta=nn.sigmoid, **options):
    def middle(x, batch):
        return nn.gated_delta_rule(x, x, x, log_decay(x[..., :2]), beta(x[..., 2:4]), **options)

    return Small(middle)


def test_equal_keys_that_never_decay_leave_long_padding_finite():
    batch = chats(4096, [0])
    graph = harness.trace(with_the_delta_rule(), batch)
    limit = skippable(graph).weight_limit
    weights = {info.name: np.full(info.shape, limit, np.float32) for info in graph.parameters}
    assert_same_bits(graph, batch, weights=weights)


UNBOUNDED = {
    "a decay above 1": with_the_delta_rule(log_decay=nn.softplus),
    "a decay that may be above 1": with_the_delta_rule(log_decay=nn.tanh),
    "a decay in the wrong branch": with_the_delta_rule(lambda x: nn.where(x > 0, x, -x)),
    "a decay in another's branch": with_the_delta_rule(lambda x: nn.where(x > 1, -x, x)),
    "a beta of up to 2": with_the_delta_rule(beta=lambda x: 2 * x.sigmoid()),
    "a beta under 0": with_the_delta_rule(beta=nn.tanh),
    "keys of any length": with_the_delta_rule(normalize=False),
    "a logarithm that may be of zero": Small(lambda x, _: x.tanh().log1p()),
}


@pytest.mark.parametrize("case", UNBOUNDED)
def test_whole_rows_are_computed_without_a_bound(case):
    assert skippable(harness.trace(UNBOUNDED[case], chats(64, [5, 9]))) is None
