"""A score is that of the batch's targets, wherever the loss has other terms of the same logits."""

import numpy as np
import pytest

import samebits
from samebits import Job, Train, nn
from tests import needs
from tests.inference.test_whose_output import DATA, VOCAB

# Each gives the logits, targets and mask of a cross-entropy.
TERMS = {
    "next": lambda z, b: (z, b["targets"], b["mask"]),
    "prompt": lambda z, b: (z, b["targets"], ~b["mask"]),
    "same token": lambda z, b: (z, b["inputs"], b["mask"]),
    "ahead": lambda z, b: (z[:, :-1], b["targets"][:, 1:], b["mask"][:, 1:]),
    "marked prompt": lambda z, b: (z, b["targets"], b["mask"] & b["is_prompt"]),
    "no marked prompt": lambda z, b: (z, b["targets"], b["mask"] & ~b["is_prompt"]),
    "no padding": lambda z, b: (z, b["targets"], b["mask"] & (b["targets"] > 1)),
    "ignores padding": lambda z, b: (z, b["targets"], b["targets"] > 0),
    "labels": lambda z, b: (z, b["labels"], b["labels"] > 0),
    "last": lambda z, b: (z[:, -1:], b["targets"][:, -1:], b["mask"][:, -1:]),
    "own next": lambda z, b: (z[:, :-1], b["inputs"][:, 1:], b["mask"][:, 1:]),
    "own prompt": lambda z, b: (z[:, :-1], b["inputs"][:, 1:], ~b["mask"][:, 1:]),
    "own ahead": lambda z, b: (z[:, :-2], b["inputs"][:, 2:], b["mask"][:, 2:]),
}


class Own(nn.Module):
    def __init__(self, terms):
        self.embed, self.head, self.terms = nn.Embedding(VOCAB, 8), nn.Linear(8, VOCAB), terms

    def forward(self, batch):
        logits = self.head(self.embed(batch["inputs"]))
        terms = (TERMS[name](logits, batch) for name in self.terms)
        first, second = (nn.cross_entropy(*term).values.sum(1) for term in terms)
        return (first + second).mean()


def imported(terms):
    torch = needs.module("torch")

    def summed(logits, targets, mask):
        losses = torch.nn.functional.cross_entropy(logits.mT, targets, reduction="none")
        return (losses * mask).sum(1)

    class Module(torch.nn.Sequential):
        def forward(self, **batch):
            logits = super().forward(batch["inputs"])
            first, second = (summed(*TERMS[name](logits, batch)) for name in terms)
            return (first + second).mean()

    torch.manual_seed(0)
    return samebits.from_torch(Module(torch.nn.Embedding(VOCAB, 8), torch.nn.Linear(8, VOCAB)))


@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize(
    "terms",
    [("next", "prompt"), ("next", "same token"), ("next", "ahead"), ("own next", "own ahead")],
)
@pytest.mark.parametrize("order", [1, -1])
def test_the_order_of_the_terms_changes_no_score(tmp_path, terms, order, is_imported):
    model, weights = imported(terms[::order]) if is_imported else (Own(terms[::order]), None)
    samebits.train_reference(Job(model, DATA, Train(1, 8), weights=weights), tmp_path)
    by_shape = sorted(samebits.state_dict(tmp_path).items(), key=lambda x: (x[1].ndim, x[0]))
    bias, table, head = (np.asarray(array) for _, array in by_shape)
    logits, targets, mask = TERMS[terms[0]](table[DATA["inputs"]] @ head.T + bias, DATA)
    logs = logits - np.log(np.exp(logits).sum(2, keepdims=True))
    wanted = (np.take_along_axis(logs, targets[..., None], 2)[..., 0] * mask).sum(1)
    found = [each.log_likelihood for each in samebits.score(tmp_path, DATA, ranks=1)]
    np.testing.assert_allclose(found, wanted, rtol=1e-5)


@pytest.mark.parametrize("other", ["marked prompt", "next"])
@pytest.mark.parametrize(
    "main", ["no marked prompt", "no padding", "ignores padding", "labels", "last"]
)
def test_the_first_term_stays_unless_the_batch_contradicts_it(tmp_path, main, other):
    is_prompt = np.tile(np.arange(6) < 2, (8, 1))
    data = DATA | {"is_prompt": is_prompt, "labels": DATA["targets"] * ~is_prompt}
    samebits.train_reference(Job(Own([main, other]), data, Train(1, 8)), tmp_path)
    counts = [each.tokens for each in samebits.score(tmp_path, data, ranks=1)]
    assert counts == TERMS[main](is_prompt, data)[2].sum(1).tolist()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No `targets` show the main one.")
def test_a_model_that_shifts_its_own_targets_scores_no_prompts(tmp_path):
    samebits.train_reference(Job(Own(["own prompt", "own next"]), DATA, Train(1, 8)), tmp_path)
    counts = [each.tokens for each in samebits.score(tmp_path, DATA, ranks=1)]
    assert counts == DATA["mask"][:, 1:].sum(1).tolist()
