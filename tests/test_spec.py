import pytest

from samebits import Job, Train, nn
from samebits.errors import Damaged, Refused
from samebits.spec import Spec, differences
from tests.jobs import small_job


def test_a_spec_survives_its_encoding():
    spec = small_job(model__dropout=0.1).spec
    assert Spec.decode(spec.encode()).encode() == spec.encode()


def test_settings_and_spelled_out_defaults_leave_the_spec_alone():
    other = small_job(layout__tp=2, checkpoint__every=3, optimizer__clip=1, train__max_tp=16)
    assert other.spec.hash == small_job().spec.hash


@pytest.mark.parametrize(
    ("change", "line"),
    [
        ({"train__seed": 1}, "train.seed: 0 against 1"),
        ({"model__layers": 3}, "model.layers: 2 against 3"),
        ({"data__held_out": 5}, "data (fingerprint)"),
    ],
)
def test_differences_name_the_field(change, line):
    (found,) = differences(small_job().spec, small_job(**change).spec)
    assert found.startswith(line)


def test_an_edited_forward_is_another_spec():
    class Model(nn.Module):
        def __init__(self, factor):
            self.factor, self.layer = factor, nn.Linear(1, 1)

        def forward(self, batch):
            return nn.mse_loss(self.layer(batch["x"]) * self.factor, batch["x"])

    a, b = (Job(Model(f), {"x": [[1.0], [2.0]]}, Train(1, 2)).spec for f in (2.0, 2.000001))
    assert "traced operations" in differences(a, b)[0]


def test_an_unknown_arithmetic_version_is_refused():
    with pytest.raises(Refused, match="arithmetic version 2"):
        Spec.decode(b'{"arithmetic": 2, "anything": []}')
    with pytest.raises(Damaged, match="can't be read"):
        Spec.decode(b'{"arithmetic": 1}')
