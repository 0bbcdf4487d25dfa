"""What is known about one step."""

import re
from collections.abc import Collection

import msgspec

from samebits.results.times import Times, against_median
from samebits.results.worst_rows import Worst

RATE_STEPS = 20  # the last steps that a run's current rate is taken over
_OTHER_ROWS = "got other rows from the dataset's class"  # in a redone step's difference


class StepRecord(msgspec.Struct, frozen=True):
    """One step. No field but the times and counts of rows depends on the layout.

    `loss` and `grad_norm` are None where they were not finite, and `loss` also where the batch
    had no targets. A `skipped` step changed no state.
    `eval_loss` is the held-out loss after the step, on the steps where it was measured.
    `compute` has each host's seconds in forward and backward, without its waits for other hosts,
    and `rows` how many it computed in them. Some stored steps have `kept_rows`: that many of those
    rows were computed in an earlier generation. No new step has any.
    `lr` is optimizer.lr as scheduled for this step. `tokens_seen` counts every position of every
    row so far, masked or not. Both are None in steps that release 0.1.0 logged.
    `metrics` has "train/NAME", "eval/NAME", "eval/SET/NAME", "grad_norm/LAYER" and
    "weight_norm/LAYER", each on the steps where it was measured. None means not finite, or a
    mean of nothing.
    `worst` has the places in the batch, and the mean losses, of the rows whose loss was highest.
    `times` says where the run's time has gone so far, in steps that a job's leader logged.
    `fed` is the hash of the step's stored rows. Only a run with a `Feed` has it.
    `row_hash` is the hash of the rows that it read, if a class only states their fingerprint.
    `time` is the Unix time of the entry that committed it, for a reader who asks for `timed` steps.
    """

    step: int
    loss: float | None
    grad_norm: float | None
    tokens: int
    seconds: float
    digest: str
    skipped: bool = False
    eval_loss: float | None = None
    compute: tuple[float, ...] = ()
    lr: float | None = None
    tokens_seen: int | None = None
    metrics: dict[str, float | None] = {}
    rows: tuple[int, ...] = ()
    worst: Worst = ()
    times: Times | None = None
    fed: str | msgspec.UnsetType = msgspec.UNSET
    kept_rows: int | msgspec.UnsetType = msgspec.UNSET
    row_hash: str | msgspec.UnsetType = msgspec.UNSET
    time: float | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if not self.tokens and self.loss == 0:  # as release 0.1.0 logged a step without targets
            msgspec.structs.force_setattr(self, "loss", None)

    def __hash__(self) -> int:
        return hash((self.step, self.digest))

    @property
    def saturated(self) -> list[str]:
        """The parameters whose integer sums were held at their cap."""
        kinds = (name.partition("/") for name in self.metrics)
        return [parameter for kind, _, parameter in kinds if kind == "saturated"]

    def scalars(self) -> dict[str, float]:
        """Every number that this step has, under its name for a tracker."""
        scalars = {
            "train/loss": self.loss,
            "train/grad_norm": self.grad_norm,
            "train/lr": self.lr,
            "train/tokens_seen": self.tokens_seen,
            "train/skipped": self.skipped,
            "eval/loss": self.eval_loss,
            **self.metrics,
            "speed/step_seconds": self.seconds,
            "speed/tokens_per_second": self.tokens / self.seconds if self.seconds else None,
        }
        if self.times:
            scalars |= {f"speed/time_{name}": x for name, x in self.times.shares().items()}
            scalars["speed/hours_left"] = self.times.left / 3600
        if speeds := [speed for speed in against_median(rows_a_second([self])) if speed]:
            scalars |= {"speed/hosts": len(speeds), "speed/slowest_host": min(speeds)}
        return {_tracked(name): float(x) for name, x in scalars.items() if x is not None}


def is_old(logged: StepRecord) -> bool:
    """Whether 0.1.0 or 0.2.0 logged it. Later releases log each host's rows, or the worst rows."""
    return not (logged.rows or logged.worst)


def has_other_rows(redone: StepRecord, logged: StepRecord) -> bool:
    """Whether the rows are known to differ. Releases up to 0.6.0 logged no hash of them."""
    return bool(logged.row_hash and redone.row_hash) and redone.row_hash != logged.row_hash


def names_other_rows(difference: str) -> bool:
    return _OTHER_ROWS in difference


def redo_difference(redone: StepRecord, logged: StepRecord) -> str | None:
    """How a redone step differs from its first try, if it does. A skipped one's digest can't."""
    values: list[tuple[str, object, object]] = [
        ("loss", redone.loss, logged.loss),
        ("grad_norm", redone.grad_norm, logged.grad_norm),
    ]
    start = f"Step {redone.step} was redone with"
    if has_other_rows(redone, logged):
        start = f"Step {redone.step} {_OTHER_ROWS}, and was redone with"
    if redone.digest != logged.digest:
        return f"{start} digest {redone.digest[:16]}, but the log has {logged.digest[:16]}."
    for name, ours, theirs in values:
        # What wasn't finite could depend on the processor then.
        if ours != theirs and not (is_old(logged) and None in (ours, theirs)):
            return f"{start} {name} {ours}, but the log has {theirs}."
    return None


def _tracked(name: str) -> str:
    """A metric's name for trackers, with a code for each character that they refuse."""
    kind, _, rest = name.partition("/")
    # MLflow also refuses a name that, as a path, has a shorter form.
    odd = re.compile(r"[^\w .:/-]|^/|/(?=/|$)|(?<![^/])\.(?=\.?(/|$))")
    return f"{kind}/" + odd.sub(lambda found: f"_{ord(found[0]):x}_", rest)


def tokens_a_second(records: Collection[StepRecord]) -> float | None:
    """The rate of some steps together, or None if they took no time."""
    seconds = sum(record.seconds for record in records)
    return sum(record.tokens for record in records) / seconds if seconds > 0 else None


def rows_a_second(records: Collection[StepRecord]) -> list[float | None]:
    """Each host's own speed in some steps of one generation, or None if it computed no row."""
    rows = map(sum, zip(*(record.rows for record in records), strict=False))
    seconds = map(sum, zip(*(record.compute for record in records), strict=False))
    return [n / took if n and took else None for n, took in zip(rows, seconds, strict=False)]
