"""An item is scored only by a model that takes its fields as they are meant."""

from contextlib import nullcontext

import numpy as np
import pytest

import samebits
from samebits import Refused, nn
from tests.inference.test_other_losses import trained
from tests.inference.test_whose_output import DATA, Own

pytestmark = pytest.mark.slow


def test_a_mask_that_attention_reads_may_hide_padding_but_no_prompt(tmp_path):
    def loss(model, batch):
        h = model.policy.embed(batch["inputs"])
        h = nn.attention(h, h, h, 2, mask=batch["mask"])
        return nn.cross_entropy(model.policy.head(h), batch["targets"], batch["mask"])

    trained(Own(loss), DATA, tmp_path)
    assert samebits.score(tmp_path, [[1, 2, 3, 4]], ranks=1)[0].tokens == 3
    with pytest.raises(Refused, match="would hide a prompt"):
        samebits.score(tmp_path, [([1, 2], [3, 4])], ranks=1)


def test_a_model_that_shifts_its_own_targets_scores_only_rows(tmp_path):
    def loss(model, batch):
        ids = batch["inputs"]
        logits = nn.output(model.policy.head(model.policy.embed(ids)))[:, :-1]
        return nn.cross_entropy(logits, ids[:, 1:], batch["mask"][:, 1:])

    trained(Own(loss), DATA, tmp_path)
    assert len(samebits.score(tmp_path, DATA, ranks=1)) == 8
    with pytest.raises(Refused, match="makes its own targets"):
        samebits.score(tmp_path, [([1, 2], [3, 4])], ranks=1)


@pytest.mark.parametrize("chunk", [2, 6])
def test_generation_does_not_drop_the_models_own_part_of_the_documents(tmp_path, chunk):
    def loss(model, batch):
        h = model.policy.embed(batch["inputs"])
        h = nn.attention(h, h, h, 2, documents=batch["documents"] * 6 + np.arange(6) // chunk)
        return nn.cross_entropy(model.policy.head(h), batch["targets"], batch["mask"])

    trained(Own(loss), DATA | {"documents": np.zeros((8, 6), int)}, tmp_path)
    with pytest.raises(Refused, match="edge of a document") if chunk < 6 else nullcontext():
        samebits.generate(tmp_path, [[1, 2, 3]], max_tokens=2, ranks=1)


PLACES = np.arange(6)
UNPADDED = {
    "mask": np.ones((8, 6), bool),
    "padding": np.zeros((8, 6), bool),
    "kinds": np.full((8, 6), 3),
    "starts": np.zeros((8, 1), int),
    "ends": np.full((8, 1), 6),
    "lengths": np.full((8, 1), 7),
    "spans": np.tile([0, 6], (8, 1)),
}
PADDINGS = {
    "a field": lambda x: x["mask"],
    "two fields": lambda x: x["mask"] & ~x["padding"],
    "a kind": lambda x: (x["kinds"] == 3) | (PLACES == 0),
    "a count": lambda x: x["mask"].float().sum(1, keepdim=True) > np.float32(PLACES),
    "both ends": lambda x: (x["starts"] <= PLACES) & (x["ends"] > PLACES),
    "a length before the shift": lambda x: x["lengths"] - 1 > PLACES,
    "a span": lambda x: (x["spans"][:, :1] <= PLACES) & (x["spans"][:, 1:] > PLACES),
}


@pytest.mark.parametrize("name", PADDINGS)
def test_nor_does_it_drop_its_own_part_of_the_mask(tmp_path, name):
    def loss(model, batch):
        h = model.policy.embed(batch["inputs"])
        h = nn.attention(h, h, h, 2, mask=PADDINGS[name](batch) & (PLACES != 3))
        return nn.cross_entropy(model.policy.head(h), batch["targets"])

    trained(Own(loss), data := DATA | UNPADDED, tmp_path)
    prompt = data["inputs"][0, :3].tolist()
    (found,) = samebits.generate(tmp_path, [prompt], max_tokens=1, logits=True, ranks=1)
    assert np.array_equal(found.logits[0], samebits.predict(tmp_path, data, ranks=1)[0, 2])
    for prompts, tokens in ([[*prompt, 1]], 1), ([prompt], 2):
        with pytest.raises(Refused, match="hides position 3"):
            samebits.generate(tmp_path, prompts, max_tokens=tokens, ranks=1)


@pytest.mark.parametrize("name", PADDINGS)
def test_plain_padding_hides_no_position(tmp_path, name):
    def loss(model, batch):
        h = model.policy.embed(batch["inputs"])
        h = nn.attention(h, h, h, 2, mask=PADDINGS[name](batch))
        return nn.cross_entropy(model.policy.head(h), batch["targets"])

    trained(Own(loss), DATA | UNPADDED, tmp_path)
    assert len(samebits.generate(tmp_path, [[1, 2, 3]], max_tokens=8, ranks=1)[0].tokens) == 8
