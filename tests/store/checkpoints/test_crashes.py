"""A real process is killed, or its disk fills, at every system call of a save and a prune."""

import errno
import itertools
import multiprocessing
import os
import shutil
import signal

import pytest

from samebits.errors import Unavailable
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.store.writer import Writer, load, record_of, spied

CALLS = "open", "pwritev", "fsync", "link", "unlink", "mkdir", "rmdir"


def save_until_fault(url, fault, at):
    writer, calls = Writer(open_store(url, patience=0)).train(30), itertools.count()

    def failing(name, real):
        def call(*args, **keywords):
            if (number := next(calls)) < at:
                return real(*args, **keywords)
            if name == "pwritev" and number == at:
                real(args[0], [args[1][0][:10]], args[2])
            if fault == "kill":
                os.kill(os.getpid(), signal.SIGKILL)
            if name in ("unlink", "rmdir"):
                return real(*args, **keywords)
            raise OSError(errno.ENOSPC, "No space left on device")

        return call

    for name in CALLS:
        setattr(os, name, failing(name, getattr(os, name)))
    try:
        writer.save(30)
    except Unavailable as error:
        os._exit(75 if "No space left" in str(error) else 1)
    os._exit(0 if next(calls) <= at else 75)


def check_and_resume(store):
    """Returns the step that a resume starts from."""
    state = RunLog(store).state
    assert len(state.checkpoints) >= 2
    for checkpoint in state.checkpoints:
        load(store, checkpoint)
    log = Writer(store, ranks=3).save(40).log
    assert log.steps() == [record_of(step) for step in range(1, 41)]
    assert store.list("checkpoints") == [c.folder.split("/")[1] for c in log.state.checkpoints]
    return state.latest.step


@pytest.mark.slow
@pytest.mark.starts_first
@pytest.mark.parametrize(("fault", "code"), [("kill", -signal.SIGKILL), ("full", 75)])
def test_a_resume_gets_the_old_checkpoint_or_the_new_one_whole(tmp_path, fault, code):
    Writer(open_store(tmp_path / "base")).save(10, 20)
    # A fork server is clean: this process may have an S3 client's threads.
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["numpy.random", "pytest", "samebits.store"])
    resumed = []
    for at in itertools.count():
        url = shutil.copytree(tmp_path / "base", tmp_path / str(at))
        child = context.Process(target=save_until_fault, args=(url, fault, at))
        child.start()
        child.join()
        resumed.append(check_and_resume(open_store(url)))
        if child.exitcode == 0:
            break
        assert child.exitcode == code
    assert resumed == sorted(resumed) and resumed.count(20) > 20 and resumed.count(30) > 10


@pytest.mark.slow
@pytest.mark.starts_first
@pytest.mark.parametrize("applied", [False, True])
def test_an_outage_at_any_request_of_a_save_on_s3(s3_url, applied):
    resumed = []
    for at in itertools.count():
        store, calls = open_store(f"{s3_url}/{at}"), itertools.count()
        writer = Writer(store).save(10, 20).train(30)

        def around(_, __, call, at=at, calls=calls):
            if (number := next(calls)) < at:
                return call()
            if applied and number == at:
                call()
            raise OSError("connection reset")

        writer.store = writer.log.store = spied(store, around, patience=0)
        try:
            writer.save(30)
            break
        except Unavailable:
            resumed.append(check_and_resume(store))
    assert resumed == sorted(resumed) and set(resumed) == {20, 30}
