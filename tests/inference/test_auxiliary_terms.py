"""Where a loss has several cross-entropies, the user names the one that is scored."""

import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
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


@pytest.mark.slow
@pytest.mark.parametrize("is_imported", [False, True])
@pytest.mark.parametrize(
    "terms",
    [
        ("next", "prompt"),
        ("next", "same token"),
        ("next", "ahead"),
        ("own next", "own ahead"),
        ("own next", "own prompt"),
    ],
)
@pytest.mark.parametrize("order", [1, -1])
def test_a_term_is_scored_only_by_its_number(tmp_path, terms, order, is_imported):
    model, weights = imported(terms[::order]) if is_imported else (Own(terms[::order]), None)
    samebits.train_reference(Job(model, DATA, Train(1, 8), weights=weights), tmp_path)
    by_shape = sorted(samebits.state_dict(tmp_path).items(), key=lambda x: (x[1].ndim, x[0]))
    bias, table, head = (np.asarray(array) for _, array in by_shape)
    logits, targets, mask = TERMS[terms[0]](table[DATA["inputs"]] @ head.T + bias, DATA)
    logs = logits - np.log(np.exp(logits).sum(2, keepdims=True))
    wanted = (np.take_along_axis(logs, targets[..., None], 2)[..., 0] * mask).sum(1)
    with pytest.raises(Refused, match=r"(?s)several terms.*term=N.*\n  1: .*\n  2: "):
        samebits.score(tmp_path, DATA, ranks=1)
    term = 1 if order == 1 else 2
    found = [each.log_likelihood for each in samebits.score(tmp_path, DATA, term=term, ranks=1)]
    np.testing.assert_allclose(found, wanted, rtol=1e-5)
    unnamed, named = (samebits.evaluate(tmp_path, DATA, term=x, ranks=1) for x in (None, term))
    assert (unnamed.perplexity, len(unnamed.terms), unnamed.loss) == (None, 2, named.loss)
    assert named.perplexity == pytest.approx(np.exp(-wanted.sum() / mask.sum()), rel=1e-5)


@pytest.mark.parametrize(
    "main", ["no marked prompt", "no padding", "ignores padding", "labels", "last"]
)
def test_each_term_of_a_loaded_model_counts_its_own_targets(tmp_path, main):
    is_prompt = np.tile(np.arange(6) < 2, (8, 1))
    data = DATA | {"is_prompt": is_prompt, "labels": DATA["targets"] * ~is_prompt}
    names = ["marked prompt", main]
    samebits.train_reference(Job(Own(names), data, Train(1, 8)), tmp_path)
    with samebits.load(tmp_path) as model:
        for term, name in enumerate(names, 1):
            counts = [each.tokens for each in model.score(data, term=term)]
            assert counts == TERMS[name](is_prompt, data)[2].sum(1).tolist()


@pytest.mark.slow
def test_the_list_shows_each_terms_logits_targets_and_mask(tmp_path):
    samebits.train_reference(Job(Own(["own prompt", "own next"]), DATA, Train(1, 8)), tmp_path)
    start = "the cross-entropy of head(...inputs)[:, 0:5] against inputs[:, 1:6], where"
    listed = (f"{start} ~mask[:, 1:6]", f"{start} mask[:, 1:6]")
    assert samebits.evaluate(tmp_path, DATA, ranks=1).terms == listed
    for use in (samebits.score, samebits.evaluate):
        for term in (0, 3, "1"):
            with pytest.raises(Refused, match=f"has no term {term!r}") as refusal:
                use(tmp_path, DATA, term=term, ranks=1)
            assert str(refusal.value).endswith(f"  1: {listed[0]}\n  2: {listed[1]}")


@pytest.mark.slow
def test_the_commands_take_a_term(tmp_path):
    class Bytes(Own):
        def __init__(self, terms):
            self.embed, self.head, self.terms = nn.Embedding(257, 8), nn.Linear(8, 257), terms

    run, text = tmp_path / "run", tmp_path / "text.txt"
    text.write_text("abcde")
    samebits.train_reference(Job(Bytes(["same token", "next"]), DATA, Train(1, 8)), run)

    def printed(command, *options, code=0):
        given = [command, str(run), str(text), "--tokenizer", "bytes", "--ranks", "1", *options]
        done = subprocess.run(
            [sys.executable, "-m", "samebits", *given], capture_output=True, text=True, check=False
        )
        assert done.returncode == code, done.stderr
        return done.stdout + done.stderr

    assert "\n  2: the cross-entropy of head(...inputs) against targets" in printed("score", code=2)
    (wanted,) = samebits.score(run, ["abcde"], term=2, tokenizer="bytes", ranks=1)
    assert printed("score", "--term", "2").startswith(f"{wanted.log_likelihood:.6f}")
    text.write_text("abcdefghijklmn")
    assert "For a perplexity, name one" in (said := printed("eval")) and "  perplexity" not in said
    assert "  perplexity" in printed("eval", "--term", "2")
