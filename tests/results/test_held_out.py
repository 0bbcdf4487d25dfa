import math

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.results import metrics
from tests.inference.runs import Classifier, points


def logged(train, job, run, **options):
    records = []
    train(job, run, on_step=records.append, **options)
    return [record.eval_loss for record in records]


@pytest.mark.slow
@pytest.mark.parametrize(("rows", "precision"), [(3, "fp32"), (39, "fp32"), (39, "bf16")])
def test_ranks_the_reference_and_evaluate_give_one_loss_over_every_row(tmp_path, rows, precision):
    data, train = points(rows, 1), samebits.Train(3, 16, leaf_rows=4, precision=precision)
    job = samebits.Job(Classifier(), points(64, 0), train, held_out=data)
    every = {"eval.every": 2}
    losses = logged(samebits.train_reference, job, tmp_path / "a", overrides=every)
    assert losses[0] is None and losses[1] != losses[2]
    assert losses == logged(samebits.train, job, tmp_path / "b", ranks=4, tp=2, overrides=every)
    score = samebits.evaluate(tmp_path / "a", data, ranks=3, tp=1)
    assert (score.loss, score.rows, score.tokens) == (losses[2], rows, rows)
    logits = samebits.predict(tmp_path / "a", data, ranks=1).astype(np.float64)
    exact = np.log(np.exp(logits).sum(1)) - logits[np.arange(rows), data["label"]]
    assert score.loss == pytest.approx(exact.mean(), rel=1e-6)


@pytest.mark.slow
def test_a_limit_on_batches_logs_the_loss_of_the_first_rows(tmp_path):
    data = points(39, 1)
    job = samebits.Job(Classifier(), points(64, 0), samebits.Train(1, 8), held_out=data)
    losses = logged(samebits.train_reference, job, tmp_path, overrides={"eval.batches": 2})
    assert losses == [samebits.evaluate(tmp_path, data, rows=16, ranks=1).loss]


def test_no_targets_or_an_infinite_loss_give_no_number():
    assert math.isnan(metrics.add([]).mean)
    assert math.isnan(metrics.add([metrics.Total(None, 1), metrics.Total(5, 1)]).mean)


class Scored(nn.Module):
    def __init__(self, loss):
        self.embed, self.head, self.loss = nn.Embedding(7, 8), nn.ColumnLinear(8, 6), loss

    def forward(self, batch):
        return self.loss(self.head(self.embed(batch["inputs"])), batch["targets"], batch["mask"])


def z_loss(logits, targets, mask):
    return nn.cross_entropy(logits, targets, mask) + nn.Loss(logits.logsumexp(-1) ** 2, mask)


def mean_by_row(logits, targets, mask):
    return nn.cross_entropy(logits, targets, mask).values.sum(1).mean()


OBJECTIVES = {
    "z-loss": z_loss,
    "smoothed": lambda *given: nn.cross_entropy(*given, label_smoothing=0.5),
    "scaled": lambda *given: nn.cross_entropy(*given) * 3,
    "masked later": lambda x, y, mask: nn.Loss(2 * nn.cross_entropy(x, y).values, mask),
    "summed by row": mean_by_row,
}


def scored(folder, loss):
    tokens = np.random.default_rng(0).integers(0, 6, (9, 5))
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": tokens[:, :-1] > 1}
    job = samebits.Job(Scored(loss), data, samebits.Train(1, 4, leaf_rows=2))
    samebits.train_reference(job, folder)
    return data, samebits.evaluate(folder, data, ranks=2, tp=2)


@pytest.mark.slow
@pytest.mark.parametrize("name", OBJECTIVES)
def test_perplexity_is_that_of_the_cross_entropy_alone(tmp_path, name):
    data, score = scored(tmp_path, OBJECTIVES[name])
    logits = samebits.predict(tmp_path, data, ranks=1).astype(np.float64)
    chosen = np.take_along_axis(logits, data["targets"][..., None], 2)[..., 0]
    entropy = (np.log(np.exp(logits).sum(2)) - chosen)[data["mask"]].mean()
    assert score.perplexity == pytest.approx(math.exp(entropy), rel=1e-5)
    assert score.loss != pytest.approx(entropy, rel=1e-3)


@pytest.mark.slow
def test_a_model_without_cross_entropy_has_no_perplexity(tmp_path):
    _, score = scored(tmp_path, lambda x, _, mask: nn.Loss(nn.output(x).square().mean(-1), mask))
    assert score.perplexity is None and score.loss > 0
