from pathlib import Path

import msgspec
import pytest
from msgspec.structs import asdict, force_setattr, replace

from samebits import Job, Train, nn, train_reference
from samebits.errors import Damaged, Refused
from samebits.models.llama import Llama, LlamaConfig
from samebits.spec import Spec, differences, model_table
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.log.run_log import RunLog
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
        ({"data__held_out": 5}, "data: other contents"),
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


FROZEN = sorted((Path(__file__).parent / "frozen").glob("*/**/*.json"))


@pytest.mark.parametrize("path", [p for p in FROZEN if p.parent.name in ("arithmetic1", "specs")])
def test_a_stored_spec_encodes_to_the_bytes_that_its_release_wrote(path):
    written = msgspec.json.encode(msgspec.json.decode(path.read_bytes()), order="sorted")
    assert Spec.decode(path.read_bytes()).encode() == written


def with_key(struct, default, *value):
    """`struct` as a later release would have it, with one more key."""
    kind = msgspec.defstruct(
        "Later", [("new", object, default)], bases=(type(struct),), frozen=True
    )
    return kind(**asdict(struct), **({"new": value[0]} if value else {}))


def later_spec(spec, where, *key):
    graph = spec.graph
    if where in ("train", "optimizer", "schedule", "graph"):
        return replace(spec, **{where: with_key(getattr(spec, where), *key)})
    if where == "spec":
        return with_key(spec, *key)
    if where == "model":
        table = {name: value for name, value in spec.model.items() if name != "kind"}
        return replace(spec, model=model_table(Llama(with_key(LlamaConfig(**table), *key))))
    later = replace(graph)
    force_setattr(later, where, tuple(with_key(each, *key) for each in getattr(graph, where)))
    return replace(spec, graph=later)


@pytest.mark.parametrize(
    "where", ["train", "optimizer", "schedule", "graph", "spec", "model", "nodes", "parameters"]
)
@pytest.mark.parametrize("default", [0, None, (), [], "plain"])
def test_a_new_key_counts_only_when_it_is_not_at_its_default(where, default):
    spec = small_job().spec
    assert later_spec(spec, where, default).hash == spec.hash
    changed = later_spec(spec, where, default, 7)
    assert changed.hash != spec.hash
    assert differences(spec, changed)[0].endswith("new: the default against 7")


def test_a_new_key_may_work_out_its_default():
    class Later(Train, frozen=True):
        last: int | None = None

        def __post_init__(self):
            force_setattr(self, "last", self.last or self.steps)

    spec = small_job().spec
    assert replace(spec, train=Later(**asdict(spec.train))).hash == spec.hash
    assert replace(spec, train=Later(**asdict(spec.train), last=1)).hash != spec.hash


@pytest.mark.parametrize(
    ("old", "new"),
    [(b'"seed"', b'"novel":1,"seed"'), (b'"adamw"', b'"novel"'), (b'"attention"', b'"novel"')],
)
def test_a_spec_of_a_newer_release_is_not_called_damaged(old, new):
    with pytest.raises(Refused, match=r"novel.*newer release"):
        Spec.decode(small_job().spec.encode().replace(old, new))


def test_a_checkpoint_of_another_spec_is_not_read(tmp_path):
    train_reference(small_job(), tmp_path, until=1)
    log = RunLog.open(tmp_path)
    CheckpointReader(log.store, small_job().spec, log.state.latest).check()
    with pytest.raises(Damaged, match="another spec"):
        CheckpointReader(log.store, small_job(train__seed=1).spec, log.state.latest)
