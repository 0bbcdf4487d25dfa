"""Imports that are known to train, resume or export otherwise than they should."""

import numpy as np
import pytest

import samebits
from samebits.interop.export.loss_terms import why_unclear
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import WithLoss, job_of, trained

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def is_refused(action):
    try:
        action()
    except samebits.Refused:
        return True
    return False


def test_a_forward_that_reads_a_mapped_file_is_refused(tmp_path):
    weight = np.memmap(tmp_path / "weight", np.float32, "w+", shape=1)

    class Weighted(torch.nn.Linear):
        def forward(self, x):
            return (1 + float(weight[0])) * super().forward(x).square().mean()

    start = samebits.from_torch(Weighted(3, 2))
    assert is_refused(lambda: trained(tmp_path / "run", *start, data={"x": np.eye(4, 3)}))


class Mixed(WithLoss):
    def forward(self, inputs, targets):
        own = self.policy(input_ids=inputs).logits.softmax(-1)
        return -(own.gather(-1, targets[..., None]) / 2 + 1 / (2 * VOCAB)).log().mean()


def test_probabilities_that_change_after_their_softmax_are_not_the_logits():
    assert why_unclear(job_of(*samebits.from_torch(Mixed(small("llama")))).graph)


@pytest.mark.slow
def test_a_very_small_edit_with_another_operation_is_no_stock_model(tmp_path):
    module = small("llama")
    module.lm_head.register_forward_hook(lambda _, x, logits: 1e3 * (logits / 1e3).tanh())
    run = trained(tmp_path / "run", *samebits.from_torch(module))
    assert is_refused(lambda: samebits.export(run, tmp_path / "out"))
