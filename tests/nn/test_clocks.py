"""A forward pass that reads a clock is refused, whatever it does with the time."""

import cProfile
import datetime
import itertools
import logging
import os
import resource
import runpy
import sys
import time
import timeit
import types
import uuid
import warnings
from functools import partial
from time import perf_counter

import pytest

import samebits
from samebits.errors import Refused
from samebits.nn.purity import Watch
from tests import needs
from tests.nn import harness
from tests.nn.test_purity import BATCH, Model

NEXT_MONTH = f"{datetime.date.today() + datetime.timedelta(30)}"


class Stamp(datetime.datetime):
    pass


def calling(function):
    return Model(lambda model: [function(), 0][1])


def by_a_local_import():
    from datetime import datetime

    return datetime.now()


@pytest.mark.parametrize(
    "read",
    [
        time.time,
        time.monotonic_ns,
        time.process_time,
        time.localtime,
        time.ctime,
        os.times,
        lambda: resource.getrusage(resource.RUSAGE_SELF),
        lambda: logging.makeLogRecord({}).created,
        lambda: uuid.uuid1(1, 1),
        Stamp.now,
        datetime.date.today,
        by_a_local_import,
        lambda: perf_counter(),
        lambda: timeit.default_timer(),
        lambda: time.strftime("%H"),
        lambda kept=time.time: kept(),
    ],
)
def test_reading_a_clock_is_refused_with_its_line(read):
    with pytest.raises(Refused, match=r"reads a clock at .*test_clocks\.py:\d+.*nn\.metric"):
        harness.trace(calling(read), BATCH)


@pytest.mark.parametrize(
    "read",
    [
        partial(datetime.datetime.now, datetime.UTC),
        iter(time.time, None).__next__,
        partial(next, itertools.starmap(time.time, itertools.repeat(()))),
    ],
)
def test_so_is_a_clock_that_compiled_code_calls(read):
    with pytest.raises(Refused, match="reads a clock through"):
        harness.trace(calling(read), BATCH)


@pytest.mark.parametrize(
    "condition",
    [
        lambda: f"day {datetime.date.today()}" > f"day {NEXT_MONTH}",
        lambda: datetime.date.fromisoformat(str(datetime.date.today())).year > 3000,
        lambda start=time.time(): 5000 < time.time() - start < 5001,  # noqa: B008
    ],
)
def test_a_branch_on_the_time_is_refused_in_any_form(condition):
    with pytest.raises(Refused, match="reads a clock"):
        harness.trace(Model(lambda model: 2000 * condition()), BATCH)


def test_so_is_a_clock_that_an_installed_package_reads(monkeypatch):
    package = types.ModuleType("dates")
    package.__file__ = "/site-packages/dates.py"
    monkeypatch.setitem(sys.modules, "dates", package)
    exec("import time\ndef is_late(): return time.time() > 1e12", vars(package))
    with pytest.raises(Refused, match="reads a clock"):
        harness.trace(Model(lambda model: 2000 * package.is_late()), BATCH)


def test_so_is_one_that_only_later_calls_read():
    def number(model):
        is_warm, model.is_warm = getattr(model, "is_warm", False), True
        return 2000 * (is_warm and time.time() > 1e12)

    with pytest.raises(Refused, match="reads a clock"):
        harness.trace(Model(number), BATCH)


def test_messages_may_be_written_though_their_streams_read_a_clock(monkeypatch, caplog):
    class Console:  # as in a notebook
        lines = 0

        def write(self, text):
            self.lines, self.last = self.lines + 1, time.time()

    def report():
        print("tracing")
        logging.getLogger("model").warning("tracing")
        warnings.warn("tracing", stacklevel=1)

    monkeypatch.setattr(sys, "stdout", console := Console())
    with pytest.warns(UserWarning):
        harness.trace(calling(report), BATCH)
        assert console.lines and caplog.records
        with pytest.raises(Refused, match="reads a clock"):
            harness.trace(calling(lambda: [report(), time.time()]), BATCH)


@pytest.mark.parametrize("as_a_command", [False, True])
def test_the_callers_profiler_hides_no_clock_and_goes_on(as_a_command):
    def afterwards():
        pass

    # `python -m cProfile` has a second copy of the class.
    profiler = runpy.run_path(cProfile.__file__)["Profile"] if as_a_command else cProfile.Profile
    with profiler() as profile:
        harness.trace(calling(int), BATCH)
        with pytest.raises(Refused, match="reads a clock"):
            harness.trace(calling(time.time), BATCH)
        afterwards()
    assert afterwards.__code__ in [each.code for each in profile.getstats()]


def own_job(log):
    return samebits.Job(calling(log), BATCH, samebits.Train(3, 4))


def imported_job(log):
    needs.module("torch")
    from tests.interop.pytorch.test_check import Net, job_of

    return job_of(Net(lambda module, h: [log(), h][1]), steps=3)


@pytest.mark.parametrize("job_with", [own_job, imported_job])
def test_a_run_that_logged_the_time_resumes_without_that_line_or_from_its_stored_job(
    tmp_path, monkeypatch, job_with
):
    with pytest.raises(Refused, match="reads a clock"):
        samebits.train_reference(job_with(time.time), tmp_path / "new")
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(Watch, "require_pure", lambda *_: None)
        samebits.train_reference(job := job_with(time.time), tmp_path / "whole")
        samebits.train_reference(job, run := tmp_path / "run", until=1)
    samebits.train_reference(job_with(int), run, until=2)
    samebits.train_reference(samebits.stored_job(run, job.data), run)
    digests = [[x.digest for x in samebits.committed_steps(r)] for r in (run, tmp_path / "whole")]
    assert len(digests[0]) == 3 and digests[0] == digests[1]
