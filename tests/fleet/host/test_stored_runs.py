"""Every reader takes the checkpoints that owners write, and none meets the saved initial state."""

import shutil
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

import samebits
from samebits import job as jobs
from samebits.store.checkpoints.commit import Incomplete, require_every_sum, write_manifest
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.log.run_log import RunLog
from tests.cluster.real import CONFIG
from tests.cluster.test_increments import DELAYED, verified
from tests.fleet.host.owners import Fleet, Recorded

STEPS = 4
HOSTS = {"hosts": 2, "ranks": 2}
pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def reference():
    return Recorded(jobs.load(CONFIG, DELAYED)[0], STEPS + 1)


@pytest.fixture(scope="module")
def trained(reference, tmp_path_factory):
    """A run whose only base is the initial state."""
    with Fleet(reference, tmp_path_factory.mktemp("run"), save_every=1000) as fleet:
        fleet.table.until = STEPS
        fleet.run_to(STEPS)
        fleet.end()
        return fleet.store.url


@pytest.fixture
def run(trained, tmp_path):
    return shutil.copytree(trained, tmp_path / "run")


def folders(run):
    return sorted(each.name for each in Path(run, "checkpoints").glob("step-*"))


def test_no_command_names_step_0(run):
    assert folders(run)[0] == "step-000000000-gen-000001"
    assert verified(run) == samebits.status(run).checkpoints == (1, 2, 3, 4)
    with pytest.raises(samebits.Refused, match="It has steps 1, 2, 3, 4"):
        RunLog.open(run).checkpoint(0)


@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, **HOSTS)])
def test_other_trainers_go_on_and_the_initial_state_is_then_deleted(reference, run, train):
    train(CONFIG, run, until=STEPS + 1, overrides=DELAYED)
    assert RunLog.open(run).state.latest.digest == reference.records[STEPS].digest
    assert verified(run) == (STEPS + 1,)
    assert [name[:14] for name in folders(run)] == ["step-000000005"]


def test_a_replay_an_export_and_a_fork_start_from_it(reference, run, tmp_path):
    assert samebits.replay(run, 3, 4, job=reference.job).equal == 2
    assert samebits.replay(run, job=reference.job).equal == STEPS
    samebits.train_reference(CONFIG, tmp_path / "full", until=3, overrides=DELAYED)
    for name in "run", "full":
        samebits.export(tmp_path / name, tmp_path / f"{name}-out", step=3)
    assert len({x.read_bytes() for x in tmp_path.glob("*-out/model.safetensors")}) == 1
    samebits.fork(run, CONFIG, tmp_path / "fork", step=2, overrides=DELAYED)
    assert RunLog.open(tmp_path / "fork").state.origin.digest == reference.records[1].digest


def test_hosts_in_lockstep_replay_from_a_fleets_full_save(reference, tmp_path):
    with Fleet(reference, tmp_path) as fleet:
        fleet.stop_at(STEPS)
        fleet.finish_saves()
        fleet.end()
    assert not RunLog.open(tmp_path).checkpoint(3).is_increment
    samebits.train(CONFIG, tmp_path, until=STEPS + 1, overrides=DELAYED, **HOSTS)
    assert samebits.replay(tmp_path, 4, 5, job=reference.job, **HOSTS).equal == 2


def test_a_backup_has_the_base_and_recovers_without_its_log(run, tmp_path):
    copy = tmp_path / "copy"
    for _ in range(2):
        assert samebits.backup(run, copy).checkpoints == verified(copy) == (1, 2, 3, 4)
    shutil.rmtree(copy / "log")
    assert samebits.recover(copy).step == STEPS
    assert verified(copy)[-1] == STEPS


def test_after_a_rewind_to_the_start_another_seed_counts(run, tmp_path):
    assert samebits.rewind(run, 0) == 0
    samebits.amend(run, ["train.seed=5"])
    seeded = *DELAYED, "train.seed=5"
    for place in run, tmp_path / "new":
        samebits.train_reference(CONFIG, place, until=1, overrides=seeded)
    assert len({RunLog.open(x).state.latest.digest for x in (run, tmp_path / "new")}) == 1


def test_a_run_that_ended_before_step_1_begins_afresh(reference, tmp_path):
    for _ in range(2):
        with Fleet(reference, tmp_path) as fleet:
            fleet.table.until = 0
            fleet.loop.run(lambda fleet=fleet: fleet.saved)
            fleet.end()
    assert folders(tmp_path) == ["step-000000000-gen-000002"]
    assert verified(tmp_path) == () and samebits.status(tmp_path).saved is None
    samebits.train_reference(CONFIG, tmp_path, until=1, overrides=DELAYED)
    assert verified(tmp_path) == (1,) and len(folders(tmp_path)) == 1


def test_a_manifest_that_lacks_any_file_is_refused(reference, run):
    log, spec = RunLog.open(run), reference.spec
    increment = read_manifest(log.store, log.state.latest)
    base = read_manifest(log.store, increment.chain[0])
    for at in range(len(increment.shards)):
        rest = increment.shards[:at] + increment.shards[at + 1 :]
        with pytest.raises(Incomplete, match="0 times"):
            require_every_sum(spec, replace(increment, shards=rest))
    with pytest.raises(Incomplete, match="2 times"):
        require_every_sum(spec, replace(increment, shards=increment.shards + increment.shards[-1:]))
    for at in range(len(base.shards)):
        lacking = replace(base, shards=base.shards[:at] + base.shards[at + 1 :])
        with pytest.raises(Incomplete, match="in no shard"):
            write_manifest(log.store, lacking, base.block_count)
