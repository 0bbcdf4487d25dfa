"""Inputs that were once taken in silence, or never came back."""

import json
import os
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.data.text.test_turns import PLAIN, chat, prepared, save
from tests.frozen.callers_rows import Line
from tests.history.test_held_out_apart import TINY, files, job, tokens  # noqa: F401


def test_an_empty_bare_shard_is_refused_for_a_new_run_alone():
    np.load("a.npy").tofile("a.bin")
    Path("b.bin").touch()
    made = job(tokens("*.bin", dtype="uint16"))
    with pytest.raises(Refused, match=r"b\.bin has no bytes"):
        samebits.train_reference(made, "run")
    RunLog(open_store("old")).start(made.spec.encode(), made.sources)
    assert samebits.train_reference(made, "old", until=1).step == 1
    samebits.fork("old", made, "fork")
    assert samebits.train_reference(made, "fork", until=2).step == 2


@pytest.mark.parametrize("value", [chat("a")[0], {"messages": chat("a", "1")}])
def test_an_object_of_messages_in_json_text_is_not_prose(tmp_path, value):
    save(tmp_path, PLAIN)
    with pytest.raises(Refused, match=r"bad chat|no message with the role"):
        prepared(tmp_path, {"messages": json.dumps(value)})


@pytest.mark.parametrize("value", [{"from": "user", "role": "admin"}, {"messages": chat("a")}])
def test_objects_in_the_json_text_of_other_fields_are_prose(tmp_path, value):
    record = {"call": json.dumps(value)}
    Path("a.jsonl").write_text(json.dumps(record))
    assert samebits.prepare("a.jsonl", "t.npy", field="call", tokenizer="bytes").mask is None


class Connects:
    """Like a client whose library has threads, it works in no fork of a process that made one."""

    def __getstate__(self):
        return {"rows": 8}

    def __setstate__(self, state):
        os.environ.setdefault("FIRST_CLIENT", str(os.getpid()))

    def __len__(self):
        return 8

    def __getitem__(self, index):
        if os.environ.get("FIRST_CLIENT", str(os.getpid())) != str(os.getpid()):
            raise RuntimeError("Its threads are in another process.")
        return {"x": [index / 8, 1.0], "y": [0.5]}


class PointsBack(Connects):
    def __init__(self):
        self.records = [[self] for _ in range(1000)]

    def __getstate__(self):
        return {"records": self.records}


@pytest.mark.parametrize("kind", [Connects, PointsBack])
def test_no_dataset_is_unpickled_before_the_ranks_are_forked(kind):
    made = samebits.Job(Line(), kind(), samebits.Train(2, 2))
    assert samebits.train(made, "run", ranks=2, tp=1).step == 2


def test_a_run_whose_config_now_gives_other_data_is_told_how_to_go_on():
    model = ", ".join(f"{key} = {value!r}" for key, value in TINY.items())
    Path("job.toml").write_text(
        f"model = {{{model}}}\ntrain = {{steps = 2, batch = 2}}\n"
        'data = {seq = 8, files = "a.npy"}\n'
    )
    samebits.train_reference("job.toml", "run", until=1)
    with pytest.raises(Refused, match="leave the config out"):
        samebits.train("job.toml", "run", ranks=1, overrides={"data.files": "b.npy"})
    assert samebits.train(None, "run", ranks=1).step == 2


def test_a_list_of_masked_rows_is_refused():
    rows = [np.ma.masked_equal(row, 3) for row in np.arange(8).reshape(4, 2)]
    with pytest.raises(Refused, match="has masked values"):
        samebits.Arrays(x=rows).seal()
    assert samebits.Arrays(x=rows).as_the_callers().seal()
