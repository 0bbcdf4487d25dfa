"""The stored graph is the contract. It holds neither hidden state nor the user's purpose."""

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.published import WithLoss, trained

pytestmark = pytest.mark.slow


def test_a_mapped_file_that_forward_reads_keeps_its_value_at_the_trace(tmp_path):
    weight = np.memmap(tmp_path / "weight", np.float32, "w+", shape=1)

    class Weighted(torch.nn.Linear):
        def forward(self, x):
            return (1 + float(weight[0])) * super().forward(x).square().mean()

    start, data = samebits.from_torch(Weighted(3, 2)), {"x": np.eye(4, 3)}
    plain = trained(tmp_path / "plain", *start, data=data, steps=3)
    job = samebits.stored_job(plain, data)
    samebits.train_reference(job, tmp_path / "edited", on_step=lambda _: weight.fill(5))
    assert weight[0] == 5
    first, second = (list(samebits.committed_steps(x)) for x in (plain, tmp_path / "edited"))
    assert [(x.loss, x.digest) for x in first] == [(x.loss, x.digest) for x in second]


def test_probabilities_that_change_after_their_softmax_export_as_the_logits(tmp_path):
    class Mixed(WithLoss):
        def forward(self, inputs, targets):
            own = self.policy(input_ids=inputs).logits.softmax(-1)
            return -(own.gather(-1, targets[..., None]) / 2 + 1 / (2 * VOCAB)).log().mean()

    run = trained(tmp_path / "run", *samebits.from_torch(Mixed(small("llama"))))
    notes = samebits.export(run, tmp_path / "out").notes
    assert "LlamaForCausalLM gives the run's outputs" in notes[-1]
