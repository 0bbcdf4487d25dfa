"""A sampled token's log-probability has the bits of training's cross-entropy, and of `score`."""

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.models.llama import Llama, LlamaConfig

LENGTH = 12


@pytest.mark.slow
@pytest.mark.parametrize(
    "options", [{}, {"temperature": 1.0}, {"temperature": 3.0, "top_p": 0.9, "ranks": 2, "tp": 2}]
)
def test_each_is_the_score_of_its_token_however_it_was_drawn(run, options):
    (done,) = samebits.generate(run, "The ", max_tokens=LENGTH, stop=[], **options)
    pairs = [((*done.prompt, *done.tokens[:at]), [x]) for at, x in enumerate(done.tokens)]
    scores = [each.log_likelihood for each in samebits.score(run, pairs, ranks=1)]
    assert done.sampled == done.tokens
    assert np.array(done.log_probs).tobytes() == np.array(scores).tobytes()


def test_a_stop_token_has_one_too(run):
    model, options = samebits.load(run), {"temperature": 2.0, "max_tokens": LENGTH}
    (whole,) = model.generate("The ", stop=[], **options)
    (cut,) = model.generate("The ", stop=[whole.tokens[5]], **options)
    assert cut.sampled == (*cut.tokens, whole.tokens[5])
    assert cut.log_probs == whole.log_probs[: len(cut.sampled)]


class Comparing(nn.Module):
    def __init__(self, gathers):
        self.lm = Llama(LlamaConfig(vocab=257, dim=32, layers=1, heads=4, ffn=64))
        self.gathers = gathers

    def forward(self, batch):
        logits = nn.output(self.lm.logits(batch["inputs"]))
        loss = nn.cross_entropy(nn.gather(logits) if self.gathers else logits, batch["targets"])
        nn.metric("equal", (-loss.values == batch["log_probs"]).float())
        return loss


@pytest.mark.slow
@pytest.mark.parametrize(
    ("precision", "gathers"),
    [
        ("fp32", False),
        ("fp32", True),
        ("bf16", False),
        ("int8", False),
        ("int8-full", False),
        ("int8-full", True),
        ("int8-max", False),
    ],
)
def test_a_training_step_computes_the_same_bits(tmp_path, precision, gathers):
    def job(tokens, log_probs, steps):
        rows = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "log_probs": log_probs}
        train = samebits.Train(steps=steps, batch=8, precision=precision)
        return samebits.Job(Comparing(gathers), rows, train, samebits.Optimizer(lr=0.1))

    first, second, records = tmp_path / "first", tmp_path / "second", []
    samebits.train_reference(job(np.ones((8, LENGTH + 1), int), np.zeros((8, LENGTH)), 1), first)
    done = samebits.generate(first, [[5]] * 8, max_tokens=LENGTH, temperature=1.0, ranks=1)
    tokens = np.array([x.prompt + x.sampled for x in done])
    on_samples = job(tokens, np.array([x.log_probs for x in done]), 2)
    samebits.fork(first, on_samples, second)
    samebits.train(on_samples, second, ranks=1, on_step=records.append)
    assert [each.metrics["train/equal"] for each in records] == [1]
