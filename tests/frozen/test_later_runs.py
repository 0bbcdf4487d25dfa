"""Runs with all that came after 0.1.0 open whole, replay and resume. If one fails, fix the code."""

import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import msgspec
import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.entries import Generation, Readmitted, Rewound, Steps
from samebits.store.log.run_log import RunLog
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.later_runs import CONFIGS, INPUTS, STORED, exports_of, images, steps_of

# The steps that each run has of its own, and its checkpoints.
RUNS = {
    "mixture": (98, (60, 98)),
    "fork": (4, (98, 102)),
    "adapters": (8, (3, 6, 8)),
    "imported": (7, (3, 7)),
}
BASE = STORED.parent / "replaced_layer" / "base"


def sources(packed):
    return {
        "data.sources.packed.files": INPUTS / f"{packed}.npy",
        "data.sources.packed.mask": INPUTS / f"{packed}.mask.npy",
        "data.sources.stream.files": INPUTS / "stream.npy",
    }


PLACES = {
    "mixture": sources("packed"),
    "fork": sources("short"),
    "adapters": {"data.files": INPUTS / "text.jsonl", "model.pretrained": BASE},
}


def replay(name, isa=None, **options):
    """From the stored graph and sources, as an auditor does who has only the run and its inputs."""
    overrides = {key: str(path) for key, path in PLACES.get(name, {}).items()}
    overrides |= {"layout.isa": isa} if isa else {}
    data = None if name in PLACES else images()
    return samebits.replay(STORED / name, data=data, overrides=overrides, **options)


def resume(name, run, **options):
    job, spec = CONFIGS.get(name) or (samebits.stored_job(run, images()), {})
    if name == "adapters":  # Its release left new tokens frozen, so the config's graph differs.
        with pytest.raises(samebits.Refused, match="leave the config out"):
            samebits.train_reference(job, run)
        scoring = {f"eval.{key}": x for key, x in tomllib.loads(job.read_text())["eval"].items()}
        job, spec = None, scoring | {key: str(path) for key, path in PLACES[name].items()}
    samebits.train(job, run, overrides=spec, **options)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.verify(run, parents=[STORED / "mixture"] if name == "fork" else []).ok


def entries(run, kind):
    history = RunLog(open_store(run)).history()
    return [record.entry for record in history if isinstance(record.entry, kind)]


def holds(read, stored):
    """Whether all that was stored has been read. A later release may add keys."""
    if isinstance(stored, dict):
        return all(key in read and holds(read[key], value) for key, value in stored.items())
    if isinstance(stored, list):
        return len(read) == len(stored) and all(map(holds, read, stored))
    return read == stored


def keys_in_use(entry):
    """A `retired` entry had room for the keys of every remark, which now has its own type."""
    if entry["type"] != "retired":
        return entry
    return {key: x for key, x in entry.items() if key != "type" and x not in (None, "", [])}


def assert_holds_every_key(run, first=0):
    files, records = sorted(run.glob("log/*/*.json")), [*RunLog(open_store(run)).history()]
    for record, file in zip(records[first:], files[first:], strict=True):
        stored = msgspec.json.decode(file.read_bytes())
        del stored["format"]
        stored["entry"] = keys_in_use(stored["entry"])
        assert holds(msgspec.json.decode(msgspec.json.encode(record)), stored), file


def assert_opens_whole(run):
    assert_holds_every_key(run)
    assert samebits.verify(run, parents=[STORED / "mixture"] if run == STORED / "fork" else []).ok
    assert run.with_suffix(".txt").read_text().startswith(steps_of(run))


@pytest.mark.parametrize("name", RUNS)
def test_it_opens_whole(name):
    run = STORED / name
    assert_opens_whole(run)
    assert samebits.status(run).checkpoints == RUNS[name][1]


@pytest.mark.slow
@pytest.mark.parametrize("name", RUNS)
@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
def test_it_replays_on_each_instruction_set(name, isa):
    replayed = replay(name, ranks=2, threads=1, isa=isa)
    assert (replayed.ok, replayed.equal) == (True, RUNS[name][0])


@pytest.mark.parametrize("name", RUNS)
def test_it_replays_in_the_plain_interpreter(name):
    replayed = replay(name, plain=True)
    assert (replayed.ok, replayed.equal) == (True, RUNS[name][0])


@pytest.mark.parametrize("name", RUNS)
def test_it_resumes_at_another_size(name, tmp_path):
    resume(name, shutil.copytree(STORED / name, tmp_path / name), ranks=3, threads=1)


@pytest.mark.slow
def test_the_imported_run_needs_no_pytorch(tmp_path):
    run = shutil.copytree(STORED / "imported", tmp_path / "run")
    (tmp_path / "torch.py").write_text("raise SystemExit('PyTorch was imported')")
    code = f"from {__name__} import *; assert replay('imported', ranks=2).ok; "
    code += f"resume('imported', {str(run)!r}, ranks=1)"
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    root, environment = Path(__file__).parents[2], os.environ | {"PYTHONPATH": path}
    subprocess.run([sys.executable, "-c", code], cwd=root, env=environment, check=True)


@pytest.mark.slow
def test_its_voids_and_its_retention_still_hold(tmp_path):
    run = shutil.copytree(STORED / "mixture", tmp_path / "run")
    faults = [entry.fault for entry in entries(run, Rewound)]
    assert [host.hostname for fault in faults for host in fault.hosts] == ["node-d", "node-e"]
    assert [e.readmitted for e in entries(run, Readmitted)] == [("node-d",)]
    assert any(entry.loading for entry in entries(run, Steps))
    kept = [(e.retention.keep, e.retention.keep_every) for e in entries(run, Generation)]
    assert (kept[0], kept[-1]) == ((4, 6), (2, 0))

    resume("mixture", run, ranks=2, hosts=2, threads=1)
    status = samebits.status(run)
    assert status.checkpoints[:2] == (60, 98)
    assert [host.hostname for host in status.spot_checks.suspects] == ["node-e"]
    assert samebits.readmit(run, ["node-e"]) == ("node-e",)


def test_its_receipt_is_still_accepted():
    audits = samebits.report(STORED / "mixture", receipts=[STORED / "receipt.json"]).audits
    assert [(steps.first, steps.last) for steps in audits.recomputed] == [(61, 90)]


def test_merged_and_averaged_weights_keep_their_bits(tmp_path):
    assert exports_of(STORED / "adapters", tmp_path) == (STORED / "exports.txt").read_text()
