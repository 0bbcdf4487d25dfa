"""`position_ids` that start again mark documents, so a model may not attend across them."""

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import VOCAB, small, torch

pytestmark = pytest.mark.slow

_IDS = np.random.default_rng(0).integers(3, VOCAB, (4, 7))
DATA = {"inputs": _IDS[:, :-1], "targets": _IDS[:, 1:]}
PLAIN = np.tile(np.arange(6), (4, 1))
UNFOLLOWED = "doesn't follow the batch's position_ids"


@pytest.mark.parametrize("use", [samebits.evaluate, samebits.score, samebits.predict])
def test_positions_that_start_again_are_refused_unless_documents_do_too(tmp_path, use):
    small("llama").save_pretrained(tmp_path)
    with pytest.raises(samebits.Refused, match=UNFOLLOWED):
        use(tmp_path, DATA | {"position_ids": PLAIN % 2}, ranks=1)
    for data, positions in [(DATA, PLAIN), (DATA | {"documents": PLAIN // 2}, PLAIN % 2)]:
        found = use(tmp_path, data | {"position_ids": positions}, ranks=1)
        assert np.array_equal(found, use(tmp_path, data, ranks=1))


def test_a_run_on_input_ids_refuses_them_too_but_padding_has_any_number(tmp_path):
    model, weights = samebits.from_torch(small("llama"))
    ids, real = DATA["inputs"], PLAIN < 4
    data = {"input_ids": ids, "labels": np.where(real, ids, -100)}
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    samebits.train_reference(job, tmp_path)
    with pytest.raises(samebits.Refused, match=UNFOLLOWED):
        samebits.evaluate(tmp_path, data | {"position_ids": PLAIN % 2}, ranks=1)
    padded = {"position_ids": PLAIN * real, "attention_mask": real}
    assert samebits.evaluate(tmp_path, data | padded, ranks=1).tokens == 12
    assert len(samebits.predict(tmp_path, {"input_ids": ids} | padded, ranks=1)) == 4


def test_an_edited_model_refuses_padding_and_positions_that_it_does_not_read(tmp_path):
    module = small("llama")
    module.model.layers[0].mlp = torch.nn.Identity()
    model, weights = samebits.from_torch(module)
    job = samebits.Job(model, DATA, samebits.Train(1, 4), weights=weights)
    samebits.train_reference(job, tmp_path)
    for name, values in {"attention_mask": PLAIN > 1, "position_ids": PLAIN % 2}.items():
        with pytest.raises(samebits.Refused, match=f"doesn't follow the batch's {name}"):
            samebits.predict(tmp_path, DATA | {name: values}, ranks=1)


def test_token_types_that_training_lacked_are_refused_and_so_is_text(tmp_path):
    model, weights = samebits.from_torch(small("bert"))
    data = {"input_ids": DATA["inputs"], "labels": DATA["targets"]}
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    samebits.train_reference(job, tmp_path)
    assert len(samebits.predict(tmp_path, data | {"token_type_ids": PLAIN * 0}, ranks=1)) == 4
    with pytest.raises(samebits.Refused, match="doesn't follow the batch's token_type_ids"):
        samebits.predict(tmp_path, data | {"token_type_ids": PLAIN // 3}, ranks=1)
    with pytest.raises(samebits.Refused, match="give it a dataset"):
        samebits.score(tmp_path, [[1, 2, 3]], ranks=1)
