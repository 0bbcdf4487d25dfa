"""One rank's part in the spot checks: it gives pieces, redoes others', and may settle a difference.

Pieces leave at the end of their step, behind the new weights. They are redone after the next
backward pass, while the last gradients cross the link, and the outcome joins that step's totals.
"""

import time
from collections.abc import Callable, Container, Sequence

from msgspec.structs import replace

from samebits.arithmetic import kernels, selftest
from samebits.layout.layout import Layout
from samebits.results.spot_checks import Difference, Kind, Phase, Result, Round, Turns
from samebits.system import machine
from samebits.training.spot_checks import pieces
from samebits.training.spot_checks.debts import Debts
from samebits.training.spot_checks.judges import Judges
from samebits.training.spot_checks.pieces import Piece, Redo
from samebits.training.spot_checks.sampler import Sample, Sampler
from samebits.training.spot_checks.schedule import MOST_KINDS, Schedule
from samebits.training.spot_checks.tally import Tally
from samebits.transport.mesh import Mesh, sent_by
from samebits.trust.sweeps import Clearing, Coverage

BYTE_SECONDS = 2e-9  # to send and receive a byte, which other threads do, on a link that keeps up
FRAME_SECONDS = 1e-4  # and for a round's frame and its ack, whatever their size
STEPS_A_PIECE = 2  # whose budget its bytes may take, so that a sweep of 20 kinds stays short


class SpotChecks:
    """`budget` is the part of the steps' time to spend. Make this before any kernel is bound.

    A rank that finds a difference tells `differed` at once, as unsettled, since the step may never
    end. It tells it again once the ranks have settled one.
    """

    def __init__(
        self,
        layout: Layout,
        mesh: Mesh,
        spin: bool,
        budget: float,
        earlier: Turns | None,
        machines: Sequence[int] = (),
    ) -> None:
        self._layout, self._mesh, self._budget = layout, mesh, budget
        self._host = layout.host_of(mesh.rank)
        self._judges = Judges(layout, machines)
        self._sampler, self._schedule = Sampler(self._result), Schedule(budget, earlier)
        self._coverage, self._clearing = Coverage(earlier), Clearing(earlier)
        kernels.watch(self._sampler.watched if budget else None)
        # Where ranks outnumber cores, a step's wall time is mostly that of other ranks.
        self._clock = time.perf_counter if spin else time.process_time
        self._steps = 0
        self._loaded_step = 0  # the one before this generation's first
        self._began = self._seconds = self._cost = 0.0
        self._kinds: dict[int, list[Kind]] = {}  # of each open step's round
        self._given: list[Piece] | None = None  # in the step before, if that had a round
        self._differed: Piece | None = None  # another rank's, which this one got otherwise
        self._last_pass = 0  # the last step in which this rank had rows
        # The last step of earlier generations, until this host has rows and so can be checked.
        self._earlier_work = 0
        self._saw_update = False  # in the last step that was watched
        self._debts = Debts()
        self.differed: Callable[[Difference, bool], None] = lambda difference, unsettled: None
        self._held: dict[Kind, Piece | None] = {}  # drawn, and to be given in the next round

    def begin(self, step: int) -> None:
        """Before the step's first pass. With a delay, the step before is still open."""
        if not self._kinds:
            self._began = self._clock()
            if not self._steps:
                self._loaded_step = self._earlier_work = step - 1
        owed = self._debts.owed
        self._kinds[step] = kinds = self._schedule.choose(step)
        if self._budget and (kinds or owed or not self._schedule.taken):
            affordable = STEPS_A_PIECE * self._schedule.income / self._byte_seconds()
            room = max(MOST_KINDS - len(self._held), 0)
            self._sampler.start(step, [*kinds, *owed[:room]], affordable)

    def work_on(self, step: int | None) -> None:
        """This thread's next calls are of that step, or with None of no step."""
        self._sampler.place.step = step

    def enter(self, phase: Phase) -> None:
        self._sampler.place.phase = phase
        if phase == "forward":
            self._last_pass = self._sampler.place.step or self._last_pass

    def redo(self, step: int) -> Tally:
        """Redo the pieces of the step before, and return this rank's part of the tally."""
        # A skipped step's "update" only copies the weights, with kernels that others may not use.
        seen = (kind for kind in self._sampler.kinds if self._saw_update or kind.phase != "update")
        new = frozenset(seen).difference(self._schedule.taken)
        tally = Tally(self._seconds, new_kinds=new, lapsed=self._debts.lapsed)
        if self._given is None:
            return tally
        with self._mesh.timeline.span("spot checks"):
            began, agreed, difference = time.thread_time(), 0, None
            givers = self._judges.givers(self._mesh.rank, step - 1)
            received = [(giver, each) for giver in givers for each in self._take(giver, step)]
            for giver, piece in received:
                with sent_by(giver, "pieces"):
                    redone = Redo(piece)
                if redone.hash == piece.result.hash:
                    agreed += 1
                elif not difference and redone.is_defined():
                    self._differed = piece
                    ours = self._result(redone.hash)
                    difference = Difference(step - 1, piece.recipe.kind, piece.result, ours)
                    self.differed(difference, True)
        nbytes = max(_size(self._given), _size([piece for _, piece in received]))
        turns = self._coverage.turns(new.union(self._schedule.taken))
        moving = nbytes * self._byte_seconds()
        if self._layout.size > 1:
            moving += FRAME_SECONDS
        cost = self._cost + time.thread_time() - began + moving
        return replace(tally, cost=cost, agreed=agreed, turns=turns, difference=difference)

    def with_first_kinds(self, step: int, tally: Tally) -> Tally:
        """The tally, with the kinds of piece so far if no step has ended yet.

        The log must know what a layout computes, even if that ends before its first round.
        """
        if self._steps:
            return tally
        return replace(tally, first_kinds=frozenset(self._sampler.kinds_so_far(step)))

    def conclude(
        self, step: int, total: Tally, all_reduce: Callable[[Tally], Tally]
    ) -> Round | None:
        """Given everyone's tally. After a difference all ranks call `all_reduce` alike."""
        difference = total.difference
        for third in self._judges.thirds(difference) if difference else ():
            if difference and not difference.wrong:
                difference = all_reduce(Tally(difference=self._ask(third, difference))).difference
        if difference and difference.third and not difference.wrong:
            for party in difference.original, difference.checker:
                own = self._examined(difference) if party.rank == self._mesh.rank else None
                difference = all_reduce(Tally(difference=own)).difference or difference
        if difference and self._differed:
            self.differed(difference, False)
        self._given = None
        if not (kinds := self._schedule.account(step - 1, total)):
            first_turns = self._coverage.turns(sorted(total.first_kinds))
            return Round(step - 1, (), 0, turns=first_turns) if first_turns else None
        turns = {} if difference else total.turns
        clearing = self._clearing
        # If every step so far was skipped, the sweeps lack the kinds of earlier steps' updates.
        if turns and any(kind.phase == "update" for kind in self._schedule.taken):
            clearing.add(turns)
        cleared = clearing.cleared
        turns, lapsed = clearing.for_the_log(turns, total.lapsed, self._loaded_step)
        return Round(step - 1, tuple(kinds), total.agreed, cleared, difference, turns, lapsed)

    def end(self, step: int, updated: bool, with_rows: Container[int]) -> None:
        """`with_rows` has the hosts that ran a pass."""
        if self._host in with_rows:
            self._earlier_work = 0
        kinds = self._kinds.pop(step)
        if sample := self._sampler.stop(step):
            self._saw_update = updated
            self._hold(sample, updated)
        if sample and kinds:
            for kind in self._held:
                self._coverage.add(self._debts.drawn[kind], [kind])
            began = time.thread_time()
            self._given = list(filter(None, self._held.values()))
            self._held = {}
            if (checker := self._judges.checker(self._mesh.rank, step)) != self._mesh.rank:
                self._mesh.send(checker, step, "pieces", pieces.encode(self._given), bulk=True)
            self._cost = sample.seconds + time.thread_time() - began
        # The first step also lowers programs and touches memory, which earns no checks.
        self._seconds = self._clock() - self._began if self._steps else 0.0
        self._steps, self._began = self._steps + 1, self._clock()

    def _hold(self, sample: Sample, updated: bool) -> None:
        """Notes which kinds have had their turn. One that this rank doesn't compute has had it too.

        But a skipped step says nothing of the update, and one that the rank sat out says nothing
        of its work before.
        """
        found = {piece.recipe.kind: piece for piece in sample.pieces}
        for kind in sample.kinds:
            if sample.missed(kind) or (kind.phase == "update" and not updated):
                continue
            unchecked_work = self._last_work(kind) if sample.sat_out(kind) else 0
            if self._debts.settle(kind, sample.step, unchecked_work):
                self._held[kind] = found.get(kind, self._held.get(kind))

    def _last_work(self, kind: Kind) -> int:
        if kind.phase == "reduction":
            return self._sampler.last_summed.get(kind.kernel, 0)
        return self._last_pass or self._earlier_work

    def _byte_seconds(self) -> float:
        _, held_seconds = self._mesh.held  # for which the link was the limit
        return max(BYTE_SECONDS, held_seconds / max(1, self._mesh.sent_bytes))

    def _take(self, giver: int, step: int) -> list[Piece]:
        if giver == self._mesh.rank:
            return self._given or []
        with sent_by(giver, "pieces"):
            return pieces.decode(self._mesh.receive(giver, step - 1, "pieces").wait())

    def _ask(self, third: int, difference: Difference) -> Difference | None:
        """The piece comes from its giver again, in case the checker's memory changed it."""
        mesh, giver, tag = self._mesh, difference.original.rank, (difference.step, "disputed piece")
        if mesh.rank == giver:
            disputed = [each for each in self._given or () if each.recipe.kind == difference.kind]
            mesh.send(third, *tag, pieces.encode(disputed))
        if mesh.rank != third:
            return None
        with sent_by(giver, "pieces"):
            (piece,) = pieces.decode(mesh.receive(giver, *tag).wait())
            return replace(difference, third=self._result(Redo(piece).hash))

    def _examined(self, difference: Difference) -> Difference:
        """The difference, with whether this rank, which is one of its two, fails by itself."""

        def marked(result: Result, piece: Piece | None) -> Result:
            wavers = piece is not None and Redo(piece).hash != result.hash
            return replace(result, erred=wavers or bool(selftest.wrong_answers()))

        if self._mesh.rank == difference.checker.rank:
            return replace(difference, checker=marked(difference.checker, self._differed))
        given = (each for each in self._given or () if each.recipe.kind == difference.kind)
        return replace(difference, original=marked(difference.original, next(given, None)))

    def _result(self, hash: str) -> Result:
        host = self._host
        return Result(
            host, self._mesh.rank, machine.current_cpu(), hash, self._judges.machines[host]
        )


def _size(some: Sequence[Piece]) -> int:
    return sum(each.recipe.nbytes for each in some)
