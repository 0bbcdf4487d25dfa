"""What tracing accepts, and what it refuses."""

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from tests.nn import harness

BATCH = {
    "x": np.ones((4, 3, 4), np.float32),
    "ids": np.zeros((4, 3), np.int32),
    "mask": np.ones((4, 3), bool),
}


class Step(nn.Module):
    def __init__(self, function):
        self.function, self.layer = function, nn.Linear(4, 4)

    def forward(self, batch):
        return self.function(self.layer(batch["x"]), batch)


class Model(nn.Module):
    def __init__(self, function):
        self.steps = nn.ModuleList([Step(function)])

    def forward(self, batch):
        result = self.steps[0](batch)
        return result.mean() if isinstance(result, nn.Tensor) else result


@pytest.mark.parametrize(
    "function",
    [
        lambda x, _: x - x.mean(0),
        lambda x, _: x - x.mean(),
        lambda x, _: x * x.mean(),
        lambda x, _: x / x.sum(),
        lambda x, _: x.amax(),
        lambda x, _: x.softmax(0),
        lambda x, _: x[0],
        lambda x, _: x[1:],
        lambda x, _: x.transpose(0, 1),
        lambda x, _: x.reshape(3, 16),
        lambda x, _: x.unsqueeze(0),
        lambda x, _: nn.cat([x, x]),
        lambda x, _: nn.stack([x, x]),
        lambda x, _: x[:, 0] * x[:, 0, 0],
        lambda x, _: x[:, 0] @ x[:, 0],
        lambda x, _: x[:, 0] @ x.transpose(1, 2),
        lambda x, _: nn.rms_norm(x[:, 0, 0]),
        lambda x, _: list(x),
    ],
)
def test_mixing_rows_of_the_batch_is_refused(function):
    with pytest.raises(Refused, match=r"^In steps\.0: .*mix rows of the batch"):
        harness.trace(Model(function), BATCH)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, _: x if x.sum(2) > 0 else -x,
        lambda x, _: x * float(x),
        lambda x, _: x.item(),
        lambda x, _: np.asarray(x),
        lambda x, batch: range(batch["ids"]),
    ],
)
def test_asking_for_a_value_is_refused(function):
    with pytest.raises(Refused, match="asked for the value of a tensor"):
        harness.trace(Model(function), BATCH)


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x, _: x + np.ones((4, 3, 4)), "its own row of a parameter or constant"),
        (lambda x, _: x + np.ones(5), r"\(4, 3, 4\) and \(5,\) don't broadcast"),
        (lambda x, _: x + "1", "A str is not a tensor"),
        (lambda x, batch: x * (batch["ids"] + 2**40)[..., None], "fit in 32 bits"),
        (lambda x, _: x.reshape(4, 5), "Can't reshape"),
        (lambda x, _: x[:, 2:2], "not be empty"),
        (lambda x, _: x[:, ::-1], "must run forward"),
        (lambda x, batch: x[batch["ids"]], "use an Embedding"),
        (lambda x, _: x.sum(3), "has no axis 3"),
        (lambda x, _: nn.Linear(4, 4)(x), "is not part of the model"),
        (lambda x, _: nn.dropout(x, 1.0), "under 1"),
        (lambda x, _: nn.attention(x, x, x, 3), "not 3 equal heads"),
        (lambda x, _: nn.attention(x, x, x, 2, scale=-1), "above 0"),
        (lambda x, _: x[:, 0, :1] * np.ones(3 << 20), "the limit is 8 MiB"),
        (lambda x, batch: batch["y"], r"reads batch\['y'\], but the data has ids, mask, x"),
        (lambda x, batch: nn.cross_entropy(x, batch["x"][..., 0]), "must be int32"),
        (lambda x, batch: nn.cross_entropy(x, batch["ids"][:, 0]), "Classes are on the last axis"),
        (lambda x, batch: nn.cross_entropy(x, batch["ids"], batch["ids"]), "mask must be bool"),
        (lambda x, batch: nn.mse_loss(x, batch["x"][..., :1]), "a target of"),
        (lambda x, batch: nn.Loss(x[..., 0], batch["mask"]) + x.mean(), "different masks"),
        (lambda x, batch: nn.Loss(x[:, :1, 0], batch["mask"]), "doesn't fit losses"),
        (lambda x, _: (x.mean(), x), "must return a loss"),
        (lambda x, _: x.mean() ** 0.5, "A mean over the batch"),
        (lambda x, batch: x.sum() / batch["mask"].sum(), r"nn.Loss\(x, mask\)"),
        (lambda x, b: nn.Loss(x, x > 0) + nn.Loss(x, x > 1), "different masks"),
        (lambda x, _: x.to(x.dtype), "train.precision"),
        (lambda x, _: nn.ReLU().training, "dropout is on in training"),
        (lambda x, _: x.view(4, 3, 2.5, 2), "whole numbers"),
        (lambda x, _: nn.constant([[1.0]]).expand(4, -1), "use expand_as"),
        (lambda x, _: nn.layer_norm(x, (4,)), "takes no shape"),
        (lambda x, _: nn.LayerNorm((3, 4)), "last axis alone"),
        (lambda x, _: nn.Parameter(np.array([1, 2])), "not values"),
        (lambda x, _: nn.Parameter(4, np.ones(4)), "not values"),
        (lambda x, _: setattr(nn.Parameter(4), "data", np.ones(4)), "Set its init"),
        (lambda x, _: nn.silu(x.mean()), "A mean over the batch"),
    ],
)
def test_mistakes_get_a_message(function, message):
    with pytest.raises(Refused, match=message):
        harness.trace(Model(function), BATCH)


def test_a_marked_output_replaces_that_of_a_built_in_loss():
    def forward(x, batch):
        return nn.cross_entropy(nn.output(x.tanh()) * 2, batch["ids"])

    graph = harness.trace(Model(forward), BATCH)
    assert graph.nodes[graph.output].name == "tanh"


def test_a_layer_of_the_wrong_width_is_named():
    with pytest.raises(Refused, match=r"In steps\.0\.layer: The layer takes 4 inputs"):
        harness.trace(Model(lambda x, _: x), {"x": np.ones((2, 5), np.float32)})


def test_tensors_work_only_inside_a_trace():
    with pytest.raises(Refused, match="only in a model's forward"):
        nn.Parameter(3) * 2
    kept = []
    model = Model(lambda x, _: kept.append(x) or kept[0])
    with pytest.raises(Refused, match="an earlier call"):
        harness.trace(model, BATCH)
    with pytest.raises(Refused, match="an earlier trace"):
        harness.trace(model, BATCH)


def test_the_batch_must_be_whole_leaves():
    with pytest.raises(Refused, match=r"not a multiple of train\.leaf_rows"):
        harness.trace(Model(lambda x, _: x), BATCH, leaf_rows=3)


def test_the_graph_holds_the_code_and_its_constants_and_nothing_unused():
    def graph(function):
        return harness.trace(Model(function), BATCH)

    plain = graph(lambda x, _: x * np.full(4, 2.0))
    assert plain == graph(lambda x, _: (x.tanh(), x * np.full(4, 2.0))[1])
    assert plain != graph(lambda x, _: x * np.full(4, np.nextafter(np.float32(2), 3)))
    assert plain != graph(lambda x, _: x + np.full(4, 2.0))
    assert list(plain.fields) == ["x"]


def test_a_model_without_split_layers_has_one_degree():
    graph = harness.trace(Model(lambda x, _: x), BATCH)
    assert (graph.grain, graph.degrees) == (1, (1,))
    with pytest.raises(Refused, match="no ColumnLinear or RowLinear"):
        graph.check_degree(2)


def test_the_grain_is_the_least_multiple_of_the_degrees_up_to_max_tp():
    class Wide(nn.Sequential):
        def forward(self, batch):
            return super().forward(batch["x"]).mean()

    model = Wide(nn.ColumnLinear(4, 120), nn.ReLU(), nn.RowLinear(120, 4))
    graph = harness.trace(model, BATCH, max_tp=5)
    assert (graph.grain, graph.degrees) == (60, (1, 2, 3, 4, 5))
    assert [info.name for info in graph.parameters] == ["0.weight", "0.bias", "2.weight", "2.bias"]
    with pytest.raises(Refused, match=r"from 1 to train\.max_tp, not 6"):
        graph.check_degree(6)


def test_a_parameters_init_can_be_set_to_a_number():
    model = Model(lambda x, _: x)
    weight = model.steps[0].layer.weight
    weight.init = 0
    assert harness.trace(model, BATCH).parameters[0].init == nn.Init("constant", 0.0)
    with pytest.raises(Refused, match="init is a number"):
        weight.init = np.ones(4)
