"""The right to read a run is no right to join its job."""

import pytest

from samebits.cluster.host.secret import agree_on_secret
from samebits.store import open_store
from tests.store.servers import minio, s3_url  # noqa: F401


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the default secret is an object of the run"
)
def test_no_object_of_a_run_holds_what_its_hosts_prove(s3_url):  # noqa: F811
    store = open_store(s3_url)
    secret = agree_on_secret(store, None)
    objects = [store.read(f"cluster/{name}") for name in store.files("cluster")]
    assert not any(secret in each for each in objects)
