"""PEFT saves a classifier's last layer, but not a pooler that was drawn along with it."""

import warnings

import numpy as np
import pytest

import samebits
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))


@pytest.mark.parametrize(("head", "missing"), [("MaskedLM", True), ("PreTraining", False)])
def test_what_neither_an_adapter_nor_its_base_has_is_listed_as_missing(tmp_path, head, missing):
    peft, transformers = needs.module("peft"), needs.module("transformers")
    small("bert", head).save_pretrained(base := tmp_path / "base")
    classifier = transformers.AutoModelForSequenceClassification.from_pretrained(base)
    adapted = peft.get_peft_model(classifier, peft.LoraConfig(task_type="SEQ_CLS", r=2))
    adapted.save_pretrained(tmp_path / "adapter")
    model = samebits.pretrained(base, num_labels=2)[0]
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    with warnings.catch_warnings(record=True, action="always") as caught:
        samebits.Job(model, data, samebits.Train(1, 8), weights=tmp_path / "adapter")
    told = [str(each.message) for each in caught if "missing" in str(each.message)]
    assert ["bert.pooler.dense.weight" in each for each in told] == [True] * missing
