"""Has a result redone by another host, redoes those of others, and settles a difference.

Both hosts of a difference ask a third for themselves, so that either may be lost meanwhile.
"""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import Literal, NamedTuple, TypeVar

from msgspec import Struct, msgpack
from msgspec.structs import replace
from xxhash import xxh3_128

from samebits.arithmetic import selftest
from samebits.fleet import decisions
from samebits.fleet.host.workers import Pool
from samebits.fleet.messages import Differed, Member, Roster
from samebits.optim.state_shards import shards_of
from samebits.results.spot_checks import HOST_PROCESS, Difference, Kind, Result
from samebits.spec import Spec
from samebits.store.backends.files import Buffer, as_bytes
from samebits.system import machine, processes
from samebits.system.loop import Loop
from samebits.training.spot_checks import judges, pieces
from samebits.training.spot_checks.pieces import Redo
from samebits.transport.peers import Answer, Peers
from samebits.trust.faults import machine_of

Made = TypeVar("Made")

DECISION = Kind("update", "decision")  # of the leader, whose payload is a conclusion's grounds
ASK_ANOTHER_SECONDS = 1.0  # after which a decision goes to the next judge too
# A leaf's pieces all go to one judge, just when a commit may wait for that leaf's last frames. So
# they rank with the frames of a step so many after their turn, which also bounds their own wait.
PIECES_WAIT_STEPS = 3
TRIES = 3  # to reach a host that is to settle a difference


class Judge(Struct, frozen=True, tag=True):
    """Redo the payload, of which the `giver` has had this `result` at `turn`.

    A first judge settles any difference too. A party to one runs its self-test as well.
    """

    generation: int
    turn: int
    kind: Kind
    giver: Member
    result: Result
    checksum: bytes
    role: Literal["first", "third", "party"] = "first"


class Judged(Struct, frozen=True):
    """A result that `differs` is one on which all sound processors agree."""

    result: Result
    differs: bool
    seconds: float


class Case(NamedTuple):
    request: Judge
    payload: Sequence[Buffer]

    @property
    def nbytes(self) -> int:
        return sum(len(as_bytes(each)) for each in self.payload)


@dataclass
class _Submitted:
    case: Case
    on_passed: Callable[[Judged], None]
    is_answered: bool = False


def checksum(payload: Sequence[Buffer]) -> bytes:
    hasher = xxh3_128()
    for each in payload:
        hasher.update(as_bytes(each))
    return hasher.digest()


def judges_for(me: Member, roster: Roster) -> list[Member]:
    """Those on other machines, or else other hosts, or else this one, in a ring from it."""
    started = set(roster.judges)
    place = next((at for at, each in enumerate(roster.members) if each.name == me.name), 0)
    ring = roster.members[place:] + roster.members[:place]
    others = [each for each in ring if each.name in started and each.name != me.name]
    apart = [each for each in others if machine_of(each.hostname) != machine_of(me.hostname)]
    return apart or others or [me]


class Judging:
    """For the loop's thread. Once a result `differs`, it calls `changed` and `differed`.

    It calls `differed` again when it has settled that.
    """

    def __init__(
        self,
        loop: Loop,
        spec: Spec,
        me: str,
        peers: Peers,
        changed: Callable[[], None],
        differed: Callable[[Differed], None],
        fail: Callable[[BaseException], None],
    ) -> None:
        self._loop, self._spec, self._peers = loop, spec, peers
        self._shards = shards_of(spec)
        self._changed, self._differed, self._fail = changed, differed, fail
        self.me, self._roster = Member(me, "", b""), Roster((), ())
        self._judges = [self.me]
        self.differs = False
        # A commit waits for its decision's check, which so must not wait behind pieces.
        self._pieces, self._decisions = Pool("pieces", 1), Pool("decisions", 1)

    def follow(self, roster: Roster) -> None:
        if roster is not self._roster:
            self.me = next((x for x in roster.members if x.name == self.me.name), self.me)
            self._roster, self._judges = roster, judges_for(self.me, roster)

    def submit(self, case: Case, on_passed: Callable[[Judged], None]) -> None:
        """Goes from judge to judge until one answers, so that no loss hides a wrong result."""
        self._ask_a_judge(_Submitted(case, on_passed), attempt=0)

    def on_request(self, request: Judge, payload: memoryview, answer: Answer) -> None:
        case = Case(request, [payload])

        def judge() -> Judged | None:
            judged = self._redo(request, payload)
            answer(msgpack.encode(judged), ())
            # If this host's memory has changed the piece, only the giver's copy can settle it.
            is_ours = judged.differs and request.role == "first"
            return judged if is_ours and checksum([payload]) == request.checksum else None

        def settle(judged: Judged | None) -> None:
            if judged:
                self._settle(case, self.me, judged.result)

        pool = self._decisions if request.kind == DECISION else self._pieces
        self._then(pool.submit(judge), settle)

    def in_background(self, work: Callable[[], Made], then: Callable[[Made], object]) -> None:
        self._then(self._pieces.submit(work), then)

    def close(self) -> None:
        self._pieces.close()
        self._decisions.close()

    def _then(self, future: Future[Made], then: Callable[[Made], object]) -> None:
        def finish(future: Future[Made]) -> None:
            if error := future.exception():
                self._fail(error)
            else:
                then(future.result())

        future.add_done_callback(lambda done: self._loop.soon(partial(finish, done)))

    def _ask_a_judge(self, submitted: _Submitted, attempt: int) -> None:
        if submitted.is_answered or self.differs:
            return
        case, again = submitted.case, partial(self._ask_a_judge, submitted, attempt + 1)
        judge = self._judge_for(case.request.turn, attempt)
        is_awaited = case.request.kind == DECISION

        def on_answer(judged: Judged | None) -> None:
            if judged and judged.differs:
                self._settle(case, judge, judged.result)
            elif judged and not submitted.is_answered:
                submitted.is_answered = True
                submitted.on_passed(judged)
            elif not is_awaited:
                again()

        if is_awaited:
            self._loop.later(ASK_ANOTHER_SECONDS, again)
        self._ask(judge, case, on_answer)

    def _judge_for(self, turn: int, attempt: int) -> Member:
        """All hosts pass over the same number of judges at a turn, which spreads the work."""
        stalled = self._peers.stalled()
        able = [each for each in self._judges if each.name not in stalled] or self._judges
        return able[(judges.turn_of(turn) + attempt) % len(able)]

    def _ask(self, host: Member, case: Case, then: Callable[[Judged | None], object]) -> None:
        def on_answer(header: bytes, _: memoryview) -> None:
            then(msgpack.decode(header, type=Judged))

        def on_failure() -> None:
            then(None)

        header = msgpack.encode(case.request)
        is_urgent = case.request.kind == DECISION or case.request.role != "first"
        self._peers.request(
            host.name,
            header,
            lambda: case.payload,
            case.nbytes,
            on_answer,
            on_failure,
            is_urgent,
            rank=case.request.turn + PIECES_WAIT_STEPS,
        )

    def _redo(self, request: Judge, payload: memoryview) -> Judged:
        began = time.thread_time()
        if request.kind == DECISION:
            hash = decisions.redo(self._spec, self._shards, payload)
            differs = hash != request.result.hash
        else:
            (piece,) = pieces.decode(payload)
            redone = Redo(piece)
            hash = redone.hash
            differs = hash != request.result.hash and redone.is_defined()
        erred = request.role == "party" and bool(selftest.wrong_answers())
        result = Result(0, HOST_PROCESS, machine.current_cpu(), hash, erred=erred)
        return Judged(result, differs, time.thread_time() - began)

    def _settle(self, case: Case, judge: Member, result: Result) -> None:
        if self.differs:
            return
        self.differs = True
        self._changed()
        parties = case.request.giver, judge
        hosts = {each.name: each for each in (*parties, *self._roster.members)}
        inquiry = Inquiry(case, tuple(hosts.values()), self._roster.judges, self._ask_and_wait)
        found = inquiry.unsettled(judge, result)
        self._differed(found)

        def inquire() -> None:
            differed = inquiry.settle(found)
            self._loop.soon(partial(self._differed, differed))

        processes.in_background(inquire, lambda error: self._loop.soon(partial(self._fail, error)))

    def _ask_and_wait(self, host: Member, case: Case) -> Result | None:
        """For another thread than the loop's."""
        for _ in range(TRIES):
            answer = Future[Judged | None]()
            self._loop.soon(partial(self._ask, host, case, answer.set_result))
            if judged := answer.result():
                return judged.result
        return None


class Inquiry:
    """Settles a difference by the rules of lockstep. The giver is the first of the `hosts`.

    `ask` gives a host's result, or None if that host is lost.
    """

    def __init__(
        self,
        case: Case,
        hosts: tuple[Member, ...],
        judges: Sequence[str],
        ask: Callable[[Member, Case], Result | None],
    ) -> None:
        self._case, self._hosts, self._ask = case, hosts, ask
        self._able = [at for at, each in enumerate(hosts) if each.name in judges]
        names = [machine_of(each.hostname) for each in hosts]
        self._machines = [names.index(name) for name in names]

    def unsettled(self, judge: Member, result: Result) -> Differed:
        request = self._case.request
        original = self._of(0, request.result)
        checker = self._of([each.name for each in self._hosts].index(judge.name), result)
        difference = Difference(request.turn, request.kind, original, checker)
        return Differed(request.generation, self._hosts, difference, unsettled=True)

    def settle(self, found: Differed) -> Differed:
        difference = self._with_third(found.difference)
        if difference.third and not difference.wrong:
            examined = self._examined(difference.original), self._examined(difference.checker)
            difference = replace(difference, original=examined[0], checker=examined[1])
        return Differed(found.generation, self._hosts, difference)

    def _with_third(self, difference: Difference) -> Difference:
        """A third that is lost leaves its place to the next."""
        parties = difference.original.host, difference.checker.host
        able = [host for host in self._able if host not in parties]
        asked: list[int] = []
        while not difference.wrong:
            thirds = judges.third_hosts(able, self._machines, difference)
            if (host := next((each for each in thirds if each not in asked), None)) is None:
                break
            asked.append(host)
            if third := self._result_of(host, "third"):
                difference = replace(difference, third=third)
            else:
                able.remove(host)
        return difference

    def _examined(self, party: Result) -> Result:
        again = self._result_of(party.host, "party")
        return replace(party, erred=bool(again and (again.erred or again.hash != party.hash)))

    def _result_of(self, host: int, role: Literal["third", "party"]) -> Result | None:
        case = self._case._replace(request=replace(self._case.request, role=role))
        result = self._ask(self._hosts[host], case)
        return result and self._of(host, result)

    def _of(self, host: int, result: Result) -> Result:
        return replace(result, host=host, machine=self._machines[host])
