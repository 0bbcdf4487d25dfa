"""An export names its run, and can be tied to it. It may be the mean of several checkpoints."""

import json

import numpy as np
import pytest
from blake3 import blake3
from click.testing import CliRunner

import samebits
from samebits import Refused, export, verify_export
from samebits.cli import export as export_command
from samebits.cli import verify as verify_command
from samebits.models.files import read_arrays
from tests.inference.runs import config

SHORT = {"train.steps": 3, "checkpoint.every": 1, "checkpoint.keep": 3}


@pytest.fixture
def run(tmp_path):
    samebits.train_reference(config(tmp_path), tmp_path / "run", overrides=SHORT)
    return tmp_path / "run"


def invoke(module, *arguments):
    return CliRunner().invoke(module.command, list(map(str, arguments)))


def edit(folder, change):
    told = json.loads((folder / "samebits.json").read_text())
    change(told)
    (folder / "samebits.json").write_text(json.dumps(told))


@pytest.mark.parametrize("options", [{}, {"step": 0}, {"dtype": "bfloat16", "average": [1, 3]}])
def test_an_export_is_tied_to_its_run(run, options):
    export(run, out := run.parent / "out", **options)
    found = verify_export(out)
    assert found.ok and found.run == str(run)
    if not options:
        digest = samebits.committed_steps(run)[-1].digest
        assert [(each.step, each.digest) for each in found.steps] == [(3, digest)]
        assert (
            f"step 3 (digest {digest[:16]})" in invoke(verify_command, run, "--export", out).output
        )


def test_changed_weights_are_found_even_with_a_new_hash(run):
    export(run, out := run.parent / "out")
    data = bytearray((out / "model.safetensors").read_bytes())
    data[-4] ^= 1
    (out / "model.safetensors").write_bytes(data)
    assert "has changed" in verify_export(out).problems[0]
    edit(out, lambda told: told["files"].update({"model.safetensors": blake3(data).hexdigest()}))
    assert "doesn't hold the run's weights" in verify_export(out).problems[0]
    assert isinstance(invoke(verify_command, run, "--export", out).exception, samebits.Damaged)


def test_another_run_or_step_is_found(run):
    export(run, out := run.parent / "out")
    other = run.parent / "other"
    samebits.train_reference(config(run.parent), other, overrides=SHORT | {"train.seed": 1})
    assert "came from the spec" in verify_export(out, other).problems[0]
    edit(out, lambda told: told["steps"][0].update(step=2))
    assert "the run's log has" in verify_export(out).problems[0]


def test_it_says_when_it_cannot_tell(tmp_path):
    path, run, out = config(tmp_path), tmp_path / "run", tmp_path / "out"
    overrides = SHORT | {"checkpoint.keep": 2, "train.steps": 4}
    samebits.train_reference(path, run, overrides=overrides, until=2)
    export(run, out, step=1)
    samebits.train_reference(path, run, overrides=overrides)
    found = verify_export(out)
    assert not found.ok and not found.problems and "no checkpoint of step 1" in found.unchecked
    export(path, out, overwrite=True)
    with pytest.raises(Refused, match="from a config"):
        verify_export(out, run)
    (out / "samebits.json").unlink()
    with pytest.raises(Refused, match="can't be tied"):
        verify_export(out, run)


@pytest.mark.slow
def test_an_average_follows_its_order_and_no_layout(run):
    folder = run.parent
    samebits.train(config(folder), folder / "split", overrides=SHORT, ranks=4, tp=2)
    export(run, folder / "a", average=[1, 2, 3])
    done = invoke(export_command, folder / "split", folder / "b", "--average", "3,1,2")
    assert "the mean of steps 1, 2, 3" in done.output
    assert len({(folder / name / "model.safetensors").read_bytes() for name in "ab"}) == 1
    for step in (1, 2, 3):
        export(run, folder / str(step), step=step)
    one, two, three = (read_arrays(folder / step) for step in "123")
    for name, mean in read_arrays(folder / "a").items():
        expected = (one[name].astype(np.float64) + two[name] + three[name]) / 3
        assert mean.tobytes() == expected.astype(np.float32).tobytes()
    for options in ({"average": [1, 1]}, {"average": [1, 7]}, {"average": [1], "step": 1}):
        with pytest.raises(Refused):
            export(run, folder / "bad", **options)
