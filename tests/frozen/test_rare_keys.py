"""Keys that few runs of release 0.5.0 have keep their meaning. If not, fix the code."""

import shutil

import pytest

import samebits
from samebits.spec import Spec
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.rare_keys import MORE, OLD_WEIGHT, STORED
from tests.frozen.test_later_runs import assert_holds_every_key

NAMES = "kept", "staged", "fork"

pytestmark = pytest.mark.filterwarnings("ignore:Can't tell whether")  # The parent has moved.


@pytest.mark.parametrize("name", NAMES)
def test_it_opens_whole(name):
    assert_holds_every_key(STORED / name)
    assert samebits.verify(STORED / name, parents=[STORED / "parent"] * (name == "fork")).ok


@pytest.mark.parametrize("name", NAMES)
def test_it_goes_on_to_its_releases_bits(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / name)
    if name == "fork":
        samebits.amend(run, OLD_WEIGHT)
    samebits.train_reference(samebits.stored_job(run), run, until=samebits.status(run).step + MORE)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()


@pytest.mark.slow
def test_a_step_with_kept_rows_replays():
    (record,) = (each for each in samebits.committed_steps(STORED / "kept") if each.kept_rows)
    assert record.kept_rows < sum(record.rows)
    assert samebits.replay(STORED / "kept", record.step, record.step, ranks=1).ok


def test_a_trace_names_each_hosts_stage():
    assert [(each.host, each.stage) for each in samebits.trace(STORED / "staged", first=2)] == [
        (0, 0),
        (1, 1),
    ]


def test_a_forks_spec_keeps_the_phase_that_it_left():
    spec = Spec.decode(raw := RunLog.open(STORED / "fork").spec())
    assert spec.start.left and spec.encode() == raw
