"""Random backups, restores and other commands, which overlap, are killed, and delete late.

After each, the run and its backup verify, and have every step's right digest. A restore that ends
has brought all that the backup kept when it began. Files that samebits didn't write are untouched.
"""

import random
import threading
import uuid
from contextlib import contextmanager, suppress

import pytest

import samebits
from samebits.errors import Refused, Unavailable
from samebits.store import Store, open_store
from samebits.store.log.parts import FOLDER_NAME
from samebits.store.log.settling import open_settled
from samebits.store.restores.incoming import finish_incoming
from tests import needs
from tests.jobs import small_job
from tests.store.servers import minio  # noqa: F401

SAVING = {"checkpoint.every": 2, "checkpoint.keep": 2, "checkpoint.keep_every": 6}
USERS_FILES = ["run/notes.txt", "run/checkpoints/notes.txt", "copy/log.txt", "run-2/a", "copy2"]
STEPS = 200

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Killed(BaseException):
    pass


@pytest.fixture(scope="module")
def job():
    return small_job(train__steps=STEPS)


@pytest.fixture(scope="module")
def digests(job, tmp_path_factory):
    steps = []
    samebits.train_reference(job, tmp_path_factory.mktemp("plain"), on_step=steps.append)
    return {record.step: record.digest for record in steps}


class Operator:
    def __init__(self, place, job, digests, choose):
        self.run, self.copy, self.place = f"{place}/run", f"{place}/copy", open_store(place)
        self.job, self.digests, self.choose = job, digests, choose
        self.deleted = set()  # the run's folders, whose deletions may all reach the store again
        self.pruned = set()
        for name in USERS_FILES:
            self.place.create(name, [name.encode()])

    def state(self, place):
        return open_settled(open_store(place)).state

    def train(self):
        until = self.state(self.run).saved + self.choose.randint(1, 7)
        samebits.train_reference(self.job, self.run, until=until, overrides=SAVING)

    def rewind(self):
        samebits.rewind(self.run, self.choose.randint(0, self.state(self.run).step))

    def prune(self):
        steps = [each.step for each in self.state(self.run).checkpoints[:-1]]
        if steps:
            self.pruned.add(step := self.choose.choice(steps))
            with suppress(Refused):
                samebits.prune(self.run, [step])

    def back_up(self):
        assert samebits.backup(self.run, self.copy).ok

    def swap(self):
        with pytest.raises(Refused, match="is a backup"):
            samebits.restore(self.run, self.copy)

    def restore(self):
        finish_incoming(open_store(self.copy))
        before, recovery = self.state(self.copy), None
        self.pruned.clear()
        if not before.latest:
            return
        with self.interrupted([self.back_up, self.prune, self.die]), suppress(Killed, Unavailable):
            recovery = samebits.restore(self.copy, self.run)
        if not recovery:
            self.pruned.clear()
            with suppress(Unavailable):  # A backup waits for an entry that was cut short.
                self.choose.choice([self.back_up, self.check])()
            samebits.restore(self.copy, self.run)
        now = self.state(self.run)
        assert now.saved == before.saved
        missing = {x.step for x in before.checkpoints} - {x.step for x in now.checkpoints}
        assert missing <= self.pruned

    def disturbed_backup(self):
        others = [self.train, self.rewind, self.die, self.die]
        with self.interrupted(others), suppress(Killed):
            samebits.backup(self.run, self.copy)

    def killed_command(self):
        with self.interrupted([self.die]), suppress(Killed):
            self.choose.choice([self.train, self.prune])()

    def die(self):
        raise Killed

    @contextmanager
    def interrupted(self, others):
        """Runs one of the `others` just before one of the command's writes to checkpoints."""
        other, left = self.choose.choice(others), [int(self.choose.expovariate(1 / 4))]

        def watched(write):
            def call(store, name, *rest):
                is_counted = name.startswith(("checkpoints/step", "log/0", "log-incoming"))
                if is_counted and threading.current_thread() is threading.main_thread():
                    left[0] -= 1
                    if left[0] == -1:
                        print("  meanwhile", other.__name__)
                        other()
                return write(store, name, *rest)

            return call

        with pytest.MonkeyPatch.context() as patch:
            for method in "create", "delete":
                patch.setattr(Store, method, watched(getattr(Store, method)))
            yield

    def note_deletion(self, store, name):
        if store.url == self.run and FOLDER_NAME.fullmatch(name.removeprefix("checkpoints/")):
            self.deleted.add(name)

    def check(self):
        for name in sorted(self.deleted):
            open_store(self.run).delete(name)
        for place in self.run, self.copy:
            assert samebits.verify(place).problems == ()
            log = open_settled(open_store(place))
            expected = [self.digests[step] for step in range(1, log.state.step + 1)]
            assert [record.digest for record in log.steps()] == expected
        assert all(self.place.read(name) == name.encode() for name in USERS_FILES)


def operate(place, job, digests, seed, monkeypatch, commands):
    def delete(store, name):
        operator.note_deletion(store, name)
        original(store, name)

    operator, original = Operator(place, job, digests, random.Random(seed)), Store.delete
    monkeypatch.setattr(Store, "delete", delete)
    samebits.train_reference(job, operator.run, until=3, overrides=SAVING)
    operator.back_up()
    names = ["train"] * 4 + ["restore"] * 3 + ["rewind", "prune", "back_up", "swap"]
    for _ in range(commands):
        print(name := operator.choose.choice([*names, "disturbed_backup", "killed_command"]))
        getattr(operator, name)()
        operator.check()


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(6), 9, 37])
def test_in_a_directory(tmp_path, job, digests, seed, monkeypatch):
    operate(tmp_path, job, digests, seed, monkeypatch, 20)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [100, 101])
def test_in_a_bucket_with_versions(minio, job, digests, seed, monkeypatch):  # noqa: F811
    minio.use(monkeypatch)
    for name in ("AWS_PROFILE", "AWS_DEFAULT_PROFILE"):
        monkeypatch.delenv(name, raising=False)
    session, bucket = needs.module("botocore.session").Session(), uuid.uuid4().hex
    client = session.create_client("s3", endpoint_url=minio.environment["AWS_ENDPOINT_URL"])
    client.create_bucket(Bucket=bucket)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    operate(f"s3://{bucket}/project", job, digests, seed, monkeypatch, 12)
