"""Random sequences of an operator's commands, with kills and damage, against a plain model.

1. A step is called saved only while the store has all that it needs. For chains, which only a
   cluster writes, see `tests/cluster/protocol/test_chains.py`.
2. No command deletes or replaces the last sound copy of a needed file, wherever it is killed.
3. A backup that is `ok` verifies and resumes to the run's bits. Any other says what it lacks.
4. Any sequence of commands leaves one history that replays, or a refusal whose advice works.
5. One bad reply of the store changes nothing.
"""

import errno
import itertools
import random
import re
import shutil
from contextlib import suppress

import pytest

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store import open_store
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints.chains import kept_folders
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import last_good_state, survey
from samebits.store.restores.incoming import finish_incoming
from tests.frozen import format4
from tests.store.restores.test_random_restores import digests
from tests.store.restores.test_restores import kept, replace_folder, state_of
from tests.store.writer import flip

SAVING = {"checkpoint.every": 2, "checkpoint.keep": 2}
FIRST_RATE = 0.1

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Killed(BaseException):
    pass


def train(run, until):
    samebits.train_reference(format4.job("increments"), run, until=until, overrides=SAVING)


def as_advised(run, command):
    """Runs a command, and again after `recover` if it asks for that."""
    try:
        return command()
    except Damaged as refusal:
        assert "samebits recover" in str(refusal)
    samebits.recover(run)
    return command()


def unsound_files(run):
    """The missing or damaged files that its kept checkpoints need."""
    store = open_store(run)
    files, state = FileCheck(store, Depth.BLOCKS), last_good_state(survey(store))
    problems = (problem for each in state.checkpoints for problem in files.problems(each))
    return [re.search(r"checkpoints/\S+", problem)[0] for problem in problems]


def rate_of(rates, step):
    return next((rate for first, rate in reversed(rates) if first <= step), FIRST_RATE)


class Operator:
    """Works on a run that begins with a chain of increments, and notes what was confirmed.

    `rates` has each amendment's first step and learning rate. `pins` are the steps of `--until`.
    Of those, only the log knows the `trials`, which came between a rewind and its undoing.
    """

    def __init__(self, folder, choose):
        self.folder, self.choose, self.copy = folder, choose, folder / "copy"
        self.run = format4.taken_over("increments", folder / "run")
        self.saved, self.rates, self.pins = state_of(self.run).saved, [], {2}
        self.before_rewind = self.backed_up = None
        self.logs, self.damaged = [], set()
        self.trials, self.passed_over = set(), []

    def act(self):
        self.logs.append(self.folder / f"moment-{len(self.logs)}")
        shutil.copytree(self.run / "log", self.logs[-1] / "log")
        actions = [self.train, self.train, self.amend, self.amend, self.rewind, self.undo]
        actions += [self.undo, self.back_up, self.back_up, self.prune, self.restore, self.damage]
        action = self.choose.choice([*actions, *self.more_actions()])
        print(action.__name__, self.saved, self.rates, self.pins)
        action()
        self.check(self.run, self.saved, self.rates, self.pins)
        assert all(map(FileCheck(open_store(self.run), Depth.BLOCKS).is_whole, self.passed_over))

    def more_actions(self):
        return []

    def check(self, run, saved, rates, pins):
        log = RunLog.open(run)
        assert log.state.saved == saved and pins <= set(kept(run))
        for step in {first + offset for first, _ in rates for offset in (-1, 0)} | {1, 900}:
            spec = log.spec_after(log.state.amendments_before(step))
            assert spec.optimizer.lr == rate_of(rates, step)
        assert samebits.verify(run).problems == ()
        assert not any((run / folder / "voided").exists() for folder in kept_folders(log.state))

    def with_a_kill(self, command):
        """Half of the commands are first killed at one of their writes, and then given again."""
        places = [self.run, self.copy] if self.backed_up else [self.run]
        self.damaged = {name for place in places for name in unsound_files(place)}
        writes, allowed = itertools.count(), int(self.choose.expovariate(1 / 8))

        def mortal(write):
            def call(directory, name, *rest):
                if next(writes) >= allowed:
                    raise Killed
                return write(directory, name, *rest)

            return call

        if self.choose.random() < 0.5:
            with pytest.MonkeyPatch.context() as patch, suppress(Killed):
                for method in "create", "replace", "delete":
                    patch.setattr(Directory, method, mortal(getattr(Directory, method)))
                return command()
            self.after_a_kill()
        return command()

    def after_a_kill(self):
        if self.backed_up:  # Its log may be anywhere between two backups, until it is written to.
            copy = shutil.copytree(self.copy, self.folder / "cut off")
            finish_incoming(open_store(copy))
            assert set(unsound_files(copy)) <= self.damaged
            shutil.rmtree(copy)
        assert set(unsound_files(self.run)) <= self.damaged

    def train(self):
        until = self.saved + self.choose.randint(1, 4)
        self.with_a_kill(lambda: train(self.run, until))
        self.saved, self.pins = until, self.pins | {until}
        if self.before_rewind and until >= self.before_rewind[0]:  # Its step now names this trial.
            self.before_rewind = None

    def amend(self):
        first = state_of(self.run).step + self.choose.randint(1, 3)
        rate = self.choose.choice([0.01, 0.02, 0.03])

        def command():
            try:
                samebits.amend(self.run, {"optimizer.lr": rate}, step=first, withdraw=True)
            except Refused as refusal:
                assert "would change nothing" in str(refusal)

        self.with_a_kill(command)
        self.rates = [*(each for each in self.rates if each[0] < first), (first, rate)]

    def rewind(self):
        step = self.choose.choice(kept(self.run))
        command = self.choose.choice([samebits.rewind, samebits.recover])
        self.with_a_kill(lambda: command(self.run, step))
        self.before_rewind = (self.saved, self.rates, self.pins) if step < self.saved else None
        self.saved, self.pins = step, {pin for pin in self.pins if pin <= step}

    def undo(self):
        if not self.before_rewind:
            return
        (step, rates, pins), self.before_rewind = self.before_rewind, None
        self.with_a_kill(lambda: samebits.recover(self.run, step))
        steps = range(1, step + 1)
        parting = next((n for n in steps if rate_of(rates, n) != rate_of(self.rates, n)), None)
        self.pins = pins | {pin for pin in self.pins if parting is None or pin < parting}
        self.trials |= self.pins - pins
        self.saved, self.rates = step, rates if parting else self.rates

    def prune(self):
        step = self.choose.choice(kept(self.run))
        with suppress(Refused):
            self.with_a_kill(lambda: samebits.prune(self.run, [step]))
        if step not in kept(self.run):
            self.pins, self.before_rewind = self.pins - {step}, None

    def back_up(self):
        assert self.with_a_kill(lambda: samebits.backup(self.run, self.copy)).ok
        self.backed_up = self.saved, self.rates, self.pins
        self.check(self.copy, *self.backed_up)

    def restore(self):
        """An older log may cost steps, but no amendment. Checkpoints that it never knew stay."""
        trials = [each for each in state_of(self.run).checkpoints if each.step in self.trials]
        replace_folder(self.choose.choice(self.logs), self.run, "log")
        unknown = set(trials).difference(state_of(self.run).checkpoints)
        self.saved = self.with_a_kill(lambda: samebits.recover(self.run)).step
        self.pins, self.before_rewind = {pin for pin in self.pins if pin <= self.saved}, None
        unknown -= {each for each in unknown if each.step in kept(self.run)}
        self.pins -= {each.step for each in unknown}
        self.passed_over += unknown
        self.copy, self.backed_up = self.folder / f"copy-{len(self.logs)}", None

    def damage(self):
        """One file rots, in the run or in its backup, and the other has it."""
        self.back_up()
        patterns = "checkpoints/step-*/*", "specs/*", "log/*/*"
        files = sorted(self.copy.glob(self.choose.choice(patterns)))
        names = {each.folder for each in state_of(self.run).checkpoints}
        paths = (file.relative_to(self.copy) for file in files)
        name = self.choose.choice(
            [path for path in paths if path.parts[0] != "checkpoints" or str(path.parent) in names]
        )
        if self.choose.random() < 0.5 or name.parts[0] == "log":
            flip(self.copy / name, 90)
            self.back_up()
        else:
            flip(self.run / name, 90)
            self.back_up()
            shutil.copy(self.copy / name, self.run / name)


class UnluckyOperator(Operator):
    """Its store also answers one request of each command wrongly, and loses files for good."""

    def with_a_kill(self, command):
        method = self.choose.choice(sorted(BAD_REPLIES))
        spoil, real = self.choose.choice(BAD_REPLIES[method]), getattr(Directory, method)
        calls, bad = itertools.count(), int(self.choose.expovariate(1 / 20))

        def answer(directory, name, *rest):
            reply = real(directory, name, *rest)
            if next(calls) != bad:
                return reply
            print(spoil.__name__, "for", method, name)
            return spoil(reply, *rest)

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Directory, method, answer)
            return super().with_a_kill(command)

    def train(self):
        def forget_shards(directory, name, *rest):
            return name.endswith(".shard") or create(directory, name, *rest)

        create, trial = Directory.create, shutil.copytree(self.run, self.folder / "trial")
        with pytest.MonkeyPatch.context() as patch, pytest.raises(Unavailable, match="has lost"):
            patch.setattr(Directory, "create", forget_shards)
            train(trial, self.saved + 1)
        self.check(trial, self.saved, self.rates, self.pins)
        shutil.rmtree(trial)
        super().train()

    def damage(self):
        super().damage()
        folder = self.choose.choice(sorted(kept_folders(state_of(self.run))))
        name = self.choose.choice(sorted((self.run / folder).iterdir())).relative_to(self.run)
        for place in self.run, self.copy:
            flip(place / name, 90)
        try:
            done = samebits.backup(self.run, self.copy)
            assert not done.ok and str(name) in " ".join(done.problems)
        except Damaged as error:
            assert "no whole checkpoint" in str(error)
        flip(self.run / name, 90)
        self.back_up()


class RestoringOperator(Operator):
    """It also goes back to its backup, copies that over the run, and recovers past a lost file."""

    def more_actions(self):
        return [self.restore_the_backup, self.copy_the_backup_over, self.lose_a_file_for_a_while]

    def restore_the_backup(self):
        if self.backed_up:
            shutil.rmtree(self.run)
            shutil.copytree(self.copy, self.run)
            self.saved, self.rates, self.pins = self.backed_up
            self.before_rewind, self.passed_over = None, []
            for moment in self.logs:  # Those are of another history now.
                replace_folder(self.run, moment, "log")

    def copy_the_backup_over(self):
        if self.backed_up:
            shutil.copytree(self.copy, self.run, dirs_exist_ok=True)
            self.with_a_kill(lambda: samebits.recover(self.run))

    def lose_a_file_for_a_while(self):
        folder = self.choose.choice(sorted(kept_folders(state_of(self.run))))
        file = self.choose.choice(sorted((self.run / folder).iterdir()))
        data = file.read_bytes()
        file.unlink()
        try:
            self.with_a_kill(lambda: samebits.recover(self.run))
            assert samebits.verify(self.run).problems == ()
        except Damaged as error:
            assert "No whole checkpoint" in str(error)
        file.write_bytes(data)
        self.with_a_kill(lambda: samebits.recover(self.run))


def an_error(*_):
    raise OSError(errno.EIO, "The reply was lost")


def nothing(reply, *_):
    return type(reply)() if isinstance(reply, list | dict) else None


def a_page(*_):
    return b'{"message": "Down for maintenance"}'


def a_flipped_bit(count, offset, parts):
    parts[0][0] ^= 1
    return count


BAD_REPLIES = {
    "create": [an_error],
    "delete": [an_error],
    "details": [an_error, nothing],
    "list": [an_error, nothing],
    "read": [an_error, nothing, a_page],
    "read_into": [an_error, a_flipped_bit],
    "size": [an_error, nothing],
}


def require_right_bits(run, saved, rates, fresh):
    """Compares with a run from step 0 that is given the model's amendments, and nothing else."""
    as_advised(run, lambda: train(run, saved + 4))
    assert state_of(run).saved == saved + 4
    samebits.rewind(shutil.copytree(format4.STORED / "increments", fresh), 0)
    for first, rate in rates:
        with suppress(Refused):
            samebits.amend(fresh, {"optimizer.lr": rate}, step=first)
    samebits.train_reference(format4.job("increments"), fresh, until=state_of(run).step)
    assert digests(run).items() <= digests(fresh).items()
    assert samebits.replay(run, plain=True, job=format4.job("increments")).ok


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(26))
def test_the_run_and_its_backup_keep_all_that_was_confirmed(seed, tmp_path):
    kind = Operator if seed < 12 else UnluckyOperator if seed < 20 else RestoringOperator
    operator = kind(tmp_path, random.Random(seed))
    for _ in range(14):
        operator.act()
    require_right_bits(operator.run, operator.saved, operator.rates, tmp_path / "fresh")
    if operator.backed_up:
        require_right_bits(operator.copy, *operator.backed_up[:2], tmp_path / "fresh-copy")
