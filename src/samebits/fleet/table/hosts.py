"""What the leader knows of each member."""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from samebits.fleet.messages import Claim, Member, Report, Serial

_LEAVES_IN_A_MEAN = 8


class FleetHost(NamedTuple):
    """A host that the log names. One with a notice must be gone when it `leaves_at`."""

    member: Member
    cores: int = 1
    leaves_at: float = math.inf
    capacity: int | None = None  # of its shape, if this leader chose that

    @property
    def is_leaving(self) -> bool:
        return self.leaves_at < math.inf


@dataclass
class HostView:
    """Of one stay. Only a report that answers a table since the host `joined` counts."""

    host: FleetHost
    joined: Serial
    moved_at: float
    report: Report = field(default_factory=lambda: Report(0, Serial()))
    unseen_claims: list[Claim] = field(default_factory=list)
    told: Serial = field(default_factory=Serial)
    had_a_table: bool = False  # of an earlier leader's, so that its tenures are of this stay
    has_had_weights: bool = False
    unanswered: int = 0  # the length of its reports since its last table
    leaf_seconds: float = 0.0  # of its last leaf
    timed_at: float = -math.inf  # when that was
    lag: float = 0.0  # from its last leaf's end until its frames had arrived
    mean_seconds: float = 0.0  # of its last few

    @property
    def name(self) -> str:
        return self.host.member.name

    @property
    def has_reported(self) -> bool:
        return self.report.number > 0

    @property
    def capacity(self) -> int | None:
        return self.report.capacity if self.has_reported else self.host.capacity

    @property
    def room(self) -> int:
        return self.report.room - len(self.unseen_claims)

    def note_leaf(self, seconds: float, now: float) -> None:
        self.timed_at = now
        mean = self.mean_seconds or seconds
        self.leaf_seconds, self.mean_seconds = seconds, mean + (seconds - mean) / _LEAVES_IN_A_MEAN

    def take(self, report: Report, now: float) -> bool:
        """Returns whether the report is news."""
        if report.seen < self.joined or report.number <= self.report.number:
            return False
        if report.moves != self.report.moves or report.facts:
            self.moved_at = now
        self.report = report
        self.has_had_weights |= bool(report.ready)
        self.unanswered += report.length
        self.unseen_claims = [claim for claim in self.unseen_claims if claim.serial > report.seen]
        return True
