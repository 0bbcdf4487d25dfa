"""Stored runs with the keys that log format 5 added keep their meaning."""

import json
import shutil

import msgspec
import pytest

import samebits
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.frozen.format5 import RUNS, STORED
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import keys_in_use

KEYS = {
    "rewound": ("earlier", "finite"),
    "taken_back": ("records", "order", "took_effect"),
    "amended": ("at_once", "unamended", "halts"),
    "disputed": ("suspicions", "alone", "compared", "provisional"),
    "readmitted": ("accused", "repeated", "probation"),
    "swept": ("cleared", "swept"),
    "fork": ("replayed",),
}
UNPROVEN = "disputed", "readmitted", "swept"
each_run = pytest.mark.parametrize("name", RUNS)


def verify(run, name):
    return samebits.verify(run, parents=[STORED / "parent"] if name == "fork" else [])


def holds(now, stored):
    """Whether `now` has all that was `stored`. Later formats may add keys."""
    if isinstance(stored, dict):
        return all(key in now and holds(now[key], value) for key, value in stored.items())
    if isinstance(stored, list):
        return len(now) == len(stored) and all(map(holds, now, stored))
    return now == stored


@each_run
def test_every_key_is_read(name):
    text = "".join(path.read_text() for path in (STORED / name).rglob("*.json"))
    assert all(f'"{key}":' in text for key in KEYS[name])
    for record in RunLog.open(STORED / name).history():
        stored = json.loads((STORED / name / entry_name(record.index)).read_bytes())
        assert holds(json.loads(msgspec.json.encode(record.entry)), keys_in_use(stored["entry"]))


@each_run
def test_it_is_intact_keeps_its_verdict_and_replays(name):
    found = verify(STORED / name, name)
    assert not found.problems and found.ok == (name not in UNPROVEN)
    assert samebits.replay(STORED / name, plain=True).ok


@each_run
@pytest.mark.filterwarnings("ignore:Can't tell whether")
def test_it_resumes_to_the_same_bits(name, tmp_path, monkeypatch):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    monkeypatch.setenv("NODE_NAME", "d")
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text() and verify(run, name).ok


def test_the_readmitted_machine_trains_on_and_proves_nothing(tmp_path, monkeypatch):
    run, events = shutil.copytree(STORED / "readmitted", tmp_path / "run"), []
    monkeypatch.setenv("NODE_NAME", "a")
    samebits.train_reference(STORED / "job.toml", run, on_event=events.append)
    assert "Going back" not in str(events) and samebits.verify(run).unproven
