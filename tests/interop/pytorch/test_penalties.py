"""A penalty beside a guarded mean counts in a batch with no label, as it does in PyTorch."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.arithmetic.tree import Span
from samebits.compat.old_graphs import by_the_first_rules
from samebits.data.dataset import sample_order
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.published import ROWS, WithLoss, trained

DIVISORS = {
    "clamp": lambda known: known.sum().clamp(min=1),
    "cast": lambda known: known.float().sum().clamp(min=1e-9),
    "plus": lambda known: known.sum() + 1e-8,
}
X, KNOWN = np.random.default_rng(0).normal(size=(12, 3)).astype("f"), np.arange(12) == 0


class Penalized(torch.nn.Linear):
    def __init__(self, divisor):
        torch.manual_seed(0)
        super().__init__(3, 1)
        self.divisor = DIVISORS[divisor]

    def forward(self, x, known):
        errors = (super().forward(x) - x).square()
        errors = errors if known.ndim > 1 else errors[:, 0]
        penalty = 0.5 * self.weight.square().sum() + self.weight.sum().detach()
        return (errors * known).sum() / self.divisor(known) + penalty


def job_of(divisor, known=KNOWN, **keys):
    model, weights = samebits.from_torch(Penalized(divisor))
    sgd = samebits.Optimizer(kind="sgd", lr=0.1, clip=0.0, weight_decay=0.0, momentum=0.0)
    train, constant = samebits.Train(3, 4, **keys), samebits.Schedule(kind="constant")
    return samebits.Job(model, {"x": X, "known": known}, train, sgd, constant, weights=weights)


@pytest.mark.parametrize(
    ("divisor", "known", "gradients"),
    [
        *((name, KNOWN, "fp32") for name in DIVISORS),
        *((name, KNOWN[:, None], "fp32") for name in DIVISORS),
        ("plus", KNOWN * np.float32(0.3), "fp32"),
        ("clamp", KNOWN.astype(int), "bf16"),
        ("cast", KNOWN + np.float32(0.3), "fp32"),
    ],
)
def test_a_penalty_counts_in_a_batch_without_a_label(tmp_path, divisor, known, gradients):
    samebits.train_reference(job := job_of(divisor, known, gradients=gradients), tmp_path)
    twin, tolerance = Penalized(divisor), 1e-5 if gradients == "fp32" else 5e-3
    sgd = torch.optim.SGD(twin.parameters(), lr=0.1)
    for step in samebits.committed_steps(tmp_path):
        rows = job.spec.order(job.data, job.spec.rows(step.step))
        sgd.zero_grad()
        (loss := twin(torch.tensor(X[rows]), torch.tensor(known[rows]))).backward()
        sgd.step()
        assert step.loss == pytest.approx(loss.item(), abs=tolerance)
    ours = samebits.state_dict(tmp_path)["weight"]
    np.testing.assert_allclose(ours, twin.weight.detach(), atol=tolerance)


@pytest.mark.parametrize(
    "hidden", [lambda x, m: (x * m).pow(2), lambda x, m: x.square().masked_fill(~m, 0)]
)
def test_however_the_errors_are_hidden(tmp_path, hidden):
    class Hiding(torch.nn.Linear):
        def forward(self, x, known):
            errors = hidden(super().forward(x) - x, known[:, None])
            return errors.sum() / known.sum().clamp(min=1) + self.weight.square().sum()

    torch.manual_seed(0)
    trained(tmp_path, *samebits.from_torch(Hiding(3, 3)), data={"x": X, "known": KNOWN}, steps=3)
    assert all(0.1 < step.loss < 100 for step in samebits.committed_steps(tmp_path))


def guarded(errors, known):
    return errors.sum() / known.sum().clamp(min=1)


def with_labels(x, labels):
    entropy = torch.nn.functional.cross_entropy(torch.cat([x, -x], 1), labels, reduction="sum")
    return entropy / (labels >= 0).sum().clamp(min=1)


MEANS = {
    "plain": lambda error, known, scale: guarded(error.pow(2) * known, known),
    "masked first": lambda error, known, scale: guarded((error * known).pow(2), known),
    "scaled": lambda error, known, scale: guarded(error.pow(2) * known, known) * scale,
    "two terms": lambda error, known, _: guarded(error * known / 2 + error**2 * known, known),
    "two masks": lambda error, known, _: guarded(error * (known & (error > 0)), known),
    "labels": lambda error, known, _: with_labels(error[:, None], torch.where(known, 0, -100)),
}


@pytest.mark.parametrize("mean", MEANS)
def test_however_the_mean_is_written(tmp_path, mean):
    class Written(torch.nn.Linear):
        def forward(self, x, known):
            error = (super().forward(x) - x)[:, 0]
            return MEANS[mean](error, known, self.bias.sum().exp()) + self.weight.square().sum()

    torch.manual_seed(0)
    model, weights = samebits.from_torch(Written(3, 1))
    job = samebits.Job(model, {"x": X, "known": KNOWN}, samebits.Train(3, 4), weights=weights)
    samebits.train_reference(job, tmp_path)
    losses = [step.loss for step in samebits.committed_steps(tmp_path)]
    assert len(losses) == 3 and all(losses)


@pytest.mark.parametrize(
    ("divisor", "known", "gradients"),
    [
        ("cast", KNOWN * np.float32(0.3), "fp32"),
        *((name, KNOWN, "integer") for name in DIVISORS),
        ("plus", KNOWN * np.float32(0.3), "integer"),
    ],
)
def test_a_step_is_refused_if_it_would_lose_the_penalty(tmp_path, divisor, known, gradients):
    job = job_of(divisor, known, gradients=gradients)
    empty = [step for step in (1, 2, 3) if 0 not in job.spec.order(job.data, job.spec.rows(step))]
    with pytest.raises(samebits.Refused, match=f"step {empty[0]} has no target.*train.skip"):
        samebits.train_reference(job, tmp_path / "refused")
    assert len(list(samebits.committed_steps(tmp_path / "refused"))) < empty[0]
    skipping = job_of(divisor, known, gradients=gradients, skip=tuple(empty))
    assert samebits.train_reference(skipping, tmp_path / "skipping").step == 3
    labelled = job_of(divisor, np.full_like(known, known.max()), gradients=gradients)
    assert samebits.train_reference(labelled, tmp_path / "labelled").step == 3


LOST = {
    "nested": lambda x, known, penalty: (guarded(x * known, known) + penalty) * penalty,
    "twice": lambda x, known, penalty: (guarded(x * known, known) + penalty) * penalty + penalty,
    "shifted": lambda x, known, penalty: (guarded(x * known, known) - 0.5) * penalty,
    "signed": lambda x, known, penalty: guarded(x * (sign := 4 * known - 1), sign) + penalty,
    "not plainly 0": lambda x, known, penalty: guarded((x * known).tanh(), known) + penalty,
}


@pytest.mark.parametrize("loss", LOST)
def test_in_any_other_form_too_though_a_stored_run_goes_on(tmp_path, loss):
    class Written(torch.nn.Linear):
        def forward(self, x, known):
            return LOST[loss](super().forward(x)[:, 0], known, self.weight.square().sum())

    model, weights = samebits.from_torch(Written(3, 1))
    data = {"x": X, "known": np.isin(np.arange(12), sample_order(12, 0, Span(0, 4)))}
    job = samebits.Job(model, data, samebits.Train(3, 4), weights=weights)
    with pytest.raises(samebits.Refused, match="step 2 has no target"):
        samebits.train_reference(job, tmp_path / "new")
    earlier = job.with_spec(replace(job.spec, needs_weight=False))
    samebits.train_reference(earlier, tmp_path / "stored", until=1)
    assert samebits.train_reference(job, tmp_path / "stored").step == 3


@pytest.mark.slow
def test_ranks_refuse_a_late_batch_and_go_on_once_it_is_skipped(tmp_path):
    def job(known):
        model, weights = samebits.from_torch(Penalized("clamp"))
        data = {"x": np.ones((len(known), 3)), "known": known}
        train = samebits.Train(202, 100, leaf_rows=100, gradients="integer")
        return samebits.Job(model, data, train, weights=weights)

    first = job(np.ones(20_200, bool))
    late = job(~np.isin(np.arange(20_200), first.spec.order(first.data, first.spec.rows(201))))
    with pytest.raises(samebits.Refused, match="step 201 has no target"):
        samebits.train(late, tmp_path, ranks=2)
    assert samebits.status(tmp_path).step == 200
    samebits.amend(tmp_path, {"train.skip": [201]})
    samebits.train(late, tmp_path, ranks=2)
    assert [each.step for each in samebits.committed_steps(tmp_path) if each.skipped] == [201]
    assert samebits.replay(tmp_path, job=late).equal == 202


def test_ranks_get_the_same_bits(tmp_path):
    samebits.train(job_of("clamp"), tmp_path, ranks=2)
    assert samebits.replay(tmp_path, job=job_of("clamp"), plain=True).equal == 3


def test_a_run_with_the_first_rules_keeps_its_graph(tmp_path):
    samebits.train_reference(by_the_first_rules(job_of("clamp")), tmp_path, until=1)
    samebits.train_reference(job_of("clamp"), tmp_path)
    assert [step.loss for step in samebits.committed_steps(tmp_path)].count(None) == 2


class Decayed(WithLoss):
    def forward(self, inputs, targets, mask):
        logits = self.policy(input_ids=inputs).logits
        each = torch.nn.functional.cross_entropy(logits.mT, targets, reduction="none")
        penalty = self.policy.lm_head.weight.square().mean()
        return (each * mask).sum() / mask.sum().clamp(min=1) + penalty


@pytest.mark.slow
def test_such_a_language_model_is_scored_and_exported(tmp_path):
    data = ROWS | {"mask": ROWS["targets"] > 9}
    run = trained(tmp_path / "run", *samebits.from_torch(Decayed(small("llama"))), data=data)
    twin = Decayed(small("llama"))
    twin.load_state_dict({k: torch.tensor(x) for k, x in samebits.state_dict(run).items()})
    theirs = twin(**{name: torch.tensor(x) for name, x in data.items()}).item()
    assert samebits.evaluate(run, data, ranks=1).loss == pytest.approx(theirs, rel=1e-5)
    samebits.export(run, tmp_path / "out")
