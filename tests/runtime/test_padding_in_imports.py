"""Imported models that mix a row's tokens in their own ways keep their bits without padding."""

import numpy as np
import pytest

from samebits.graph.padding import skippable
from tests import needs
from tests.runtime.test_padding import assert_same_bits

torch = needs.module("torch")

from tests.interop.pytorch import modules, peers  # noqa: E402

F = torch.nn.functional
LENGTH = 64


def next_token_loss(logits, labels):
    targets = F.pad(labels, (0, 1), value=-100)[:, 1:]
    return F.cross_entropy(logits.flatten(0, 1), targets.flatten())


def preference(model, ids, mask, labels):
    def likelihood(tokens):
        logs = model(tokens, attention_mask=mask).logits[:, :-1].log_softmax(-1)
        return (logs.gather(2, tokens[:, 1:, None])[..., 0] * (labels[:, 1:] >= 0)).sum(1)

    return -F.logsigmoid(0.1 * (likelihood(ids) - likelihood(ids.flip(1)))).mean()


def prefix_lm(model, ids, mask, labels):
    at = torch.arange(LENGTH)
    seen = (at <= at[:, None]) | ((labels < 0) & (mask > 0))[:, None, None]
    return next_token_loss(model(ids, attention_mask=seen).logits, labels)


def positions_from_the_mask(model, ids, mask, labels):
    positions = (mask.cumsum(1) - 1).clamp(min=0)
    return model(ids, attention_mask=mask, position_ids=positions, labels=labels).loss


def flipped_rows(model, ids, mask, labels):
    return model(ids.flip(1), attention_mask=mask.flip(1), labels=labels.flip(1)).loss


def flipped_logits(model, ids, mask, labels):
    return next_token_loss(model(ids.flip(1)).logits.flip(1), labels)


def own_loss(model, ids, mask, labels):
    return model(ids, attention_mask=mask, labels=labels).loss


class WithLoss(torch.nn.Module):
    def __init__(self, model, loss):
        super().__init__()
        self.model, self.loss = model, loss

    def forward(self, input_ids, attention_mask, labels):
        return self.loss(self.model, input_ids, attention_mask, labels)


@pytest.mark.parametrize(
    ("kind", "options", "loss", "is_shortened"),
    [
        ("llama", {}, preference, False),
        ("llama", {}, prefix_lm, False),
        ("llama", {}, flipped_logits, False),
        ("llama", {}, positions_from_the_mask, False),
        ("llama", {}, flipped_rows, True),
        ("gpt2", {}, own_loss, True),
        ("mixtral", {"balancing_loss": 0.1}, own_loss, True),
    ],
)
def test_an_import_keeps_its_bits_or_its_whole_rows(kind, options, loss, is_shortened):
    ids, at = modules.tokens(LENGTH), torch.arange(LENGTH)
    data = {
        "input_ids": ids,
        "attention_mask": ((at >= 5) & (at < 40)).long().expand_as(ids),
        "labels": ids.masked_fill((at < 20) | (at >= 30), -100),
    }
    model = modules.small(kind, num_hidden_layers=1, num_key_value_heads=2).train()
    job = peers.job_of(WithLoss(model, loss), data, precision="bf16", **options)[1]
    assert bool(skippable(job.graph)) == is_shortened
    if is_shortened:
        assert_same_bits(job.graph, job.data.read(np.arange(job.graph.batch)), tp=2)
