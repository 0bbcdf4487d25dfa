"""A fleet's scored steps have exactly the reference's held-out losses and metrics."""

import signal

import numpy as np
import pytest

from samebits import job as jobs
from samebits.reference.trainer import Reference
from samebits.training.loop import StepPart, take_steps
from tests.cluster.real import CONFIG
from tests.fleet.real import UNDELAYED, processes_of, signal_all
from tests.fleet.test_calm import JOBS, SHAPES

pytestmark = pytest.mark.slow

SETS = (
    "data.held_out=40",
    'held_out.few.kind="tokens"',
    'held_out.zipf.kind="zipf"',
    "eval.every=3",
    "eval.batches=2",
)
NO_ROOM = {"copies": 1, "spool_bytes": 0, "disk_bytes": 0}


@pytest.fixture(autouse=True)
def held_out_sets(run, tmp_path):
    """With two rows a leaf, the set `few` ends within one."""
    np.save(few := tmp_path / "few.npy", np.arange(27, dtype=np.uint16).reshape(3, 9))
    run.overrides += (*SETS, f'held_out.few.files="{few}"')


def scores_of(record):
    return record.eval_loss, {x: value for x, value in record.metrics.items() if "eval/" in x}


def check_scores(run):
    job, settings = jobs.load(CONFIG, run.overrides)
    reference, records = Reference(job), run.records
    steps = range(1, max(record.step for record in records) + 1)
    parts = take_steps(
        job, steps, lambda _: StepPart(reference.step()), reference.evaluate, settings.eval
    )
    expected = {part.record.step: scores_of(part.record) for part in parts}
    assert [scores_of(record) for record in records] == [expected[x.step] for x in records]
    assert any(x.eval_loss and x.metrics["eval/few/loss"] != x.eval_loss for x in records)


def trains_and_scores(run, ranks=1):
    run.train_until(7, ranks=ranks)
    run.check()
    check_scores(run)
    assert run.fleets == [1]


@pytest.mark.parametrize("job", JOBS)
def test_each_kind_of_job(run, job):
    run.overrides += JOBS[job]
    trains_and_scores(run)


@pytest.mark.parametrize("shape", [*SHAPES, "no room for differences"])
def test_each_shape_of_host_scores_the_first_and_last_step(run, shape):
    ranks, fields = SHAPES.get(shape, (1, NO_ROOM))
    run.shape(**fields)
    run.overrides += ("eval.every=1", "train.steps=7", "train.precision=bf16", "schedule.warmup=2")
    run.overrides += ("train.leaf_rows=2",)
    trains_and_scores(run, ranks)


@pytest.mark.parametrize("change", ["loss", "leader", "join"])
@pytest.mark.parametrize(
    ("shape", "recipe"),
    [({"copies": 2}, ()), ({"copies": 1}, ()), (NO_ROOM, ()), (NO_ROOM, UNDELAYED)],
    ids=["2", "1", "tight", "tight with no delay"],
)
def test_a_change_in_the_middle_of_a_pass(run, shape, recipe, change):
    run.shape(**shape)
    run.overrides += recipe
    hosts = run.begin(3)
    struck = [] if change == "join" else [hosts.pop(0 if change == "leader" else 1)]
    before = processes_of(*hosts)
    run.trap("halt scores").touch()
    halted = [run.trap(f"scores are halted.{host.pid}") for host in (*hosts, *struck)]
    run.wait(lambda: all(each.exists() for each in halted), "every host to be in the pass")
    step, entries = run.state.step, len(run.changes + run.causes)
    signal_all(signal.SIGKILL, *struck)
    joiners = run.hosts(change == "join")
    run.wait(lambda: len(run.changes + run.causes) > entries, "the log to have the change")
    for host in joiners:
        run.wait(run.trap(f"scores are halted.{host.pid}").exists, "the joiner to be in the pass")
    assert run.state.step == step and (step + 1) % 3 == 0
    run.trap("halt scores").unlink()
    run.works_on(hosts + joiners)
    run.takes_steps(4)
    assert processes_of(*hosts) == before and set(run.fleets) == {1}
    run.stop()
    check_scores(run)


def test_a_flip_in_a_copy_of_the_masters_reaches_no_score(run):
    hosts = run.begin(3)
    run.trap(f"flip masters.{hosts[1].pid}").touch()
    run.wait(lambda: any("changed in memory" in x.output for x in hosts), "news of the flip")
    run.takes_steps(4)
    run.stop()
    check_scores(run)
