"""Hosts that start after an amendment don't all write to its files."""

import pytest
from msgspec.structs import replace

import samebits
from samebits.store import open_store
from samebits.store.restores.intents import Outcome, read_intents
from samebits.store.restores.void_notes import finish_intent
from tests.jobs import small_job
from tests.store.servers import minio, s3_url  # noqa: F401
from tests.store.writer import spied

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("was_read_closed", [True, False])
def test_an_intent_that_its_writer_has_finished_costs_no_write(s3_url, was_read_closed):  # noqa: F811
    def around(method, name, call):
        assert method not in ("create", "replace", "settle"), name
        return call()

    samebits.train_reference(small_job(), s3_url, until=2)
    samebits.amend(s3_url, overrides=["cluster.min_hosts=16"])
    [intent] = read_intents(store := open_store(s3_url), Outcome.LOGGED)
    assert finish_intent(spied(store, around), replace(intent, took_effect=was_read_closed))
