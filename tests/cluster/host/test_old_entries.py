"""A start on a bucket that can't read an old log entry, which it wants only for a hint."""

import errno

import pytest

from samebits.cluster.host.store_client import StoreClient
from samebits.cluster.protocol import requests
from samebits.errors import Unavailable
from samebits.sources import Sources
from samebits.store import open_store
from samebits.store.log.records import entry_name
from samebits.store.restores.splices import splice_in
from tests.store.writer import Writer, spied

GENERATION, STEPS = entry_name(1), entry_name(2)


@pytest.fixture
def log(s3_url):
    return Writer(open_store(s3_url)).save(3).log


def failing(log, fails):
    def around(method, name, call):
        if method == "read" and fails(name):
            raise OSError(errno.EIO, "503 SlowDownRead")
        return call()

    return spied(log.store, around, patience=0)


def reply_to(request, log, fails):
    begun = []
    client = StoreClient(failing(log, lambda name: begun and fails(name)), b"{}", Sources())
    begun.append(client.perform(requests.ReadLog()))
    return client.perform(request)


ASKED = [(requests.ReadPast(), GENERATION), (requests.ReadDigests(3), STEPS)]


@pytest.mark.parametrize(("asked", "entry"), ASKED)
def test_a_start_does_without_it(log, asked, entry):
    assert reply_to(asked, log, entry.__eq__).failure is None


@pytest.mark.parametrize("asked", [asked for asked, _ in ASKED])
def test_an_outage_is_still_waited_for(log, asked):
    assert reply_to(asked, log, lambda _: True).failure.exit_code == Unavailable.exit_code


def test_a_passing_fault_costs_no_hint(log):
    faults = iter([True])
    assert reply_to(requests.ReadPast(), log, lambda _: next(faults, False)).answer == (1, ("a",))


def test_the_steps_that_are_redone_are_still_needed(log):
    assert reply_to(requests.ReadDigests(0), log, STEPS.__eq__).failure


def test_the_search_for_two_histories_waits_for_it_once(tmp_path):
    log, reads = Writer(open_store(tmp_path)).save(3).log, []

    def fails(name):
        reads.append(name)
        return name == GENERATION

    assert splice_in(failing(log, fails), log.state) is None
    assert reads.count(GENERATION) == 2  # before and after another file has been read
