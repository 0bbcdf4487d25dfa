"""`prune` and `readmit` on a job of real processes, which must redo no step for them."""

import re

import numpy as np
import pytest

import samebits
from samebits.system import machine
from tests.cluster.test_increments import DELAYED
from tests.cluster.test_voiding import MACHINES, OFTEN, bad_host, wrong_steps

pytestmark = pytest.mark.slow

RARE_SAVES = "--set=checkpoint.every=1000000"


def test_a_prune_starts_no_generation(run):
    run.train(2, 2, checkpoint__keep_every=10)
    run.wait(lambda: run.state.latest and run.state.latest.step > 20, "checkpoints to prune")
    generation = run.goes_on(2).generation
    assert samebits.prune(run.url, [10]) == 1
    assert run.goes_on(2).generation == generation
    assert 10 not in samebits.status(run.url).checkpoints
    run.stop()
    assert run.redid_nothing() and samebits.verify(run.url).ok


def test_a_joiner_without_the_amended_data_is_refused_before_the_job_stops(run, tmp_path):
    old, new = tmp_path / "old.npy", tmp_path / "new.npy"
    for seed, path in enumerate([old, new]):
        np.save(path, np.random.default_rng(seed).integers(0, 256, 5000, np.uint16))
    run.overrides = "data.kind=tokens", f"data.files={old}"
    run.join(1)
    run.goes_on()
    samebits.amend(run.url, {"data.files": str(new)})
    generation = run.goes_on(after=1).generation
    moved = new.rename(tmp_path / "moved.npy")  # The running host has it open.
    assert str(new) in run.join(1).ends_with(2)
    moved.rename(new)
    assert run.goes_on(1).generation == generation


@pytest.mark.parametrize("overrides", [(), DELAYED], ids=["tree", "saved sums and a delay"])
def test_an_amendment_of_the_step_under_way_redoes_none(run, overrides):
    run.overrides = overrides
    run.train(2, 2, RARE_SAVES, *["--set=checkpoint.sums=true"] * bool(overrides))
    run.wait(lambda: run.state.step > 3, "some steps")
    run.trap("notes").touch()
    run.trap("hold until abandoned").touch()
    notes = run.trap("notes")
    held = run.wait(lambda: re.search(r"Held (\d+) ", notes.read_text()), "a step to be held")
    step = int(held[1])
    run.wait(lambda: run.state.step == step - 1, "the step before")
    samebits.amend(run.url, {"checkpoint.keep": 3}, step=step)
    run.wait(lambda: run.state.generation > 1, "the next generation")
    run.trap("hold until abandoned").unlink()
    run.wait(lambda: run.state.step > step, "more steps")
    run.stop()
    assert run.redid_nothing() and samebits.verify(run.url).ok


def test_a_readmitted_host_joins_with_a_save(run):
    for each in MACHINES:
        run.join(1, OFTEN, RARE_SAVES, "--min-hosts=3", prefix=each)
    run.wait(lambda: run.state.step, "a step")
    bad = bad_host(run, 1, RARE_SAVES)
    (fault,) = run.wait(lambda: run.state.checks.faults, "a wrong result")
    run.wait(lambda: "takes no part" in bad.output, "the host to stand aside")
    bad.terminate()
    bad.ends_with(75)
    mended = run.join(1, OFTEN, RARE_SAVES)
    run.wait(lambda: "takes no part" in mended.output, "its machine to be kept out")
    run.wait(lambda: run.state.position > fault.last, "unsaved steps")
    before = run.state
    samebits.readmit(run.url, [machine.name()])
    run.wait(lambda: len(run.state.current.hosts) == 4, "the host to join")
    after = run.state.current
    assert after.number == before.generation + 1 and "joined" in after.cause
    assert after.checkpoint.step >= before.position
    assert not wrong_steps(samebits.committed_steps(run.url))
