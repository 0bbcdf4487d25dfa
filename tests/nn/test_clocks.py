"""A forward pass may log the time, but not branch on it."""

import datetime
import json
import marshal
import math
import pickle
import queue
import sqlite3
import time
import timeit
from contextlib import closing
from time import perf_counter
from types import SimpleNamespace

import pytest

from samebits.errors import Refused
from tests import needs
from tests.nn import harness
from tests.nn.test_state import BATCH, Model


def trace_logging(log):
    harness.trace(Model(lambda model: [log(), 0][1]), BATCH)


def assert_refused(condition):
    with pytest.raises(Refused, match="reads a clock"):
        harness.trace(Model(lambda model: 2000 if condition() else 0), BATCH)


def after_a_deadline(start):
    if time.time() > start + 100_000:
        raise SystemExit("Out of time.")
    return 0


@pytest.mark.parametrize(
    ("clock", "number"),
    [
        (time.monotonic, lambda start: (time.monotonic() - start) / 100),
        (perf_counter, lambda start: 2000 * (start + 100_000 < perf_counter())),
        (time.time_ns, lambda start: (time.time_ns() - start) // 10**11),
        (time.time, lambda start: (int(time.time()) - start) / 100),
        (datetime.datetime.now, lambda start: (datetime.datetime.now() - start).days * 10),
        (time.time, lambda start: (math.floor(time.time()) - start) / 100),
        (time.time, lambda start: (float(time.time()) - start) / 100),
        (datetime.datetime.now, lambda start: (datetime.datetime.now() - start).seconds / 40),
        (datetime.date.today, lambda start: (datetime.datetime.now().date() - start).days * 10),
        (time.time, after_a_deadline),
        (time.time, lambda start, kept=time.time: (kept() - start) / 100),
    ],
)
def test_a_threshold_on_the_clock_is_refused(clock, number):
    start, clocks = clock(), (time.time, perf_counter, datetime)
    with pytest.raises(Refused, match="reads a clock") as refusal:
        harness.trace(Model(lambda model: number(start)), BATCH)
    assert ("ended with" in str(refusal.value)) == (number is after_a_deadline)
    assert clocks == (time.time, perf_counter, datetime)


def test_so_is_a_branch_that_is_taken_only_for_a_while():
    start = time.monotonic()
    with pytest.raises(Refused):
        harness.trace(Model(lambda model: 2000 * (1e5 < time.monotonic() - start < 2e5)), BATCH)


def by_a_local_import():
    from datetime import datetime

    return datetime.now()


@pytest.mark.parametrize(
    "read", [lambda: timeit.default_timer(), lambda: datetime.date.today(), by_a_local_import]
)
def test_other_clocks_may_be_logged_but_not_branched_on(read):
    harness.trace(Model(lambda model: 0 * len(f"{read()}")), BATCH)
    start = read()
    month = 3e6 if isinstance(start, float) else datetime.timedelta(30)
    with pytest.raises(Refused, match="at another time"):
        harness.trace(Model(lambda model: 2000 * (read() > start + month)), BATCH)


def test_logging_at_a_limited_rate_is_accepted_and_keeps_true_times():
    log = {"last": time.time(), "next": 0, "date": None}

    def number(model):
        if (now := time.time()) - log["last"] > 100_000:
            log.update(last=now, next=now + 60, date=datetime.datetime.now())
            assert isinstance(log["date"], datetime.datetime)
        return 0

    harness.trace(Model(number), BATCH)
    for kept in (log, pickle.loads(pickle.dumps(log))):
        assert abs(kept["last"] - time.time()) < 100_000 > abs(kept["next"] - time.time())
        assert abs(datetime.datetime.now() - kept["date"]).days == 0


def in_an_attribute(clock):
    timer = SimpleNamespace(clock=clock)
    return lambda: timer.clock()


def in_a_class(clock):
    timer = type("Timer", (), {"clock": clock})()
    return lambda: timer.clock()


@pytest.mark.parametrize(
    "keep",
    [
        in_an_attribute,
        in_a_class,
        lambda clock: in_a_class(staticmethod(clock)),
        lambda clock: lambda: clock(),
        lambda clock: lambda kept=clock: kept(),
        lambda clock: lambda *, kept=clock: kept(),
    ],
)
@pytest.mark.parametrize(
    ("clock", "month"), [(time.time, 3e6), (datetime.datetime.now, datetime.timedelta(30))]
)
def test_a_kept_clock_may_be_logged_but_not_branched_on(keep, clock, month):
    read, deadline = keep(clock), clock() + month
    trace_logging(read)
    assert_refused(lambda: read() > deadline)
    assert type(read()) is type(deadline)


@pytest.mark.parametrize(
    "read",
    [
        lambda: datetime.date.today(),
        lambda: datetime.datetime.now(),
        lambda: datetime.datetime.now().date(),
        lambda: datetime.datetime.fromtimestamp(time.time()),
        lambda: time.time(),
    ],
)
@pytest.mark.parametrize("writer", ["sqlite", "safe_dump", "dump"])
def test_a_library_that_goes_by_classes_logs_the_true_time(read, writer):
    def written(value):
        if writer != "sqlite":
            return getattr(needs.module("yaml"), writer)(value)
        with closing(sqlite3.connect(":memory:")) as database:
            return database.execute("select ?", (value,)).fetchone()

    first, log = written(read()), queue.SimpleQueue()
    trace_logging(lambda: log.put(written(read())))
    while not log.empty():
        assert first <= log.get() <= written(read())
    deadline = time.time() + 1e5
    assert_refused(lambda: written(read()) and time.time() > deadline)


def test_so_does_one_that_takes_no_subclass(tmp_path):
    def log():
        with (tmp_path / "time").open("wb") as file:
            marshal.dump(time.time(), file)

    trace_logging(log)
    assert marshal.loads((tmp_path / "time").read_bytes()) <= time.time()


@pytest.mark.parametrize("hour", range(24))
def test_a_branch_on_any_hour_is_refused(hour):
    assert_refused(lambda: datetime.datetime.now().hour == hour)
    assert_refused(lambda: time.localtime().tm_hour == hour)


@pytest.mark.parametrize(
    "condition",
    [
        lambda: datetime.date.today().weekday() in {5, 6},
        lambda: datetime.date.today().month == 7,
        lambda: datetime.time(2) < datetime.datetime.now().time() < datetime.time(4),
        lambda: datetime.datetime.now(datetime.UTC).astimezone().hour in range(2, 4),
        lambda: datetime.datetime.fromtimestamp(time.time()).hour == 3,
        lambda: time.gmtime(time.time())[3] == 3,
        lambda: time.time() % 86400 < 7200,
    ],
)
def test_so_are_other_branches_on_the_calendar(condition):
    assert_refused(condition)


NEXT_MONTH = f"{datetime.date.today() + datetime.timedelta(30)}"
TEXTS = [
    lambda: time.strftime("%Y-%m-%d"),
    lambda: time.strftime("%Y-%m-%d %H:%M %z", time.localtime()),
    lambda: datetime.datetime.now().strftime("%Y-%m-%d"),
    lambda: datetime.datetime.now().isoformat()[:10],
    lambda: str(datetime.date.today()),
    lambda: f"{datetime.datetime.now():%Y-%m-%d}",
]


@pytest.mark.parametrize("text", TEXTS)
def test_so_is_a_branch_on_the_time_as_text(text):
    assert_refused(lambda: text() > NEXT_MONTH)


@pytest.mark.parametrize(
    "condition",
    [
        lambda: int(time.strftime("%H")) == 3,
        lambda: time.strftime("%w") in {"0", "6"},
        lambda: time.ctime().lower().startswith("sun"),
        lambda: "Jul" in time.asctime(),
        lambda: time.ctime(time.time()).split()[1] == "Jul",
    ],
)
def test_or_on_a_part_of_that_text(condition):
    assert_refused(condition)


@pytest.mark.parametrize("text", TEXTS)
def test_text_that_is_logged_has_the_true_time(text, tmp_path):
    first, kept, lines = text(), {}, queue.SimpleQueue()

    def log():
        kept[text()] = None
        (tmp_path / text()).touch()
        for line in (text() + "", f"{text():4}", "".join(text()), json.dumps(text())[1:-1]):
            lines.put(line)

    trace_logging(log)
    logged = [lines.get() for _ in range(lines.qsize())] + [x.name for x in tmp_path.iterdir()]
    assert all(first <= x <= text() for x in [*logged, *pickle.loads(pickle.dumps(kept))])
    assert all(x in kept for x in kept)
    assert len(kept) == len(set(map(str, kept)))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It has the true time.")
def test_a_branch_on_longer_text_with_the_time_in_it_is_refused():
    assert_refused(lambda: f"day {datetime.date.today()}" > f"day {NEXT_MONTH}")


def test_only_one_later_time_is_tried_if_nothing_is_compared():
    start, log = time.time(), []
    trace_logging(lambda: log.append((time.time() - start, time.mktime(time.localtime()))))
    assert sum(elapsed > 1e5 for elapsed, _ in log) == 1
    assert all(logged <= time.time() for _, logged in log)
