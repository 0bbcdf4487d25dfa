"""The right to read a run is no right to join or steer its job."""

import os
import shutil
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec
import pytest

from samebits.cluster.host import writers
from samebits.cluster.host.secret import NAME, agree_on_secret
from samebits.cluster.protocol import messages as m
from samebits.store import open_store
from samebits.system.loop import Loop
from samebits.transport.addresses import Address
from samebits.transport.frames import Credentials, Tag, derive_key
from samebits.transport.key_pairs import KEY_BYTES, KeyPair
from samebits.transport.link import Link, views
from tests.cluster.real import agent_of, kill


class Caller:
    """Calls the only host of a run, with the secret that is in its store."""

    limit = 1 << 20

    def __init__(self, stack, run, pair):
        self._host = run.state.current.hosts[0]
        self._heard = []
        self._loop = stack.enter_context(closing(Loop()))
        self._link = stack.enter_context(closing(Link(self._loop, self)))
        ours = Credentials(derive_key(open_store(run.url).read(NAME), "agents"), pair)
        self._link.dial(Address.parse(self._host.address), ours, 0, 1)

    def say(self, body, spoil=bytes):
        """In the leader's name."""
        host = self._host
        data = msgspec.msgpack.encode(m.Envelope(host.name, host.address, host.name, body))
        self._link.send(Tag(), views([spoil(data)]))
        self._loop.run(lambda: self._link.idle)

    def hear(self):
        """The answer, or why the link closed."""
        self._loop.run(lambda: self._heard)
        return self._heard.pop(0)

    def frame(self, link, header):
        data = bytearray(header.size)
        return [memoryview(data)], lambda: self._heard.append(data)

    def closed(self, link, reason):
        self._heard.append(reason.encode())


DISMISS = m.Dismiss(failure=m.Failure("The caller said so.", 2))


@pytest.fixture(params=["directory", "bucket"])
def anywhere(run, request):
    if request.param == "bucket":
        run.url = request.getfixturevalue("s3_url")
    return run


@pytest.mark.slow
def test_a_reader_cant_end_a_job_and_a_writer_can(anywhere):
    run, launcher = anywhere, anywhere.join(1)
    run.goes_on()
    with ExitStack() as stack:
        reader = Caller(stack, run, KeyPair(os.urandom(KEY_BYTES)))
        reader.say(m.Hello())
        assert b"OtherStore" in reader.hear()
        reader.say(DISMISS)
        run.goes_on()
        assert run.goes_on().generation == 1
        Caller(stack, run, writers.enrol(open_store(run.url))).say(DISMISS)
        assert "The caller said so." in launcher.ends_with(2)


@pytest.mark.slow
def test_a_key_that_came_with_a_copy_of_the_run_is_no_way_in(anywhere, tmp_path):
    run, theirs = anywhere, open_store(tmp_path / "theirs")
    agree_on_secret(theirs, None)
    writers.drop_foreign_keys(theirs)
    pair = writers.enrol(theirs)
    writers.drop_foreign_keys(theirs)
    made = (tmp_path / "theirs/cluster/secret").stat().st_ctime_ns
    while tmp_path.stat().st_ctime_ns <= made:  # The file system's clock moves in ticks.
        os.utime(tmp_path)
    for name in "cluster/secret", writers.HOME, f"{writers.KEYS}/{pair.public.hex()}":
        open_store(run.url).claim(name, theirs.read(name))
    run.join(1)
    run.goes_on()
    with ExitStack() as stack:
        giver = Caller(stack, run, pair)
        giver.say(m.Hello())
        assert b"OtherStore" in giver.hear()
    run.stop()


@pytest.mark.parametrize("is_old", [False, True])
def test_nor_is_one_that_was_merged_into_a_run_with_its_own_secret(anywhere, tmp_path, is_old):
    ours, theirs = open_store(anywhere.url), open_store(tmp_path / "theirs")
    agree_on_secret(ours, None)
    writers.drop_foreign_keys(ours)
    if not is_old:
        theirs.replace(writers.HOME, b"elsewhere")
    key = writers.enrol(theirs).public
    ours.claim(name := f"{writers.KEYS}/{key.hex()}", theirs.read(name))
    writers.drop_foreign_keys(ours)
    own = writers.enrol(ours).public
    assert writers.look_up(ours, own, [key]) == {own: True, key: False}


@pytest.mark.slow
def test_hosts_still_join_after_the_secrets_mode_was_set_under_the_job(run):
    run.join(1)
    run.goes_on()
    Path(run.url, NAME).chmod(0o400)
    run.join(1)
    run.goes_on(2)
    run.stop()


@pytest.mark.slow
def test_a_readers_malformed_message_ends_only_its_link(run):
    """Some releases of msgspec raise a TypeError or a plain ValueError for these."""
    run.join(1)
    run.goes_on()
    hello = m.Hello(m.Terms(given={"key": "MARK"}))
    year_10000 = b"\xc7\x0c\xff" + (999999999).to_bytes(4) + (253402300799).to_bytes(8)
    for value in (b"\x81\x80\x01", year_10000):  # The first has a map as a key.
        with ExitStack() as stack:
            reader = Caller(stack, run, KeyPair(os.urandom(KEY_BYTES)))
            reader.say(hello, lambda data, value=value: data.replace(b"\xa4MARK", value))
            reader.hear()
    assert run.goes_on().generation == 1
    run.stop()


@pytest.mark.slow
def test_a_reader_cant_use_a_key_that_is_in_the_store(run):
    run.join(1)
    run.goes_on()
    pair = KeyPair(os.urandom(KEY_BYTES))
    (key,) = os.listdir(Path(run.url, writers.KEYS))
    pair.public = bytes.fromhex(key)
    with ExitStack() as stack:
        reader = Caller(stack, run, pair)
        reader.say(DISMISS)
        assert b"did not accept" in reader.hear()
    assert run.goes_on().generation == 1
    run.stop()


@pytest.mark.slow
def test_hosts_that_have_met_need_no_keys_in_the_store_and_others_can_still_join(run):
    for _ in range(3):
        run.join(1)
    state = run.goes_on(3)
    shutil.rmtree(Path(run.url, writers.KEYS))
    kill(agent_of(state.current.leader))
    run.goes_on(2, after=state.generation)
    run.join(1)
    run.goes_on(3)
    run.check()
