"""A host's spot checks, as its host process calls them. Each commit begins a round."""

import itertools
import time
from collections.abc import Callable, Sequence
from functools import partial

from samebits.fleet import messages as m
from samebits.fleet.checks import judging
from samebits.fleet.checks.coverage import Batch, ProcessChecks
from samebits.fleet.checks.givers import Given, OwnerGiver, Wanted, repeated
from samebits.fleet.checks.judging import DECISION, Case, Judge, Judged, Judging
from samebits.fleet.shape import Shape
from samebits.results.spot_checks import HOST_PROCESS, LEADER, Kind, Result, Turns
from samebits.spec import Spec
from samebits.store.backends.files import Buffer
from samebits.system.loop import Loop
from samebits.training.spot_checks import pieces
from samebits.training.spot_checks.checks import BYTE_SECONDS, FRAME_SECONDS, STEPS_A_PIECE
from samebits.training.spot_checks.pieces import Piece
from samebits.training.spot_checks.schedule import Schedule
from samebits.training.spot_checks.tally import Tally
from samebits.transport.peers import Peers
from samebits.trust.sweeps import on_all

_SEEDS_A_TURN = 1 << 20


class HostChecks:
    """For the loop's thread, but for `enter`. Make it before any kernel is bound.

    `budget` is the part of the host's time to spend, and `earlier` has the log's turns so far.
    It calls `changed` when `checked` has news that a commit waits for.
    """

    def __init__(
        self,
        loop: Loop,
        spec: Spec,
        shape: Shape,
        me: str,
        peers: Peers,
        budget: float,
        earlier: Turns,
        changed: Callable[[], None],
        differed: Callable[[m.Differed], None],
        fail: Callable[[BaseException], None],
    ) -> None:
        self._ranks, self._budget, self._earlier = shape.ranks, budget, earlier
        self._changed = changed
        self._owner = OwnerGiver(budget)
        self._judging = Judging(loop, spec, me, peers, changed, differed, fail)
        self._schedule = Schedule(budget, earlier)
        self._processes: dict[int, ProcessChecks] = {}  # by rank, from the first table on
        self._parts: list[tuple[Turns, int]] = []  # from which `_turns` was worked out
        self._turns: Turns = {}
        self._seeds = itertools.count()
        self._generation = self._turn = self._agreed = 0
        self._began: float | None = None  # None in the first step, which earns no checks
        self._cost = 0.0  # since the last commit
        self._is_confirmed: dict[str, bool] = {}  # the leader's conclusions, by hash
        self.enter, self.on_request = self._owner.enter, self._judging.on_request
        self.close = self._judging.close

    def follow(self, table: m.Table) -> None:
        """`table` has all its parts."""
        if not (table.roster and table.commit):
            return
        self._generation = table.serial.generation
        self._judging.follow(table.roster)
        if self._budget and table.commit.step >= self._turn:
            self._begin_round(table.commit.step + 1)
        known = self._is_confirmed
        self._is_confirmed = {each.hash: known.get(each.hash, False) for each in table.conclusions}
        for each in table.conclusions:
            if each.hash not in known:
                result = Result(0, LEADER, 0, each.hash)
                case = self._case(DECISION, table.commit.step + 1, result, [each.grounds])
                self._judging.submit(case, partial(self._on_confirmed, each.hash))

    def request(self, gives: bool = True) -> Wanted | None:
        """For the `RankGiver`s of a leaf that begins now. Unless it `gives`, it is only watched."""
        if not self._processes:
            return None
        kinds = {rank: each.wanted() if gives else [] for rank, each in self._processes.items()}
        seed = self._turn * _SEEDS_A_TURN + next(self._seeds)
        affordable = STEPS_A_PIECE * self._schedule.income / (BYTE_SECONDS * self._ranks)
        return Wanted(self._turn, kinds, seed, affordable)

    def on_observed(self, answers: Sequence[object]) -> None:
        for given in answers:
            if isinstance(given, Given):
                self._take(given)

    def checked(self) -> m.Checked:
        """For `Report.checked`."""
        processes = self._processes.values()
        if owner := self._processes.get(HOST_PROCESS):
            owner.note_calls(self._owner.kinds, self._turn)
        if (parts := [(each.turns, each.others) for each in processes]) != self._parts:
            self._parts, self._turns = parts, on_all(parts)
        return m.Checked(
            self._turns,
            min((each.others for each in processes), default=0),
            self._agreed,
            max((each.lapsed for each in processes), default=0),
            any(each.owes(self._turn) for each in processes if each is not owner),
            tuple(hash for hash, is_confirmed in self._is_confirmed.items() if is_confirmed),
            self._judging.differs,
        )

    def _begin_round(self, turn: int) -> None:
        if self._processes:
            self._account()
        else:
            ranks = HOST_PROCESS, *range(self._ranks)
            self._processes = {rank: ProcessChecks(self._earlier, turn) for rank in ranks}
        if given := self._owner.end():
            self._take(given)
        self._turn, chosen = turn, self._schedule.choose(turn)
        for each in self._processes.values():
            each.begin_step(turn, chosen)
        if wanted := self.request():
            self._owner.begin(wanted)

    def _account(self) -> None:
        """A piece's cost is known only once it is judged, so it is paid in a later round."""
        now = time.perf_counter()
        seconds = 0.0 if self._began is None else now - self._began
        kinds = frozenset(kind for each in self._processes.values() for kind in each.kinds)
        self._schedule.account(self._turn, Tally(seconds, self._cost, new_kinds=kinds))
        self._began, self._cost = now, 0.0

    def _take(self, given: Given) -> None:
        process = self._processes[given.rank]
        batch = process.take(given)
        self._cost += given.seconds / self._ranks
        for some, are_old in (given.pieces, False), (given.to_repeat, True):
            for piece in some:
                make = partial(self._case_of, piece, given.turn, are_old)
                self._judging.in_background(make, partial(self._submit, process, batch))

    def _case_of(self, piece: Piece, turn: int, is_old: bool) -> tuple[Case, float]:
        """For another thread. It returns the seconds that it took too."""
        began = time.thread_time()
        piece = repeated(piece) if is_old else piece
        case = self._case(piece.recipe.kind, turn, piece.result, pieces.encode([piece]))
        return case, time.thread_time() - began

    def _case(self, kind: Kind, turn: int, result: Result, payload: Sequence[Buffer]) -> Case:
        me, checksum = self._judging.me, judging.checksum(payload)
        return Case(Judge(self._generation, turn, kind, me, result, checksum), payload)

    def _submit(self, process: ProcessChecks, batch: Batch, made: tuple[Case, float]) -> None:
        case, seconds = made

        def on_passed(judged: Judged) -> None:
            self._agreed += judged.result.hash == case.request.result.hash
            self._cost += (seconds + judged.seconds + FRAME_SECONDS) / self._ranks
            process.note_pass(batch)

        self._cost += case.nbytes * BYTE_SECONDS  # All ranks share the host's link.
        self._judging.submit(case, on_passed)

    def _on_confirmed(self, hash: str, _: Judged) -> None:
        if hash in self._is_confirmed:
            self._is_confirmed[hash] = True
            self._changed()
