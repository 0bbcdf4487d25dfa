import pytest

from samebits.store import open_store
from tests.store.servers import minio, s3_url  # noqa: F401


@pytest.fixture(params=["directory", "s3"])
def store(request, tmp_path):
    """Each kind of store in turn."""
    return open_store(
        request.getfixturevalue("s3_url") if request.param == "s3" else tmp_path / "run"
    )


@pytest.fixture
def local(tmp_path):
    return open_store(tmp_path / "run")
