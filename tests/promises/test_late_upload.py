"""A dropped owner's path to the bucket may hold its uploads, and deliver them much later."""

import pytest

from samebits.store import open_store
from samebits.store.log.entries import Retired
from tests.fleet.conftest import run  # noqa: F401


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_an_upload_that_arrives_after_its_increment_was_deleted_is_swept(run):  # noqa: F811
    def deleted():
        retired = (each for entry in run.entries(Retired) for each in entry.checkpoints)
        return [each for each in retired if each.is_increment and not store.files(each.folder)]

    run.overrides += ("checkpoint.every=3",)
    store = open_store(run.url)
    run.begin(2)
    folder = run.wait(deleted, "a deleted increment")[0].folder
    store.create(f"{folder}/00000-000-{'0' * 32}.shard", [b"late"])
    run.stop()
    run.train_until(run.state.step + 2)
    assert not store.files(folder)
