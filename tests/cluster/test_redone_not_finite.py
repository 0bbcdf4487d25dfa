"""A committed step that isn't finite when redone has had two results. It is no step to skip."""

import pytest

import samebits
from samebits.config import Checkpoints
from samebits.errors import Diverged, NonFinite
from samebits.reference.trainer import Reference
from samebits.store.log.run_log import RunLog
from tests import jobs
from tests.cluster.protocol.test_after_a_void import kill_all
from tests.cluster.protocol.test_voiding import run_to
from tests.cluster.protocol.test_wrong_hosts import checked
from tests.cluster.simulation.scenes import TIMEOUT, errors


@pytest.mark.parametrize(("beyond", "wanted"), [(-5, Diverged), (0, Diverged), (1, NonFinite)])
def test_a_job_ends_with_code_4(beyond, wanted):
    def overflow(ranks, step):
        if step == last + beyond:
            ranks.trouble("error", f"Step {step} is NaN.", NonFinite.exit_code)
        return step == last + beyond

    world = checked(3, seconds=2, checkpoint=Checkpoints(every=50))
    run_to(world, 70)
    kill_all(world)
    world.run(TIMEOUT)
    last, world.sabotage = RunLog(world.store).state.step, overflow
    world.excuses.add(wanted)
    hosts = world.launch(2)
    world.finish(10 * TIMEOUT)
    ((kind, text),) = errors(hosts)
    assert kind is wanted and ("samebits replay" in text) == (wanted is Diverged)


def test_so_does_the_reference(tmp_path, monkeypatch):
    def overflow(self, norms=False):
        raise NonFinite("The loss is not finite.")

    job, run = jobs.small_job(), tmp_path / "run"
    samebits.train_reference(job, run, until=4)
    samebits.rewind(run, 3)
    monkeypatch.setattr(Reference, "step", overflow)
    with pytest.raises(Diverged, match="was redone and is not finite"):
        samebits.train_reference(job, run)
