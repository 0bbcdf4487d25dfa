"""What the ranks' spot checks found. Every rank of a generation reports the same.

A piece is one real kernel call of a step. In a round, every rank of every host gives a piece of
the same few kinds to a rank of another host. Hosts are numbered as in the layout.
"""

from typing import Literal

import msgspec

Phase = Literal["forward", "backward", "reduction", "update"]
# The steps of each kind's last checks, oldest first. A piece may miss the wrong part of its call,
# so a step is cleared only by three of each kind.
Turns = dict[str, tuple[int, int, int]]
# In the fleet's step, these stand for a rank where the host process or the leader had the result.
HOST_PROCESS, LEADER = -1, -2


class Kind(msgspec.Struct, frozen=True, array_like=True, order=True):
    phase: Phase
    kernel: str

    def __str__(self) -> str:
        return f"{self.kernel} ({self.phase})"


class Result(msgspec.Struct, frozen=True):
    """One rank's result for a piece. It ended on `cpu`, but the host's other cores may have stolen
    parts of it, and so only the host is known for sure. Hosts may share a `machine`.

    The rank has `erred` if it then got another result for the piece, or failed the self-test.
    """

    host: int
    rank: int
    cpu: int
    hash: str
    machine: int = 0
    erred: bool = False

    @property
    def place(self) -> str:
        if self.rank == LEADER:
            return "leader"
        process = "host process" if self.rank == HOST_PROCESS else f"rank {self.rank}"
        return f"{process}, on CPU {self.cpu}"


class Difference(msgspec.Struct, frozen=True):
    """A piece with two results. With fewer than three hosts there is no `third`, and with one
    host the `checker` is on that host too."""

    step: int
    kind: Kind
    original: Result
    checker: Result
    third: Result | None = None

    @property
    def wrong(self) -> Result | None:
        """The result that two other hosts contradict, or None if nobody can tell.

        Two hosts of one machine may share its fault, so they can't outvote another machine.
        It is then the one of the first two ranks that has `erred`.
        """
        if self.original.erred != self.checker.erred:
            return self.original if self.original.erred else self.checker
        third = self.third
        for odd, other in (self.original, self.checker), (self.checker, self.original):
            if third and third.hash == other.hash:
                return None if third.machine == other.machine != odd.machine else odd
        return None


class Round(msgspec.Struct, frozen=True):
    """The checks of the work of `step`, which are reported with the step after it.

    `agreed` counts the pieces of all ranks. `cleared` is the last step at or after which every kind
    has agreed three times on every rank, or 0 until the run has done so.
    So a core that gets every call of some kernel wrong began that after `cleared`.
    `turns` has those steps for each kind, by its name, for a later generation to go on from.
    Some rank's work up to step `lapsed` was never checked, and its turns count without that.
    A generation's first step reports no checks, only the `turns` of the kinds that it computes.
    Of several differences in a round, one is settled and reported.
    """

    step: int
    kinds: tuple[Kind, ...]
    agreed: int
    cleared: int = 0
    difference: Difference | None = None
    turns: Turns = {}
    lapsed: int = 0
