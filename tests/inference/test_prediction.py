import numpy as np
import pytest

from samebits import predict
from samebits.errors import Refused
from tests.data.writers import some_tokens
from tests.inference.runs import classifier_run, points, training_logits


@pytest.mark.slow
def test_a_classifier_predicts_without_labels_and_the_same_in_every_layout(tmp_path):
    run, data = classifier_run(tmp_path), points(101, 1)
    logits = predict(run, {"x": data["x"]}, ranks=1)
    assert (logits.argmax(1) == data["label"]).mean() > 0.8
    assert predict(run, data, ranks=6, tp=2).tobytes() == logits.tobytes()
    assert predict(run, {"x": data["x"][7:8]}, ranks=3).tobytes() == logits[7].tobytes()
    with pytest.raises(Refused, match="reads x"):
        predict(run, {"y": data["x"]})


@pytest.mark.slow
def test_a_language_model_predicts_rows_of_any_length(run):
    tokens = some_tokens((3, 11), 257)
    expected = np.array([training_logits(run, row) for row in tokens])
    assert predict(run, {"inputs": tokens}, ranks=2).tobytes() == expected.tobytes()
