"""A script whose key of `pretrained` was ignored by release 0.3.0 still resumes its run."""

import json

import pytest

import samebits
from samebits.data import Zipf
from samebits.nn.mending import unmended
from tests.models.pytorch.modules import VOCAB, small


def job_of(folder, **keys):
    model, weights = samebits.pretrained(folder, **keys)
    return samebits.Job(model, Zipf(seq=6, vocab=VOCAB), samebits.Train(2, 2), weights=weights)


@pytest.mark.parametrize("pattern", [6, 2])
def test_only_its_unedited_script_resumes_it(tmp_path, pattern):
    base, run = tmp_path / "base", tmp_path / "run"
    small("gemma3_text", num_key_value_heads=4, head_dim=8, sliding_window=4).save_pretrained(base)
    saved = json.loads((path := base / "config.json").read_text())
    derived = ("layer_types", "_sliding_window_pattern")
    published = {key: value for key, value in saved.items() if key not in derived}
    path.write_text(json.dumps(published | {"sliding_window_pattern": 6}))
    with unmended():
        begun = job_of(base, sliding_window_pattern=pattern)
    samebits.train_reference(begun, run, until=1)
    with pytest.raises(samebits.Refused, match="another graph"):
        samebits.train_reference(job_of(base, sliding_window_pattern=1), run)
    samebits.train_reference(job_of(base, sliding_window_pattern=pattern), run)
    assert len(samebits.committed_steps(run)) == 2
