"""A model's metrics, layers' norms and held-out sets: their values, and that no layout matters."""

import numpy as np
import pytest
from msgspec.structs import replace

from samebits import nn
from samebits.config import Optimizer
from samebits.errors import Refused
from samebits.reference.trainer import Reference
from samebits.results.metrics import layer_of
from samebits.spec import Spec
from tests.training.harness import job_of, layout_of, on_workers, tokens
from tests.training.test_balancing import reshuffle

DATA = tokens(40, 4, 33)


class Block(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(16, 48), nn.RowLinear(48, 16)

    def forward(self, x, report):
        hidden = nn.relu(self.up(x))
        report("dead", hidden == 0)
        return x + nn.dropout(self.down(hidden), 0.1)


class Model(nn.Module):
    def __init__(self, report=nn.metric):
        self.report = report
        self.embed = nn.Embedding(33, 16)
        self.blocks = nn.ModuleList([Block() for _ in range(3)])
        self.head = nn.ColumnLinear(16, 33, padded=True)
        self.scale = nn.Parameter(1, nn.Init("constant", 1.5))

    def forward(self, batch):
        report, mask = self.report, batch["mask"]
        report("scale", self.scale)  # before the loss reads it, or any other parameter
        report("counted", mask)
        report("nothing", batch["inputs"], batch["inputs"] < 0)
        x = self.embed(batch["inputs"])
        for block in self.blocks:
            x = block(x, report)
        logits = self.head(x * self.scale)
        entropy = nn.cross_entropy(logits, batch["targets"], mask=mask)
        penalty = nn.Loss(0.1 * x.square().mean(-1), mask)
        report("entropy", entropy)
        report("penalty", penalty)
        report("accuracy", nn.argmax(logits, -1) == batch["targets"], mask)
        return entropy + penalty


def job(report=nn.metric, **train):
    return job_of(Model(report), DATA, Optimizer(lr=3e-3, clip=0.01), batch=12, **train)


def steps_of(reference):
    records = [reference.step(norms=True) for _ in range(3)]
    return [record.metrics for record in records], reference.evaluate(reference.job.data, 2)


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8", "int8-full"])
def test_reporting_changes_no_training_bit(precision):
    loud, silent = (Reference(job(r, precision=precision)) for r in (nn.metric, lambda *_: None))
    for _ in range(3):
        ours = replace(loud.step(norms=True), seconds=0, metrics={})
        assert ours == replace(silent.step(), seconds=0)
    assert b"metrics" not in silent.spec.encode()
    assert Spec.decode(loud.spec.encode()).graph.metrics == loud.graph.metrics


def test_the_numbers_are_what_they_say():
    reference = Reference(job())
    weights = {name: state[0].astype(float) for name, state in reference.arrays.items()}
    _, count, gradients = reference.gradients(1)
    record = reference.step(norms=True)
    found = record.metrics
    assert found["train/entropy"] + found["train/penalty"] == pytest.approx(record.loss)
    assert found["train/counted"] == np.float32(count / 48)
    assert (found["train/scale"], found["train/nothing"]) == (1.5, None)
    assert found["train/accuracy"] * count == pytest.approx(round(found["train/accuracy"] * count))
    assert 0.3 < found["train/dead"] < 0.7
    layers = ["embed", "blocks.0", "blocks.1", "blocks.2", "scale", "head"]
    assert [name for name in found if "grad" in name] == [f"grad_norm/{x}" for x in layers]
    for layer in layers:
        for kind, arrays, divisor in ("grad", gradients, count), ("weight", weights, 1):
            own = [x.ravel() for name, x in arrays.items() if name.startswith(layer)]
            norm = np.linalg.norm(np.concatenate(own).astype(float)) / divisor
            assert found[f"{kind}_norm/{layer}"] == pytest.approx(norm, rel=1e-5)
    assert not any("norm" in name for name in reference.step().metrics)


def test_a_metric_is_the_mean_of_what_its_mask_keeps():
    class Probed(Model):
        def forward(self, batch):
            nn.metric("all", batch["inputs"])
            nn.metric("kept", batch["inputs"], batch["mask"])
            return super().forward(batch)

    batch = {name: rows[:12] for name, rows in DATA.items()}
    probed = job_of(Probed(), batch, Optimizer(), batch=12)
    inputs, kept = batch["inputs"], batch["mask"].astype(bool)
    found = Reference(probed).step().metrics
    assert found["train/all"] == np.float32(inputs.mean()) != found["train/kept"]
    assert found["train/kept"] == np.float32(inputs[kept].mean())


def test_the_plain_interpreter_agrees():
    assert steps_of(Reference(job(), plain=True)) == steps_of(Reference(job()))


def on_ranks(worker):
    found = [worker.step(step, norms=True).record.metrics for step in (1, 2, 3)]
    return found, worker.evaluate(worker.job.data, 2)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("layout", "precision"),
    [
        (layout_of([4], tp=4, micro_batch=5), "bf16"),
        (layout_of([4, 2], tp=2, micro_batch=1, recompute=True), "fp32"),
        (layout_of([1, 1], tp=2), "fp32"),
        (layout_of([3, 2]), "bf16"),
    ],
)
def test_every_rank_of_every_layout_has_the_references_numbers(layout, precision):
    ours = job(precision=precision)
    assert on_workers(ours, layout, on_ranks) == [steps_of(Reference(ours))] * layout.size


def test_muon_and_a_ramp_have_the_references_numbers():
    ours = job_of(Model(), DATA, Optimizer(kind="muon"), batch=12, ramp=((1, 2), (3, 12)))
    found = on_workers(ours, layout_of([2, 4], tp=2), on_ranks)
    assert found == [steps_of(Reference(ours))] * 6


@pytest.mark.slow
def test_each_row_is_counted_once_whichever_host_has_it():
    ours, steps = job(), range(1, 7)

    def work(worker):
        found = []
        for step in steps:
            reshuffle(worker, step)
            found.append(worker.step(step).record.metrics)
        return found

    reference, layout = Reference(ours), layout_of([2, 4], tp=2, stack_levels=8)
    assert on_workers(ours, layout, work) == [[reference.step().metrics for _ in steps]] * 6


@pytest.mark.parametrize(
    ("report", "message"),
    [
        (lambda name, x, *_: nn.metric("a/b", x), "letters, digits"),
        (lambda name, x, *_: nn.metric("loss", x), "has loss already"),
        (
            lambda name, x, *_: name == "scale" and nn.metric(name, nn.dropout(x, 0.5)),
            "has its own dropout",
        ),
        (lambda name, x, *_: nn.metric(name, x, x), "must be bool"),
        (lambda name, x, *_: nn.metric(name, nn.constant(np.ones(3))), "or be one number"),
        (lambda name, x, *_: [nn.metric(f"m{i}", x) for i in range(101)], "limit of 100"),
    ],
)
def test_bad_metrics_are_refused(report, message):
    with pytest.raises(Refused, match=message):
        job(report)


def test_a_metric_may_not_have_a_layer_of_its_own():
    class Probed(Model):
        def forward(self, batch):
            nn.metric("probe", self.probe(batch["inputs"].float()))
            return super().forward(batch)

    model = Probed()
    model.probe = nn.Linear(4, 1)
    with pytest.raises(Refused, match="The metric probe has its own"):
        job_of(model, DATA)


def test_a_layer_is_an_item_of_a_list_or_else_a_module():
    names = ["model.layers.12.mlp.up.weight", "fc1.weight", "lm_head.weight", "scale", "h.3x.w"]
    assert list(map(layer_of, names)) == ["model.layers.12", "fc1", "lm_head", "scale", "h.3x"]
