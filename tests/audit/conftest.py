import shutil

import pytest

from tests.audit.runs import make_run
from tests.store.servers import minio, s3_url  # noqa: F401


@pytest.fixture(scope="session")
def original(tmp_path_factory):
    return make_run(tmp_path_factory.mktemp("original"))


@pytest.fixture
def run(original, tmp_path):
    """A copy of the run, for a test to harm."""
    return shutil.copytree(original, tmp_path / "run")


@pytest.fixture
def config(original):
    return original.parent / "job.toml"
