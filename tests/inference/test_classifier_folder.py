import json

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import small


def test_a_classifiers_folder_is_refused_as_one(tmp_path):
    small("llama").save_pretrained(tmp_path)
    keys = json.loads((tmp_path / "config.json").read_text())
    keys["architectures"] = ["LlamaForSequenceClassification"]
    (tmp_path / "config.json").write_text(json.dumps(keys))
    (weights := tmp_path / "model.safetensors").unlink()
    small("llama").model.save_pretrained(tmp_path / "body")
    (tmp_path / "body" / weights.name).rename(weights)
    with pytest.raises(samebits.Refused, match="only a language model"):
        samebits.predict(tmp_path, {"input_ids": np.ones((2, 4), int)}, ranks=1)
