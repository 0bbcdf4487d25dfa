import pytest

import samebits
from samebits.inference.opening import open_model
from tests.inference.runs import config


@pytest.fixture
def run(tmp_path):
    samebits.train_reference(config(tmp_path), tmp_path / "run", until=1)
    return tmp_path / "run"


def test_a_run_with_an_export_in_its_folder_is_still_read_from_its_last_checkpoint(run):
    samebits.export(run, run, overwrite=True)
    samebits.train_reference(config(run.parent), run, until=2)
    assert open_model(run).step == 2


def test_a_tilde_is_the_home_folder_for_the_run_and_its_export(run, monkeypatch):
    monkeypatch.setenv("HOME", str(run.parent))
    monkeypatch.chdir(run)
    assert open_model("~/run").step == 1
    samebits.export("~/run", "~/exported")
    assert (run.parent / "exported" / "config.json").exists()
    assert open_model("~/exported").step is None


def test_an_unknown_precision_is_refused(run):
    with pytest.raises(samebits.Refused, match=r"precision.*The choices are bf16, fp32"):
        samebits.evaluate(run, precision="fp16")
