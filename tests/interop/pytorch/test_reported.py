"""The metrics that a PyTorch module's output names."""

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from samebits.reference.trainer import Reference
from tests import needs

torch = needs.module("torch")
F = torch.nn.functional
RANDOM = np.random.default_rng(0)
DATA = {"x": RANDOM.normal(size=(8, 5, 6)).astype(np.float32), "y": RANDOM.integers(0, 4, (8, 5))}


def usual(module, logits, y, entropy):
    right, mask = (logits.argmax(-1) == y).float(), y > 0
    with torch.no_grad():
        largest = logits.amax(-1).mean()
    return {
        "entropy": entropy.detach(),
        "accuracy": right.mean(),
        "masked": (right * mask).sum() / mask.sum(),
        "right": right.sum(),
        "largest": largest,
        "by_position": F.cross_entropy(logits[:, :4], y[:, :4]),
        "scale": module.scale,
    }


class Tagger(torch.nn.Module):
    def __init__(self, metrics):
        super().__init__()
        torch.manual_seed(0)
        self.up, self.down = torch.nn.Linear(6, 16), torch.nn.Linear(16, 4)
        self.probe, self.scale = torch.nn.Linear(4, 1), torch.nn.Parameter(torch.tensor(1.5))
        self.find = metrics

    def forward(self, x, y):
        logits = self.down(F.gelu(self.up(x))) * self.scale
        entropy = F.cross_entropy(logits.flatten(0, 1), y.flatten())
        return {"loss": 2 * entropy, "metrics": self.find(self, logits, y, entropy)}


def first_step(module):
    model, weights = samebits.from_torch(module)
    with pytest.warns(UserWarning, match="probe"):
        job = samebits.Job(model, DATA, samebits.Train(steps=1, batch=8), weights=weights)
    return Reference(job).step()


def test_they_are_pytorchs_and_change_no_training_bit():
    record = first_step(module := Tagger(usual))
    theirs = module(**{name: torch.from_numpy(x) for name, x in DATA.items()})["metrics"]
    expected = {f"train/{name}": x.item() for name, x in theirs.items()}
    assert record.metrics == pytest.approx(expected, rel=1e-5)
    assert record.digest == first_step(Tagger(lambda *_: None)).digest


@pytest.mark.parametrize(
    ("metrics", "message"),
    [
        (lambda m, logits, *_: [logits.mean()], "must be a dict"),
        (lambda m, logits, *_: {"all": logits}, "one number"),
        (
            lambda m, logits, *_: {"probe": m.probe(logits).mean()},
            "only layers that the loss reads",
        ),
        (lambda m, logits, y, entropy: {"perplexity": entropy.exp()}, "metric perplexity"),
    ],
)
def test_what_cant_be_logged_is_refused(metrics, message):
    model, weights = samebits.from_torch(Tagger(metrics))
    with pytest.raises(Refused, match=message):
        samebits.Job(model, DATA, samebits.Train(steps=1, batch=8), weights=weights)
