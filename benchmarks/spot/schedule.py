"""A seeded plan of when each machine of a spot fleet comes, is warned, and is taken away."""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

import click

NOTICES = (0, 30, 120)  # seconds
LARGEST_CHANGE = 6  # hosts
GAPS_AFTER_HALF = 12


@dataclass
class Life:
    """One machine's seconds from the start of the churn. `core` is an index that others reuse."""

    core: int
    comes: float
    warned: float = math.inf
    taken: float = math.inf

    def played(self, start: float, speed: float) -> "Life":
        """In wall-clock times, if the changes begin at `start` and come so many times as fast."""
        return Life(self.core, *(start + x / speed for x in (self.comes, self.warned, self.taken)))


def options(command: Callable[..., None]) -> Callable[..., None]:
    """The arguments of `plan`. The defaults give 9 to 15 hosts, and each notice once."""
    for option in (
        click.option("--gap", default=240.0, help="A real fleet's mean seconds between changes."),
        click.option("--changes", default=6, help="Half of them are losses."),
        click.option("--hosts", default=16, help="The most. It begins with three quarters."),
        click.option("--seed", default=6),
        click.option("--half-at", type=float, help="Seconds after which half go silent at once."),
    ):
        command = option(command)
    return command


def fewest_hosts(cores: int) -> int:
    return cores * 3 // 8


def plan(
    seed: int, changes: int, gap: float, cores: int, half_at: float | None = None
) -> list[Life]:
    """Half of the changes are losses, with each notice equally often, and the others are joins.

    They come at random times, `gap` apart on average. The fleet begins with three quarters of
    `cores` hosts, and keeps half of those. Three seeds in a row begin with different notices, so
    short runs can be added up.

    With `half_at`, it begins with all `cores` hosts, and half of those that it then has go silent.
    That is one more change, after the others. It too leaves `fewest_hosts`.
    """
    chance = random.Random(seed)
    losses = [NOTICES[(seed + n) % len(NOTICES)] for n in range(changes // 2)]
    notices = [*losses, *[None] * (changes - len(losses))]
    for _ in range(10_000):
        first = cores * 3 // 4 if half_at is None else cores
        if lives := _draw(chance, notices, gap, cores, first):
            if half_at is not None:
                _lose_half(chance, lives, half_at, fewest_hosts(cores))
            return lives
    raise SystemExit(f"{changes} changes, {gap} s apart, don't fit a fleet of {cores} cores.")


def seconds(changes: int, gap: float, half_at: float | None) -> float:
    """How long a plan is played. A loss of half takes several steps to play out."""
    return changes * gap if half_at is None else half_at + GAPS_AFTER_HALF * gap


def _lose_half(chance: random.Random, lives: list[Life], at: float, fewest: int) -> None:
    last = max(x for life in lives for x in (0, life.comes, life.taken) if x < math.inf)
    if at < last:
        raise SystemExit(f"The other changes end after {last:.0f} s, so --half-at can't be {at:g}.")
    sound = [life for life in lives if life.taken == math.inf]
    for life in chance.sample(sound, min(len(sound) // 2, len(sound) - fewest)):
        life.warned = life.taken = at


def _draw(
    chance: random.Random, notices: list[int | None], gap: float, cores: int, first: int
) -> list[Life]:
    """Empty if some change finds no host to take, or no free core. A join's notice is None."""
    changes = len(notices)
    chance.shuffle(notices)
    # The last gap is left for the last change to play out.
    times = sorted(chance.uniform(0, (changes - 1) * gap) for _ in range(changes))
    lives = [Life(core, -math.inf) for core in range(first)]
    for now, notice in zip(times, notices, strict=True):
        wanted = chance.randint(1, LARGEST_CHANGE)
        if notice is None:
            free = sorted(set(range(cores)) - {life.core for life in lives if life.taken > now})
            changed = [Life(core, now) for core in free[:wanted]]
            lives += changed
        else:
            sound = [life for life in lives if life.warned == math.inf]
            changed = chance.sample(sound, min(wanted, len(sound) - fewest_hosts(cores)))
            for life in changed:
                life.warned, life.taken = now, now + notice
        if not changed:
            return []
    return lives
