import pytest

from samebits.results.record import StepRecord
from tests import needs


def names(*layers):
    metrics = {f"grad_norm/{layer}": 1.0 for layer in layers}
    scalars = StepRecord(1, 1.0, 1.0, 1, 1.0, "", metrics=metrics).scalars()
    return [name for name in scalars if name.startswith("grad_norm/")]


@pytest.mark.parametrize("layer", ["heads.en->fr", "a[0]", "a//b", "/a", "a/", "..", "a/./b"])
def test_mlflow_takes_the_name_of_any_layer(layer):
    (name,) = names(layer)
    needs.module("mlflow.utils.validation")._validate_metric_name(name)


def test_ordinary_names_stay_and_odd_ones_stay_apart():
    assert names("blocks.0.mlp", "en/fr") == ["grad_norm/blocks.0.mlp", "grad_norm/en/fr"]
    assert len(names("a>b", "a<b", "a_b")) == 3
