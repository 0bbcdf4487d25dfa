"""A key of `pretrained` gives the model that the same key in `config.json` would."""

import json

import pytest

import samebits
from samebits.data import Zipf
from tests.interop.pytorch.modules import VOCAB, small

PUBLISHED = {"sliding_window_pattern": 6, "rope_theta": 1e4, "rope_scaling": None}


def graph_of(folder, **keys):
    model, weights = samebits.pretrained(folder, **keys)
    data = Zipf(seq=6, vocab=VOCAB)
    return samebits.Job(model, data, samebits.Train(1, 2), weights=weights).graph


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "keys"),
    [
        ("gemma3_text", {"sliding_window_pattern": 2}),
        ("gemma", {"rope_theta": 100.0}),
        ("gemma", {"rope_scaling": {"rope_type": "linear", "factor": 4.0}}),
    ],
)
def test_also_one_from_which_transformers_derives_others(tmp_path, kind, keys):
    small(kind, num_key_value_heads=4, head_dim=8, sliding_window=4).save_pretrained(tmp_path)
    saved = json.loads((path := tmp_path / "config.json").read_text())
    derived = ("layer_types", "rope_parameters", "_sliding_window_pattern")
    published = {key: value for key, value in saved.items() if key not in derived} | PUBLISHED
    path.write_text(json.dumps(published))
    plain, given = graph_of(tmp_path), graph_of(tmp_path, **keys)
    path.write_text(json.dumps(published | keys))
    assert given == graph_of(tmp_path) != plain


def test_fewer_layers_need_no_shorter_list_of_their_types(tmp_path):
    small("gemma3_text", num_key_value_heads=4, head_dim=8).save_pretrained(tmp_path)
    names = [info.name for info in graph_of(tmp_path, num_hidden_layers=1).parameters]
    assert {name.split(".")[2] for name in names if ".layers." in name} == {"0"}
