import numpy as np
import pytest

from samebits import config
from samebits.errors import Refused

CLEAN = "[train]\nsteps = 3\nbatch = 4\n"


def read(tmp_path, raw, overrides=()):
    path = tmp_path / "c.toml"
    path.write_bytes(raw)
    return config.read_tables(path, overrides)


@pytest.mark.parametrize(
    "raw",
    [
        b"\xef\xbb\xbf" + CLEAN.encode(),
        CLEAN.replace("\n", "\r\n").encode(),
        CLEAN.replace("\n", "  \n\n").encode(),
        CLEAN.rstrip().encode(),
    ],
)
def test_a_file_as_people_save_it_reads_the_same(tmp_path, raw):
    assert read(tmp_path, raw) == {"train": {"steps": 3, "batch": 4}}


@pytest.mark.parametrize(
    ("raw", "cause"),
    [
        (CLEAN.encode("utf-16"), "not UTF-8"),
        (b"[train\n", "not valid TOML.*line 1"),
        (b"#" * (2 << 20), "over 1 MiB"),
    ],
    ids=["utf-16", "syntax", "large"],
)
def test_a_bad_file_names_the_cause(tmp_path, raw, cause):
    with pytest.raises(Refused, match=cause):
        read(tmp_path, raw)


def test_overrides_take_toml_values_and_bare_words(tmp_path):
    sets = ["train.steps=9", "train.precision=bf16", "data.files=['a b']", "data.x=a=b"]
    assert read(tmp_path, CLEAN.encode(), sets) == {
        "train": {"steps": 9, "batch": 4, "precision": "bf16"},
        "data": {"files": ["a b"], "x": "a=b"},
    }
    assert read(tmp_path, CLEAN.encode(), {"train.steps": 9})["train"]["steps"] == 9


@pytest.mark.parametrize(
    ("setting", "message"), [("train.seed", "section.key=value"), ("train.steps.x=1", "is a value")]
)
def test_a_malformed_override_is_refused(tmp_path, setting, message):
    with pytest.raises(Refused, match=message):
        read(tmp_path, CLEAN.encode(), [setting])


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"weight_deacy": 0}, "optimizer.weight_deacy. Did you mean weight_decay"),
        ({"groups": [{"match": "a", "zzz": 0}]}, r"groups\[0\].zzz. Known keys: lr, match, we"),
        ({"groups": [{"match": "a"}]}, "optimizer.groups: .a. needs a weight_decay or an lr"),
        ({"groups": [{"lr": 0.1}]}, r"needs optimizer.groups\[0\].match"),
        ({"lr": -1}, "optimizer.lr"),
        ({"lr": float("inf")}, "optimizer.lr: inf is not a finite"),
        ({"lr": object()}, "optimizer"),
        ({"kind": "adam"}, "optimizer.kind.*adamw.*sgd"),
    ],
)
def test_a_bad_section_names_the_key(table, message):
    with pytest.raises(Refused, match=message):
        config.convert(table, config.Optimizer, "optimizer")


def test_numpy_numbers_are_numbers():
    given = config.Optimizer(lr=np.float64(0.5), clip=np.int64(2))
    assert config.convert(given, config.Optimizer) == config.Optimizer(lr=0.5, clip=2.0)


def test_the_default_decay_suits_the_optimizer():
    assert config.convert({"kind": "sgd"}, config.Optimizer).weight_decay == 0
    assert config.Optimizer().weight_decay == 0.1
