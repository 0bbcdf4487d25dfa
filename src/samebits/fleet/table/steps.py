"""The committed step and the open ones: their tries, their decisions and their hashes."""

from collections.abc import Sequence

from blake3 import blake3
from msgspec.structs import replace

from samebits.errors import Diverged
from samebits.fleet import decisions, hashes
from samebits.fleet.messages import (
    Commit,
    Conclusion,
    Decided,
    Hashes,
    LeafResult,
    OpenStep,
    Summed,
    TryId,
    masters_of,
)
from samebits.optim import quanta
from samebits.optim.state_shards import StateShard
from samebits.results import digest
from samebits.results.record import StepRecord
from samebits.spec import Spec
from samebits.store.log.parts import Checkpoint


class UnvouchedState(Diverged):
    """The shards don't add up to the digest of `step`, and nothing says which is wrong.

    It `is_first` if they did add up for each earlier part of the chain.
    """

    step, is_first = 0, False


class DifferentSums(Diverged):
    """A total or a leaf had two results. Any host that the log names may be the wrong one."""


def digest_of(shards: Sequence[Hashes]) -> str:
    return digest.finish(digest.add_encoded(each.digest for each in shards))


class Steps:
    """`digest` is that of `commit.step`, which for the initial state only the shards can tell.

    Once the next step is `decided`, its `record` lacks only the digest and what the hosts did.
    To load `part_by_part`, `commit` begins at the chain's base, and moves on at each digest.
    """

    def __init__(
        self,
        spec: Spec,
        shards: Sequence[StateShard],
        fleet: int,
        chain: tuple[Checkpoint, ...],
        part_by_part: bool,
    ) -> None:
        self._spec, self._shards = spec, shards
        self.fleet = fleet
        self._origin = fleet, blake3(spec.encode()).digest()
        self._first_chain, self._part_by_part = chain, part_by_part or len(chain) == 1
        self.commit = _loading(chain[:1] if part_by_part else chain)
        self.digest = self.commit.chain[-1].digest if chain else ""
        self.is_vouched = False
        self.decided: Decided | None = None
        self.record: StepRecord | None = None
        self._decided_from: list[tuple[object, ...]] = []

    @property
    def step(self) -> int:
        """The last that is committed."""
        return max(self.commit.step, self._first_chain[-1].step if self._first_chain else 0)

    @property
    def next(self) -> OpenStep | None:
        return self.commit.open[0] if self.commit.open else None

    def adopt(self, known: Commit) -> None:
        """Goes on with the steps that an earlier leader opened, so that no pass waits."""
        step = self.commit.step
        if known.step <= step:
            tries = [*self.commit.open, *(each for each in known.open if each.id.step > step)]
            latest = {x.id.step: x for x in sorted(tries, key=lambda x: x.attempt.number)}
            states = known.states if known.step == step else ()
            still_open = tuple(latest[each] for each in sorted(latest))
            self.commit = replace(self.commit, states=self.commit.states or states, open=still_open)
            if known.step == step:
                held_out = self.commit.held_out or known.held_out
                is_computed = self.commit.is_computed or known.is_computed
                self.commit = replace(self.commit, held_out=held_out, is_computed=is_computed)
            self._keep_ahead(self.commit.ahead, known.ahead)

    def vouch(self, shards: Sequence[Hashes]) -> None:
        """Takes every owner's hashes of the committed step, if they add up to its digest."""
        found = digest_of(shards)
        if self.digest not in ("", found):
            error = UnvouchedState(
                f"The hosts' state after step {self.commit.step} has the digest {found[:16]}, but "
                f"the log has {self.digest[:16]}. Nothing was trained on it."
            )
            error.step, error.is_first = self.commit.step, self._part_by_part
            raise error
        if self.commit.step < self.step:
            self.commit = _loading(self._first_chain[: len(self.commit.chain) + 1])
            self.digest = self.commit.chain[-1].digest
        else:
            self._open_after(self.commit.step, self.commit.chain, shards)

    def on_committed(self, chain: tuple[Checkpoint, ...], shards: Sequence[Hashes]) -> None:
        self.decided = self.record = None
        self._open_after(chain[-1].step, chain, shards)

    def settle(
        self, summed: Sequence[Summed], results: Sequence[LeafResult], is_scored: bool
    ) -> Conclusion:
        """Decides the next step from its whole totals, or opens its second try."""
        current, *later = self.commit.open
        grounds = decisions.Grounds(current.id.step, current.attempt, summed, results)
        outcome = decisions.conclude(self._spec, self._shards, grounds)
        if isinstance(outcome, quanta.Try):
            again = self._try(current.id.step, outcome, current.weights)
            self.commit = replace(self.commit, open=(again, *later))
        else:
            hash = hashes.of_value(outcome.decision)
            self.decided = Decided(current.id, outcome.decision, hash, is_scored)
            self.record = outcome.record
            self._decided_from = [_content(each) for each in summed]
        return decisions.conclusion(grounds, outcome)

    def open_held_out(self, masters: tuple[bytes, ...], rows: tuple[int, ...]) -> TryId:
        """The next step's held-out pass. It is named by what it reads, so any leader's is one."""
        step = masters_of(self.commit.step + 1)
        id = TryId(step, hashes.of_value((self._origin, step, masters, rows)))
        self.commit = replace(self.commit, held_out=OpenStep(id, quanta.FIRST_TRY, masters, rows))
        return id

    def note_leaves(self, are_in: bool) -> None:
        """Takes whether every total of the next step has every leaf.

        If not, an owner was lost, and hosts must turn from the step ahead to that one again.
        """
        commit = self.commit
        if are_in and self.decided:
            self.commit = replace(commit, is_computed=True)
        elif commit.is_computed and not are_in:
            self.commit = replace(commit, is_computed=False, ahead=None)

    def look_ahead(self, prepared: Sequence[Hashes], last_step: int) -> None:
        """Names the try that the commit of these hashes would open, up to `last_step`."""
        _, *still_open = self.commit.open
        *kept, newest = self._tries_after(self.commit.step + 1, prepared) or [None]
        is_wanted = newest and kept == still_open and newest.id.step <= last_step
        if self.commit.is_computed:
            self.commit = replace(self.commit, ahead=newest if is_wanted else None)

    def require_same_sums(self, summed: Sequence[Summed]) -> None:
        """An heir adds a shard's total again, and must get what the decision was taken from."""
        for each, before in zip(summed, self._decided_from, strict=True):
            if _content(each) != before:
                raise DifferentSums(
                    f"Two hosts got different sums for {self._shards[each.shard].info.name} in "
                    f"step {each.id.step}. Nothing of that step was committed."
                )

    def _open_after(
        self, step: int, chain: tuple[Checkpoint, ...], shards: Sequence[Hashes]
    ) -> None:
        if step != self.commit.step:
            self.commit = replace(self.commit, held_out=None, is_computed=False)
        states = tuple(hashes.of_state(each.digest) for each in shards)
        opened = self._tries_after(step, shards)
        self.commit = replace(self.commit, step=step, chain=chain, states=states, open=opened)
        self._keep_ahead(self.commit.ahead)
        self.digest, self.is_vouched = digest_of(shards), True

    def _keep_ahead(self, *tries: OpenStep | None) -> None:
        """The first of these that follows the open steps. One that is open now keeps its name."""
        last = self.commit.open[-1].id.step if self.commit.open else self.commit.step
        following = (each for each in tries if each and each.id.step == last + 1)
        self.commit = replace(self.commit, ahead=next(following, None))

    def _tries_after(self, step: int, shards: Sequence[Hashes]) -> tuple[OpenStep, ...]:
        """A step that is open already keeps its try, unless its weights were others."""
        opened = []
        for later in range(min(self._spec.open_steps, self._spec.train.steps - step)):
            number, weights = step + 1 + later, tuple(each.weights[later] for each in shards)
            same = (x for x in self.commit.passes if (x.id.step, x.weights) == (number, weights))
            first = quanta.first_try(self._spec, number)
            opened.append(next(same, None) or self._try(number, first, weights))
        return tuple(opened)

    def _try(self, step: int, attempt: quanta.Try, weights: tuple[bytes, ...]) -> OpenStep:
        return OpenStep(
            TryId(step, hashes.of_value((self._origin, step, attempt, weights))), attempt, weights
        )


def _loading(chain: tuple[Checkpoint, ...]) -> Commit:
    return Commit(chain[-1].step if chain else 0, chain)


def _content(summed: Summed) -> tuple[object, ...]:
    return summed.squares, summed.peak, summed.coarsest, summed.flags, summed.named, summed.noise
