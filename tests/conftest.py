import gc
import os
import signal
import sys

import pytest
from hypothesis import HealthCheck, settings

from samebits.system.signals import STOP_SIGNALS

settings.register_profile(
    "seeded",
    derandomize=True,
    deadline=None,
    database=None,
    suppress_health_check=list(HealthCheck),
)
settings.load_profile("seeded")

# PyTorch's idle threads spin, which starves the tests that run beside it.
os.environ.setdefault("OMP_NUM_THREADS", "1")

# A background job has SIGINT ignored, and `nohup` SIGHUP. The tests' children would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGHUP, signal.SIG_DFL)


@pytest.fixture(autouse=True, scope="session")
def own_folders(tmp_path_factory):
    """Otherwise the commands that tests run would fill the user's."""
    os.environ["HF_ASSETS_CACHE"] = str(tmp_path_factory.mktemp("assets"))
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def stop_signals_restored():
    """A command that trains leaves them ignored, and later tests' children would inherit that."""
    before = {number: signal.getsignal(number) for number in STOP_SIGNALS}
    yield
    for number, handler in before.items():
        signal.signal(number, handler)


@pytest.fixture(autouse=True)
def failed_feeds_forgotten():
    """A process refuses a feed that has failed in it, and later tests share the process."""
    yield
    if feed := sys.modules.get("samebits.data.feed"):
        feed.FeedCalls.has_failed = False


def pytest_configure(config):
    config.addinivalue_line("markers", "slow: left out of `make test`")
    config.addinivalue_line("markers", "alone: needs the whole machine, so it runs after the rest")
    config.addinivalue_line("markers", "starts_first: takes minutes, so it mustn't come last")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Each worker starts on an equal stretch of the list. The longest tests go at their heads."""
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    longest = [item for item in items if item.get_closest_marker("starts_first")]
    rest = [item for item in items if not item.get_closest_marker("starts_first")]
    total, items[:] = len(items), []
    for worker in range(workers):
        own = longest[worker::workers]
        others = max((total - len(items)) // (workers - worker) - len(own), 0)
        items += own + rest[:others]
        del rest[:others]


def pytest_collection_finish():
    """Or each full collection would stop a test for as long as it takes to search PyTorch."""
    gc.freeze()


def pytest_collectreport(report):
    """Forget a module that skipped halfway through its import, so that its importers skip too."""
    if report.skipped:
        sys.modules.pop(report.nodeid.removesuffix(".py").replace("/", "."), None)
