"""A term beside a cross-entropy passes unasked only if it can't be what the model predicts with."""

import pytest

import samebits
from samebits.interop.export.loss_terms import why_unclear
from tests.interop.export.modules import DATA, IDS, assert_refused, llama, subclass
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.test_check import F, job_of

ROWS = DATA | {"attention_mask": IDS > 0, "score": IDS / 7}


class WithTerm(torch.nn.Module):
    def __init__(self, term):
        super().__init__()
        self.model, self.teacher, self.term = llama(), llama().requires_grad_(False), term

    def forward(self, input_ids, labels, attention_mask, score):
        out = self.model(input_ids, attention_mask, labels=labels, output_hidden_states=True)
        values = {"x": out.logits, "h": out.hidden_states[-1], "y": labels, "score": score}
        term = self.term(**values, mask=attention_mask, teacher=self.teacher(input_ids).logits)
        return (F.cross_entropy(out.logits.mT, labels, reduction="none") + term).mean()


def chosen(x, y):
    return x.gather(-1, y[..., None])[..., 0] - x.logsumexp(-1)


def divergence(x, teacher, **_):
    return F.kl_div(x.log_softmax(-1), teacher.softmax(-1), reduction="none").sum(-1)


HARMLESS = {
    "a z-loss": lambda x, y, **_: x.logsumexp(-1).square() * (y >= 0),
    "the largest logit": lambda x, y, **_: x.amax(-1).square() * (y != -100),
    "the states' size": lambda h, mask, **_: h.square().mean(-1) * mask,
    "a teacher's probabilities": divergence,
    "a teacher's logits": lambda x, teacher, mask, **_: (x - teacher).square().mean(-1) * mask,
    "a ratio": lambda x, teacher, y, score, **_: (chosen(x, y) - chosen(teacher, y)).exp() * score,
}
UNCLEAR = {
    "a sum of logits": lambda x, score, **_: (x.tanh().sum(-1) - score).square(),
    "logits and states": lambda x, h, y, **_: (x * h[..., :1]).gather(-1, y[..., None])[..., 0],
    "an ensemble": lambda x, teacher, score, **_: ((x + teacher)[..., 0] - score).square(),
    "a state": lambda h, score, **_: F.softplus(h[..., 0] * score),
    "a mask as the target": lambda h, mask, **_: (h[..., 0] - mask.float()).square(),
}


@pytest.mark.slow
@pytest.mark.parametrize("name", [*HARMLESS, *UNCLEAR])
def test_a_term_is_unclear_if_it_fits_other_values_to_the_data(name):
    reason = why_unclear(job_of(WithTerm((HARMLESS | UNCLEAR)[name]), ROWS).graph)
    assert bool(reason) == (name in UNCLEAR), reason


def test_a_balancing_loss_is_harmless():
    module = small("mixtral", num_key_value_heads=2)
    model, weights = samebits.from_torch(module, balancing_loss=0.01)
    data = DATA | {"attention_mask": IDS > 0}
    assert not why_unclear(samebits.Job(model, data, samebits.Train(1, 8), weights=weights).graph)


@pytest.mark.slow
def test_an_export_asks_for_the_class(tmp_path):
    def forward(self, input_ids, labels, score):
        logits = self.base(input_ids).logits
        entropy = F.cross_entropy(logits.mT, labels, reduction="none")
        return (0.1 * entropy + UNCLEAR["a sum of logits"](logits, score)).mean()

    data = DATA | {"score": IDS / 7}
    assert_refused(subclass(llama(), forward), tmp_path, data, "fits other values.*score")
