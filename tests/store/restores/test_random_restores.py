"""Random histories, restored from parts of two moments. Whatever goes on has the right bits."""

import random
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

import samebits
from samebits.errors import Damaged, Refused
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Fault, Suspect
from tests.jobs import small_job
from tests.store.restores.test_restores import SAVING, replace_folder, state_of

STEPS = 16

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def train(run, until=None):
    samebits.train_reference(small_job(train__steps=STEPS), run, until=until, overrides=SAVING)


class History:
    """A run, and a copy of it after each event."""

    def __init__(self, folder, choose):
        self.folder, self.run, self.choose = folder, folder / "run", choose
        self.moments = []
        self.undetected = []  # the moments with wrong steps that nothing had found yet
        train(self.run, choose.randint(1, 3))
        self.copy()
        for _ in range(choose.randint(2, 5)):
            step = state_of(self.run).step
            events = [self.go_on] * 3 + [self.amend, self.rewind, self.go_wrong]
            (choose.choice(events) if step < STEPS - 4 else self.rewind)(step)
            self.copy()

    def copy(self):
        self.moments.append(shutil.copytree(self.run, self.folder / str(len(self.moments))))

    def go_on(self, step):
        train(self.run, step + self.choose.randint(1, 4))

    def amend(self, step):
        change = {"optimizer.lr": self.choose.random() / 50}
        with suppress(Refused):
            samebits.amend(self.run, change, step=step + self.choose.randint(1, 2), withdraw=True)

    def rewind(self, step):
        samebits.rewind(self.run, self.choose.randint(0, step))

    def go_wrong(self, step):
        """A new machine gets two steps wrong, which are then voided."""
        train(self.run, kept := step + 1)
        machine, update = f"bad{len(self.moments)}", Reference._update
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("NODE_NAME", machine)
            patch.setattr(Reference, "_update", lambda *given: update(*given[:-1], given[-1] * 2))
            train(self.run, kept + 2)
        self.copy()
        self.undetected.append(self.moments[-1])
        log = RunLog.open(self.run)
        number, last = log.state.generation, log.state.step
        later = tuple((c.step, c.generation) for c in log.state.checkpoints if c.step > kept)
        hosts, aside = (Suspect(machine, machine, True),), later * self.choose.randint(0, 1)
        fault = Fault(number, last, hosts, machine, kept, last, later, number, set_aside=aside)
        assert log.append(Rewound(kept, fault=fault, settles=True))
        collect_garbage(log.store, log.state)

    def restore(self, place):
        """Its newest part is never from just before a void, which would leave no evidence."""
        choose = self.choose
        newer = choose.choice([each for each in self.moments if each not in self.undetected])
        older = choose.choice(self.moments[: self.moments.index(newer) + 1])
        shutil.copytree(newer, place)
        match choose.choice(["log", "checkpoints", "copied over", "no log"]):
            case "log" | "checkpoints" as part:
                replace_folder(older, place, part)
            case "copied over":
                shutil.rmtree(place / "log")
                shutil.copytree(older, place, dirs_exist_ok=True)
            case "no log":
                shutil.rmtree(place / "log")
        if choose.random() < 0.3:
            choose.choice(sorted(place.glob("checkpoints/*/*.shard"))).unlink()
        return place


def digests(run):
    return {record.step: record.digest for record in samebits.committed_steps(run)}


def right_digests(run, fresh):
    """Those of a new run that has the same amendments."""
    state = state_of(run)
    for folder in "specs", "sources":
        shutil.copytree(run / folder, fresh / folder)
    log = RunLog(open_store(fresh))
    assert log.append(state.start)
    for number, amendment in enumerate(state.amendments):
        assert log.append(replace(amendment, kept=number, by=None))
    train(fresh)
    return digests(fresh)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(24))
def test_it_resumes_or_names_the_command_that_goes_on(seed, tmp_path):
    run = History(tmp_path, random.Random(seed)).restore(tmp_path / "restored")
    try:
        train(run)
    except Damaged as refusal:
        assert "samebits recover" in str(refusal)
        files = [path for path in run.rglob("*") if path.name != "voided"]
        try:
            samebits.recover(run)
        except Damaged as error:
            assert "--step 0" in str(error)
            samebits.recover(run, 0)
        assert all(path.exists() for path in files)
        train(run)
    right = right_digests(run, tmp_path / "fresh")
    assert digests(run).items() <= right.items() and state_of(run).latest.digest == right[STEPS]
    samebits.recover(run)  # The log may still keep older checkpoints that the copy lacks.
    assert samebits.verify(run).ok
