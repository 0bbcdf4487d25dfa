"""Finds the hosts behind a failure that shows on all of them, by leaving some out."""

from collections.abc import Sequence

MOST_TRIALS = 10  # generations
SMALL_GROUPS = 3  # that must fail by themselves, before a hang counts as the job's


class Bisection:
    """Hosts go by their first names here, so that one which is started again stays a suspect.

    It first assumes one bad host. Before it blames the job, it tries the hosts of the last
    checkpoint alone. If `several` hosts can share a fault, it also tries groups of the `fewest`.
    """

    def __init__(self, fewest: int, least_tries: int, several: bool) -> None:
        self._fewest, self._least_tries, self._several = fewest, least_tries, several
        self._failed: list[set[str]] = []  # the workers of each generation
        self._common: set[str] = set()  # the hosts that were in all of them
        self._narrowed_at = 0
        self._small_groups: list[set[str]] = []  # that have failed
        self._out: set[str] = set()
        self._has_tried_proven = self._tries_a_group = False

    @property
    def blames_the_job(self) -> bool:
        """Whether enough hosts could be spared to show that none of them is at fault."""
        groups = self._small_groups
        are_apart = len(set().union(*groups)) == sum(map(len, groups))
        return not self._common and (not self._several or (are_apart and len(groups) > 1))

    def next_trial(
        self, workers: set[str], newcomers: Sequence[str], hosts: set[str], proven: set[str]
    ) -> set[str] | None:
        """The hosts to leave out now that `workers` have failed, or None if all has been tried."""
        self._note_failure(workers)
        out = None
        if len(self._failed) < MOST_TRIALS:
            out = self._half_of_the_suspects(newcomers, max(0, len(hosts) - self._fewest))
        if out is None:
            group = self._proven_alone(proven & hosts) or self._small_group(hosts)
            out = hosts - group if group else None
        self._out = out or set()
        return out

    def _note_failure(self, workers: set[str]) -> None:
        self._failed.append(workers)
        if (common := set.intersection(*self._failed)) != self._common:
            self._common, self._narrowed_at = common, len(self._failed)
        if self._tries_a_group or (
            len(workers) <= self._fewest and workers not in self._small_groups
        ):
            self._small_groups.append(workers)
        self._tries_a_group = False

    def _half_of_the_suspects(self, newcomers: Sequence[str], spare: int) -> set[str] | None:
        tries = len(self._failed)
        # The first retry leaves nobody out, so it doesn't count against narrowing it down.
        patience = max(self._least_tries - 1, 2 if self._narrowed_at == 1 and spare else 1)
        if not self._common or tries - self._narrowed_at >= patience:
            return None
        suspects = [name for name in newcomers if name in self._common]
        if not suspects and tries == 1:
            return set()
        if not suspects and newcomers and not self._has_tried_proven and len(newcomers) <= spare:
            self._has_tried_proven = True
            return {*newcomers, *self._out}
        suspects = suspects or sorted(self._common)
        most = len(suspects) if self._out else (len(suspects) + 1) // 2
        return set(suspects[::-1][: min(most, spare)])

    def _proven_alone(self, proven: set[str]) -> set[str]:
        has_failed = any(workers <= proven for workers in self._failed)
        if has_failed or len(proven) < self._fewest or len(self._failed) > MOST_TRIALS:
            return set()
        return proven

    def _small_group(self, hosts: set[str]) -> set[str]:
        untried = sorted(hosts.difference(*self._small_groups))
        is_due = self._several and not self._common and len(self._small_groups) < SMALL_GROUPS
        self._tries_a_group = is_due and len(untried) >= self._fewest
        return set(untried[: self._fewest]) if self._tries_a_group else set()
