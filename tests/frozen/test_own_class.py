"""A run that recorded `needs_class` keeps its bits. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.own_class import DATA, STORED
from tests.frozen.test_later_runs import assert_opens_whole


@pytest.mark.slow
def test_it_opens_whole_replays_and_exports_for_its_class(tmp_path):
    assert_opens_whole(run := shutil.copytree(STORED, tmp_path / "home") / "run")
    replayed = samebits.replay(run, job=samebits.stored_job(run, DATA), plain=True)
    assert (replayed.ok, replayed.equal) == (True, 2)
    with pytest.raises(samebits.Refused, match=r"WithRelu.*--as-class"):
        samebits.export(run, tmp_path / "out", data=DATA)
    samebits.export(run, tmp_path / "out", as_class="WithRelu")
    assert "needs_class" not in (tmp_path / "out/config.json").read_text()
    with pytest.raises(samebits.Refused, match="model_type"):
        samebits.pretrained(tmp_path / "out")
