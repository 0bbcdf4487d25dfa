"""Wrong results for which no machine has been named, and the machines that they put in doubt.

A recheck decides which of two results is right, but not which machine made the other. So every
machine with a part in that one stays in doubt, and the steps that it trains are unproven. Spot
checks may name it, but can't clear it, since they may be blind to its fault.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from samebits.trust.faults import Count, share_cores

STEPS_TO_LIFT_DOUBT = 20  # that a machine must compute, and rechecks must prove


class Doubt(Struct, frozen=True, omit_defaults=True):
    """Some machines gave one of two results for `step`, which have this `difference`.

    `owed` has, by hostname, how many right steps each has yet to show. Those that it trains later
    than step `after` are unproven. The doubt is `firm` once that result can't be found right.
    With `alone`, one machine has given that result in a redo of its own.

    Readmitted machines are on `probation`: their steps are rechecked, but they may train alone.
    """

    step: Count
    difference: str
    owed: dict[str, Count]
    after: Count
    firm: bool = False
    alone: bool = False
    probation: bool = False
    generation: Count = 0  # in which it arose. No earlier recheck counts towards its end.

    def names_any(self, hostnames: Iterable[str]) -> bool:
        return any(share_cores(one, other) for one in hostnames for other in self.owed)

    def after_right_steps(self, counts: Mapping[str, int]) -> "Doubt":
        """The doubt once each hostname has computed this many more steps that proved right."""
        owed = {}
        for hostname, steps in self.owed.items():
            shown = max((n for name, n in counts.items() if share_cores(name, hostname)), default=0)
            if shown < steps:
                owed[hostname] = steps - shown
        return replace(self, owed=owed)
