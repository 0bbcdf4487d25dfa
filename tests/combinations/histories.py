"""Takes seeded jobs through amendments, rewinds, forks, voids, backups, pruning and exports in a
random order, beside a twin run of the plain interpreter that saves every step in full.

Run as `python -m tests.combinations.histories FOLDER SEED... [--pytorch]`. It keeps what failed.
"""

import sys
from contextlib import contextmanager
from functools import partial

from tests.combinations import sweep  # first, since it sets the environment for NumPy

# isort: split
import samebits
from samebits.job import resolve
from samebits.job.feeding import NO_WHOLE_MODEL
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.parts import Host
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Passed
from tests.combinations.history_cases import HistoryCase
from tests.combinations.sweep import CANNOT_EXPORT, bits, same
from tests.trust.test_voids import void

EVENTS = 7
IN_FULL = {"checkpoint.every": 1, "checkpoint.sums": False}


def _files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def _weights(run, step):
    return [(name, x.tobytes()) for name, x in samebits.state_dict(run, step=step).items()]


class History(sweep.Life):
    def __init__(self, case):
        super().__init__(case, trap=None)
        self.places = (self.at / f"place{number}" for number in range(99))
        self.last_amended = self.last_voided = 0

    @property
    def step(self):
        return RunLog.open(self.run).state.step

    @property
    def saved(self):
        return sorted({each.step for each in RunLog.open(self.run).state.checkpoints})

    @contextmanager
    def may_be_refused(self, *reasons):
        before = _files(self.at)
        try:
            yield
        except samebits.Refused as error:
            print("refused:", error)
            assert any(reason in str(error) for reason in reasons), error
            after = _files(self.at)
            assert not {path for path, _ in before.items() ^ after.items()}

    def train_until(self, step):
        settings = self.settings | IN_FULL
        samebits.train_reference(self.job, self.plain, until=step, plain=True, overrides=settings)
        self.in_some_layout(lambda: self.train(self.job, self.run, step))

    def in_some_layout(self, train):
        """Calls `train`, which draws a layout, until that one isn't refused."""
        while True:
            self.case.in_stages = "train.gradients" in self.case.fixed and self.case.pick(0, 0, 1)
            with self.may_be_refused(*[NO_WHOLE_MODEL] * self.case.is_fed):
                return train()

    def compare(self):
        same(bits(self.run), bits(self.plain))
        assert not any(each.metrics.get("train/off_policy") for each in bits(self.run))
        self.verify(self.run)

    def verify(self, run):
        """A rewind to before a void leaves steps unproven until the job has passed it again."""
        found = samebits.verify(run)
        assert found.ok or (self.step < self.last_voided and not found.problems), found

    def amend(self):
        step = max(self.step + self.case.pick(1, 2), self.last_amended)
        leaf = resolve(self.job)[0].graph.leaf_rows
        keys = {"optimizer.lr": self.case.rng.uniform(0.001, 0.01)}
        keys |= self.case.some({"train.seed": step, "optimizer.clip": 0.5})
        keys |= self.case.pick({}, {"train.batch": leaf * self.case.pick(2, 5), "train.ramp": []})
        with self.may_be_refused("ramp"):
            for run in self.run, self.plain:
                samebits.amend(run, keys, step=step)
            self.last_amended = step

    def rewind(self):
        first = RunLog.open(self.run).state.first_step
        if first + 1 < self.step:
            step = self.case.rng.randrange(first + 1, self.step)
            for run in self.run, self.plain:
                samebits.rewind(run, step)

    def fork(self):
        if not self.saved:
            return
        self.job, step = self.case.job(self.case.forked())[0], self.case.pick(*self.saved)
        run, plain = next(self.places), next(self.places)
        samebits.fork(self.run, self.job, run, step=step)
        samebits.fork(self.plain, self.job, plain, step=step)
        self.run, self.plain = run, plain
        self.last_amended = self.last_voided = 0

    def void(self):
        """Three other machines redo the steps since a checkpoint, and one is then found wrong."""
        log, last = RunLog.open(self.run), self.step
        first = max((each.step for each in log.state.boundaries), default=0)
        if not (earlier := [step for step in self.saved if first <= step < last]):
            return
        start, number = log.checkpoint(self.case.pick(*earlier)), log.state.generation + 1
        hosts = tuple(Host(f"{x}{number}-1", 1, hostname=f"{x}{number}") for x in "abc")
        redone = tuple(each for each in log.steps() if each.step > start.step)
        retention, cleared = log.state.retention, self.case.rng.randrange(start.step, last)
        assert log.append(Generation(number, hosts[0].name, hosts, start, retention=retention))
        assert log.append(Steps(number, redone, Passed(30, cleared)))
        void(log, last, hosts[1].hostname)
        assert self.step < last
        self.last_voided = max(last, self.last_voided)
        layout = partial(self.case.layout, self.degrees, self.settings)
        self.in_some_layout(lambda: samebits.train(self.job, self.run, until=last, **layout()))

    def backup(self):
        """Brings the run's copy up to date, and sometimes goes on in that."""
        copy = self.run.with_name(f"{self.run.name}-copy")
        samebits.backup(self.run, copy)
        same(bits(copy), bits(self.run))
        self.verify(copy)
        self.run = self.case.pick(self.run, copy)

    def prune(self):
        for step in self.case.rng.sample(self.saved, len(self.saved) // 2):
            if step in self.saved:  # Increments go with the checkpoints that they are built on.
                with self.may_be_refused("Can't prune"):
                    samebits.prune(self.run, [step])

    def export(self):
        if not self.saved:
            return
        steps = sorted(self.case.rng.sample(self.saved, min(2, len(self.saved))))
        options = self.case.pick({"step": steps[0]}, {"average": steps})
        outs = next(self.places), next(self.places)
        with self.may_be_refused(*CANNOT_EXPORT):
            self.compare_exports(outs, options)

    def audit(self):
        for step in self.saved:
            same(_weights(self.run, step), _weights(self.plain, step))
        data = {"data": self.job.data} if self.source and not self.case.is_fed else {}
        assert (found := samebits.replay(self.run, **data, **self.ranks())).ok, found
        assert samebits.inspect(self.run, self.step, **data, **self.ranks()).logged


def check(seed, folder, pytorch):
    history = History(case := HistoryCase(seed, folder, pytorch))
    print(case.kind, "fed" * case.is_fed, case.keys | case.fixed, flush=True)
    history.train_until(case.rng.randint(4, 7))
    changes = [history.amend, history.rewind, history.fork, history.void]
    events = [*changes, history.backup, history.prune, history.export]
    for event in case.rng.sample(events * 2, EVENTS):
        print(event.__name__, "at", history.step, "with", history.saved, flush=True)
        event()
        history.compare()
        if case.rng.random() < 0.4:
            history.train_until(history.step + case.rng.randint(1, 4))
            history.compare()
    history.train_until(history.step + 2)
    history.compare()
    history.audit()


if __name__ == "__main__":
    folder, *words = sys.argv[1:]
    sys.exit(sweep.check_seeds(folder, words, check, "--pytorch" in words))
