"""Real pieces between real `Peers`. A bad host flips a bit of every hash that it makes."""

import gc
import os
import weakref
from contextlib import ExitStack, closing
from functools import partial
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from samebits.arithmetic.kernels import NativeCall
from samebits.fleet import messages as m
from samebits.fleet.checks import judging
from samebits.fleet.checks.judging import Case, Judge, Judging, judges_for
from samebits.results.spot_checks import Kind, Result
from samebits.system.loop import Loop
from samebits.training.spot_checks import pieces
from samebits.training.spot_checks.pieces import Capture, Piece
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.peers import Peers
from samebits.zero.integer.operations import ADD
from tests.fleet.table.simulation import toy_spec

KIND = Kind("reduction", ADD)


class Host:
    def __init__(self, fleet, name):
        self.fleet, self.name = fleet, name
        self.member = m.Member(name, "", b"", f"{name[0]}/{name[1:]}")
        self.error = ""
        self.fails_its_self_test = False
        self.on_request = lambda request, payload: payload
        self.stack, self.pair = ExitStack(), KeyPair(os.urandom(32))
        sock = self.stack.enter_context(listen(Address(LOOPBACK, 0)))
        self.address = address_of(sock)
        self.peers = Peers(fleet.loop, sock, name, b"secret", self.pair, 1, 60.0, self._on_request)
        where = fleet.loop, toy_spec(), name, self.peers
        self.judging = Judging(*where, bool, self._on_difference, fleet.loop.throw)
        self._sound_redo, self.judging._redo = self.judging._redo, self._redo
        self.stack.callback(self.peers.close)
        self.stack.callback(self.judging.close)

    def give(self, turn=1):
        sums, more = np.arange(12, dtype=np.int32).reshape(2, 2, 3)
        capture = Capture(KIND, NativeCall(ADD, (sums, more), (), ()), Random(0), 0)
        sums += more
        result = Result(0, 1, 0, capture.hash() + self.error)
        payload = pieces.encode([Piece(capture.recipe, result, capture.inputs)])
        request = Judge(7, turn, KIND, self.member, result, judging.checksum(payload))
        self.judging.submit(Case(request, payload), self.fleet.passed.append)

    def _on_difference(self, found):
        (self.fleet.unsettled if found.unsettled else self.fleet.differed)[self.name] = found

    def _on_request(self, host, header, payload, answer):
        request = msgpack.decode(header, type=Judge)
        self.fleet.asked.append((self.name, request.role))
        if (payload := self.on_request(request, payload)) is not None:
            self.judging.on_request(request, payload, answer)

    def _redo(self, request, payload):
        judged = self._sound_redo(request, payload)
        erred = self.fails_its_self_test and request.role == "party"
        result = replace(judged.result, hash=judged.result.hash + self.error, erred=erred)
        return replace(judged, result=result, differs=result.hash != request.result.hash)


class Fleet:
    """A host's machine is the first letter of its name."""

    def __init__(self, stack, names):
        self.loop = stack.enter_context(closing(Loop()))
        self.loop.throw(TimeoutError("the test hangs"), 120)
        self.passed, self.asked, self.differed = [], [], {}
        self.unsettled = {}
        self.hosts = {name: Host(self, name) for name in names.split()}
        for host in self.hosts.values():
            stack.callback(host.stack.close)
        self.announce()

    def announce(self):
        roster = m.Roster(tuple(x.member for x in self.hosts.values()), (), tuple(self.hosts))
        for host in self.hosts.values():
            host.peers.set_members({k: (x.address, x.pair.public) for k, x in self.hosts.items()})
            host.judging.follow(roster)

    def lose(self, name):
        """Nothing that it says from now on is heard."""
        self.loop.soon(self.hosts.pop(name).stack.close)
        self.loop.soon(self.announce)

    def first_judge_of(self, name):
        return self.hosts[self.hosts[name].judging._judge_for(1, 0).name]

    def named_by(self, name):
        """The host that this one finds wrong, or None if it can't tell."""
        self.loop.run(lambda: name in self.differed)
        differed = msgpack.decode(msgpack.encode(self.differed[name]), type=m.Differed)
        assert (differed.generation, differed.difference.step) == (7, 1)
        assert not self.passed
        wrong = differed.difference.wrong
        return wrong and differed.hosts[wrong.host].name


@pytest.fixture
def fleet_of():
    with ExitStack() as stack:
        yield partial(Fleet, stack)


@pytest.mark.parametrize(
    ("started", "judges"),
    [("a1 a2 b1 c1", "b1 c1"), ("a1 a2", "a1"), ("a2", "a2"), ("", "a2")],
)
def test_a_judge_is_a_started_host_on_another_machine_if_there_is_one(started, judges):
    members = tuple(m.Member(x, "", b"", f"{x[0]}/{x[1]}") for x in ["a1", "a2", "b1", "c1"])
    found = judges_for(members[1], m.Roster(members, (), tuple(started.split())))
    assert [each.name for each in found] == judges.split()


def test_at_each_turn_every_host_judges_one_other(fleet_of):
    fleet = fleet_of("a1 b1 c1 d1 e1")
    for turn in range(1, 9):
        fleet.asked.clear()
        for host in fleet.hosts.values():
            host.give(turn)
        fleet.loop.run(lambda turn=turn: len(fleet.passed) == 5 * turn)
        assert sorted(name for name, _ in fleet.asked) == list(fleet.hosts)


def test_a_piece_waits_for_the_frames_of_every_step_that_may_be_open_at_its_turn(fleet_of):
    host = fleet_of("a1 b1").hosts["a1"]
    host.peers.request = Mock()
    host.give(turn=5)
    assert host.peers.request.call_args.kwargs["rank"] > 5 + 2


def test_a_lone_host_judges_itself(fleet_of):
    fleet = fleet_of("a1")
    fleet.hosts["a1"].give()
    fleet.loop.run(lambda: fleet.passed)


@pytest.mark.parametrize("names", ["a1 b1 c1", "a1 a2 a3", "a1 a2 b1 b2 c1"])
@pytest.mark.parametrize("is_the_judge", [False, True])
def test_both_hosts_of_a_difference_name_the_wrong_one(fleet_of, names, is_the_judge):
    fleet = fleet_of(names)
    giver, judge = fleet.hosts["a1"], fleet.first_judge_of("a1")
    wrong = judge if is_the_judge else giver
    wrong.error = "!"
    giver.give()
    assert fleet.named_by(giver.name) == fleet.named_by(judge.name) == wrong.name
    assert giver.judging.differs and judge.judging.differs


def test_both_tell_of_it_while_the_third_host_is_silent(fleet_of):
    fleet = fleet_of("a1 b1 c1")
    giver, judge = fleet.hosts["a1"], fleet.first_judge_of("a1")
    third = next(x for x in fleet.hosts.values() if x not in (giver, judge))
    giver.error, third.on_request = "!", lambda *_: None
    giver.give()
    fleet.loop.run(lambda: fleet.asked.count((third.name, "third")) == 2)
    assert fleet.unsettled.keys() == {giver.name, judge.name} and not fleet.differed


def test_two_hosts_name_nobody(fleet_of):
    fleet = fleet_of("a1 b1")
    fleet.hosts["a1"].error = "!"
    fleet.hosts["a1"].give()
    assert fleet.named_by("b1") is None


@pytest.mark.parametrize(("fails", "named"), [(False, None), (True, "a1")])
def test_two_hosts_of_one_machine_do_not_outvote_another_machine(fleet_of, fails, named):
    fleet = fleet_of("a1 a2 b1")
    fleet.hosts["a1"].error = fleet.hosts["a2"].error = "!"
    fleet.hosts["a1"].fails_its_self_test = fails
    fleet.hosts["a1"].give()
    assert fleet.named_by("a1") == fleet.named_by("b1") == named


def test_a_wrong_piece_whose_judge_is_lost_goes_to_the_next(fleet_of):
    fleet = fleet_of("a1 b1 c1 d1")
    giver, judge = fleet.hosts["a1"], fleet.first_judge_of("a1")
    giver.error, judge.on_request = "!", lambda *_: fleet.lose(judge.name)
    giver.give()
    assert fleet.named_by("a1") == "a1"


def test_a_wrong_host_that_is_lost_once_it_has_given_its_piece_is_named(fleet_of):
    fleet = fleet_of("a1 b1 c1")
    giver, judge = fleet.hosts["a1"], fleet.first_judge_of("a1")
    giver.error, judge.on_request = "!", lambda _, payload: fleet.lose("a1") or payload
    giver.give()
    assert fleet.named_by(judge.name) == "a1"


def test_a_third_that_is_lost_leaves_its_place_to_another(fleet_of):
    fleet = fleet_of("a1 b1 c1 d1")
    giver, judge = fleet.hosts["a1"], fleet.first_judge_of("a1")
    third = next(x for x in fleet.hosts.values() if x not in (giver, judge))
    giver.error = "!"
    third.on_request = lambda *_: fleet.lose(third.name) if third.name in fleet.hosts else None
    giver.give()
    assert fleet.named_by("a1") == fleet.named_by(judge.name) == "a1"
    assert (third.name, "third") in fleet.asked


def test_a_judge_whose_memory_changes_the_piece_accuses_nobody(fleet_of):
    def flipped(_, payload):
        changed = bytearray(payload)
        changed[-64] ^= 1
        return memoryview(changed)

    fleet = fleet_of("a1 b1 c1")
    judge = fleet.first_judge_of("a1")
    judge.on_request = flipped
    fleet.hosts["a1"].give()
    assert fleet.named_by("a1") == judge.name
    assert not judge.judging.differs


def test_a_piece_that_has_passed_is_freed_without_the_garbage_collector(fleet_of):
    fleet, freed = fleet_of("a1 b1"), []
    judging = fleet.hosts["a1"].judging

    def submit(case, on_passed, real=judging.submit):
        payload = np.frombuffer(b"".join(case.payload), np.uint8).copy()
        weakref.finalize(payload, freed.append, True)
        real(case._replace(payload=[payload]), on_passed)

    judging.submit = submit
    gc.disable()
    try:
        fleet.hosts["a1"].give()
        fleet.loop.run(lambda: fleet.passed)
        assert freed
    finally:
        gc.enable()
