"""A label of -100 that a loss of several terms can't skip is refused, with advice that works."""

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import job_of

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))
LABELS = np.where(IDS % 3, IDS, -100)
DATA = {"input_ids": IDS, "labels": LABELS, "next_sentence_label": IDS[:, 0] % 2}


class Summed(torch.nn.Module):
    def __init__(self, bert):
        super().__init__()
        self.bert = bert

    def forward(self, input_ids, labels, next_sentence_label):
        output, entropy = self.bert(input_ids), torch.nn.functional.cross_entropy
        tokens = entropy(output.prediction_logits.mT, labels, reduction="sum") / 32
        return tokens + entropy(output.seq_relationship_logits, next_sentence_label)


@pytest.mark.slow
def test_berts_pretraining_loss_is_told_to_use_a_sum(tmp_path):
    bert = small("bert", "PreTraining")
    with pytest.raises(samebits.Refused, match=r"has -100\. A PyTorch module .*reduction='sum'"):
        samebits.train_reference(job_of(bert, DATA), tmp_path / "mean")
    assert samebits.train_reference(job_of(Summed(bert), DATA), tmp_path / "sum").step
