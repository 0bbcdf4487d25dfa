"""What a user can set, as typed sections, and how a TOML file becomes them.

The sections down to `Schedule` go into the spec and decide the bits. The rest decide only speed
and safety, and may change at any restart.
"""

import difflib
import math
import re
import tomllib
from collections.abc import Iterable, Mapping
from itertools import pairwise
from numbers import Integral, Real
from os import PathLike, fspath
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta

from samebits.errors import Refused
from samebits.userfiles import read_text

Count = Annotated[int, Meta(ge=1, lt=2**31)]
Whole = Annotated[int, Meta(ge=0, lt=2**31)]
Seed = Annotated[int, Meta(ge=0, lt=2**63 - 1)]
SHORTEST_SILENCE = 3.0  # seconds that leave a host out; see journal/noticing-silence.md
LONGEST_TIMEOUT = 86_400.0  # A few times this must fit every wait that the system has.

Positive = Annotated[float, Meta(gt=0)]
NonNegative = Annotated[float, Meta(ge=0)]
Decay = Annotated[float, Meta(ge=0, lt=1)]
PrecisionName = Literal["fp32", "bf16", "int8", "int8-full", "int8-max"]  # see arithmetic.precision
GradientsName = Literal["fp32", "bf16", "integer"]  # how the leaves' gradients are added

MAX_CONFIG_MIB = 1
NAME_RULE = "1 to 64 letters, digits, underscores, dots or hyphens, and start with a letter"


def is_name(name: object) -> bool:
    """Whether a metric or a held-out set can have this name in every tracker."""
    return isinstance(name, str) and re.fullmatch(r"[A-Za-z][\w.-]{0,63}", name, re.A) is not None


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A table of the config."""


class Train(Section, frozen=True):
    steps: Count
    batch: Count
    seed: Seed = 0
    # "bf16" is faster where the CPU has its instructions, and the three of int8 are faster still.
    # They are off because they round products' operands, and were compared only up to 135M
    # parameters. Use them for long runs. See journal/matrix-product.md, journal/int8-scheme.md,
    # journal/int8-full.md and journal/next-precision.md.
    precision: PrecisionName = "fp32"
    max_tp: Annotated[int, Meta(ge=1, le=256)] = 16
    # Larger leaves make larger products, which short rows need for speed. It is 1 because a leaf
    # stays on one replica, so fewer leaves keep fewer replicas busy. Raise it for data with no
    # sequence axis. See "Claims" in journal/integer-sums.md.
    leaf_rows: Count = 1
    non_finite: Literal["stop", "skip"] = "stop"
    # "bf16" halves the gradients' memory and traffic. It is off because it rounds every sum of the
    # batch's tree. Use it when links or memory are the limit. See journal/sharded-gradients.md.
    # "integer" sends under a byte a value, and lets hosts claim rows while a step runs. It is off
    # because it rounds each leaf. Use it on many hosts. See journal/integer-sums.md.
    gradients: GradientsName = "fp32"
    skip: tuple[Count, ...] = ()  # steps that are computed and logged, but change no state
    # Pairs of a last step and fewer rows than `batch`, so that the batch grows without a fork. It
    # is off because it changes what is learnt, and may leave replicas idle. Use it if your recipe
    # begins with small batches. See journal/batch-ramp.md.
    ramp: tuple[tuple[Count, Count], ...] = ()
    # With 1, no host waits for a step's end. It is off because gradients then come from weights a
    # step old. Use it for long runs with Muon on many hosts. See journal/one-step-late.md.
    delay: Literal[0, 1] = 0

    def __post_init__(self) -> None:
        if self.delay and self.gradients != "integer":
            raise Refused(
                'train.delay = 1 needs train.gradients = "integer". Other sums assign rows before '
                "the step, so a fast host could not go on to the next one."
            )
        if any(a[0] >= b[0] for a, b in pairwise(self.ramp)):
            raise Refused(f"The steps of train.ramp must rise, unlike {self.ramp}.")
        for last, rows in self.ramp:
            if rows > self.batch or rows % self.leaf_rows:
                raise Refused(
                    f"train.ramp has {rows} rows through step {last}. They must be at most "
                    f"train.batch ({self.batch}), and a multiple of train.leaf_rows "
                    f"({self.leaf_rows})."
                )

    def rows_through(self, step: int) -> int:
        """How many rows the steps up to this one take together."""
        rows = done = 0
        for last, each in self.ramp:
            end = min(last, step)
            rows, done = rows + (end - done) * each, end
        return rows + (step - done) * self.batch


class ParameterGroup(Section, frozen=True):
    """Other numbers for the parameters whose names fit the shell pattern `match`."""

    match: str
    weight_decay: NonNegative | None = None
    lr: NonNegative | None = None

    def __post_init__(self) -> None:
        if self.weight_decay is None and self.lr is None:
            raise Refused(f"optimizer.groups: {self.match!r} needs a weight_decay or an lr.")


DecayGroup = ParameterGroup


class Optimizer(Section, frozen=True):
    # "muon" reached AdamW's loss with 40% of the tokens in one short run, and allows `train.delay`.
    # It is off because its update took a sixth or more of a step on 16 hosts. Use it for long runs
    # with large batches. See journal/muon.md.
    kind: Literal["adamw", "sgd", "muon"] = "adamw"
    lr: NonNegative = 1e-3
    beta1: Decay = 0.9
    beta2: Decay = 0.95
    eps: Annotated[float, Meta(ge=1e-30)] = 1e-8
    momentum: Decay | None = None
    weight_decay: NonNegative | None = None
    groups: tuple[ParameterGroup, ...] = ()
    clip: NonNegative = 1.0

    def __post_init__(self) -> None:
        # SGD adds its decay to the gradient, where AdamW's usual 0.1 would swamp it.
        if self.weight_decay is None:
            msgspec.structs.force_setattr(self, "weight_decay", 0.0 if self.kind == "sgd" else 0.1)
        if self.momentum is None:
            msgspec.structs.force_setattr(self, "momentum", 0.95 if self.kind == "muon" else 0.9)


class Schedule(Section, frozen=True):
    kind: Literal["constant", "linear", "cosine", "wsd", "piecewise"] = "cosine"
    warmup: Whole = 0
    final: Annotated[float, Meta(ge=0, le=1)] = 0.1
    decay: Count | None = None  # the last steps, over which "wsd" falls
    points: tuple[tuple[Whole, NonNegative], ...] = ()  # a step, and the peak's fraction there

    def __post_init__(self) -> None:
        for kind, key in (("wsd", "decay"), ("piecewise", "points")):
            if (self.kind == kind) != bool(getattr(self, key)):
                raise Refused(f'schedule.{key} and schedule.kind = "{kind}" need each other.')
        if self.points and self.warmup:
            raise Refused("A piecewise schedule has no warmup key. Begin its points at [0, 0].")
        if any(a[0] >= b[0] for a, b in pairwise(self.points)):
            raise Refused(f"The steps of schedule.points must rise, unlike {self.points}.")


class Checkpoints(Section, frozen=True):
    """Where `keep` or `keep_every` is None, the run's own value holds.

    With `sums`, a job with integer sums saves those of each step between its full saves. That is
    the default, unless `every` or `seconds` says how often to write.
    """

    every: Count | None = None
    seconds: Positive | None = None
    keep: Annotated[int, Meta(ge=2, lt=2**31)] | None = None
    keep_every: Whole | None = None
    sums: bool | None = None

    @property
    def saves_sums(self) -> bool:
        return self.every is None and self.seconds is None if self.sums is None else self.sums


class LayoutWishes(Section, frozen=True):
    """What the user fixed about the layout. samebits chooses whatever is None."""

    tp: Count | None = None
    threads: Count | None = None
    micro_batch: Count | None = None
    # Gives room for more rows in a micro-batch. It computes activations twice, so it is off unless
    # the cost model chooses it. Turn it on if a replica needs several micro-batches and the link is
    # the limit. See journal/activation-memory.md.
    recompute: bool | None = None
    isa: str | None = None
    # A host's link, each way, so that the chosen layout suits it. It is unset because the speed
    # isn't known before the choice, which then assumes a fast link. Set it if the network is slow.
    # "Not between hosts" in journal/choosing-a-layout.md shows what a slow link changes.
    link_gbit: Positive | None = None
    # Each host then holds only a part of the model. Leaves wait between the stages, so there is one
    # unless the model doesn't fit without more. See journal/pipeline-stages.md.
    stages: Count | None = None

    def with_options(self, **options: float | None) -> "LayoutWishes":
        """With those of a command's `options` that were given."""
        given = {name: value for name, value in options.items() if value is not None}
        return convert(msgspec.structs.replace(self, **given), LayoutWishes, "layout")


class Cluster(Section, frozen=True):
    timeout: Positive = 15.0
    watchdog: Positive = 600.0
    min_hosts: Count = 1
    # The seconds from a host's notice to its end, most of which it then works through. It is off
    # because a host that is killed sooner can cost a step and a whole load. Set it if every host is
    # sure to get that long. See "Leavers" in journal/spot-fleet.md.
    notice: Positive | None = None
    spot_checks: Annotated[float, Meta(ge=0, le=1)] = 0.01  # the part of the time that they take

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "timeout", min(self.timeout, LONGEST_TIMEOUT))


class Evaluation(Section, frozen=True):
    every: Count = 100
    batches: Count = 8
    norms_every: Whole = 100

    def has_norms(self, step: int) -> bool:
        return self.norms_every > 0 and step % self.norms_every == 0


class Trace(Section, frozen=True):
    """The steps whose timeline is stored: `first` to `last`, and each generation's start.

    It shows where the time goes. It is off because every rank stores a file for every such step.
    Turn it on for a few steps of a slow job. See journal/trace-memory.md for the sizes.
    """

    first: Count | None = None
    last: Count | None = None
    starts: bool = False

    def __post_init__(self) -> None:
        if self.last and not (self.first and self.first <= self.last):
            raise ValueError(f"trace.last = {self.last} needs a trace.first that is no later")

    def has(self, step: int) -> bool:
        return self.first is not None and self.first <= step <= (self.last or self.first)

    def after(self, step: int) -> "Trace":
        """What is left to trace once `step` is past."""
        return self if (self.last or self.first or 0) > step else Trace(starts=self.starts)


class Settings(Section, frozen=True):
    """Everything that may change at a restart without changing a bit."""

    checkpoint: Checkpoints = Checkpoints()
    layout: LayoutWishes = LayoutWishes()
    cluster: Cluster = Cluster()
    eval: Evaluation = Evaluation()
    trace: Trace = Trace()


Table = dict[str, Any]
Overrides = Mapping[str, Any] | Iterable[str]  # {"train.seed": 1} or ["train.seed=1"]
Typed = TypeVar("Typed", bound=msgspec.Struct)


def read_tables(path: Path, overrides: Overrides = ()) -> Table:
    """The tables of a TOML file, with the overrides applied."""
    try:
        tables = tomllib.loads(read_text(path, MAX_CONFIG_MIB))
    except tomllib.TOMLDecodeError as error:
        raise Refused(f"{path} is not valid TOML: {error}.") from None
    return override(tables, overrides)


def dotted(tables: Table) -> Table:
    """Each value by its whole key, so that setting it leaves its neighbours alone."""
    flat: Table = {}
    for name, value in tables.items():
        if isinstance(value, dict):
            flat |= {f"{name}.{key}": inner for key, inner in dotted(value).items()}
        else:
            flat[name] = value
    return flat


def override(tables: Table, overrides: Overrides) -> Table:
    """Set each dotted key in `tables`, and return them."""
    overrides = [overrides] if isinstance(overrides, str) else overrides
    for key, value in (
        overrides.items() if isinstance(overrides, Mapping) else map(_pair, overrides)
    ):
        table, last = tables, key
        while "." in last:
            # A name that is there already, such as a source's, may have dots.
            names = [name for name in table if last.startswith(f"{name}.")]
            parent = max(names, key=len, default=last.partition(".")[0])
            table, last = table.setdefault(parent, {}), last[len(parent) + 1 :]
            if not isinstance(table, dict):
                raise Refused(f"Can't set {key}: {parent} is a value, not a section.")
        table[last] = value
    return tables


def _pair(setting: str) -> tuple[str, Any]:
    key, equals, text = setting.partition("=")
    if not equals:
        raise Refused(f"--set takes section.key=value, such as train.seed=1, not {setting!r}.")
    try:
        return key.strip(), tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return key.strip(), text.strip()


def as_builtins(table: object, where: str) -> Any:
    """With Python's own numbers and strings in place of NumPy's numbers and paths."""
    try:
        return msgspec.to_builtins(table, enc_hook=_plain)
    except TypeError as error:
        raise Refused(f"Bad value in {where or 'the config'}: {error}.") from None


def convert(table: object, kind: type[Typed], where: str = "") -> Typed:
    """`table` as a `kind`, with every key and range checked. `where` is its name in the config."""
    builtins = as_builtins(table, where)
    _refuse_non_finite(builtins, where)
    try:
        return msgspec.convert(builtins, kind)
    except msgspec.ValidationError as error:
        problem, _, at = str(error).partition(" - at `$")
        path = at.rstrip("`")
        place = (where + path).lstrip(".")
        if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
            if homes := [
                f"{section.encode_name}.{field.encode_name}"
                for section in _type_at(kind, "").fields
                for field in getattr(section.type, "fields", ())
                if field.encode_name == unknown[1]
            ]:
                key = f"{place}.{unknown[1]}".lstrip(".")
                raise Refused(
                    f"Unknown config key {key}. Did you mean {' or '.join(homes)}?"
                ) from None
            known = [field.encode_name for field in _type_at(kind, path).fields]
            raise Refused(unknown_key(place, unknown[1], known)) from None
        if missing := re.fullmatch(r"Object missing required field `(.*)`", problem):
            raise Refused(f"The config needs {f'{place}.{missing[1]}'.lstrip('.')}.") from None
        if choices := getattr(_type_at(kind, path), "values", None):
            problem += f". The choices are {', '.join(map(str, choices))}"
        raise Refused(f"Bad value for {place or 'the config'}: {problem}.") from None


def _plain(value: object) -> object:
    """NumPy's numbers and paths, as the plain values that a TOML file would hold."""
    if isinstance(value, Integral):
        return int(value)
    if isinstance(value, Real):
        return float(value)
    if isinstance(value, PathLike):
        return fspath(value)
    raise TypeError(f"{value!r} is not a number, text, list or table")


def unknown_key(section: str, key: str, known: Iterable[str]) -> str:
    """The message for a key that `section` doesn't have."""
    known = sorted(known)
    close = difflib.get_close_matches(key, known, 1)
    hint = f"Did you mean {close[0]}?" if close else f"Known keys: {', '.join(known)}."
    return f"Unknown config key {f'{section}.{key}'.lstrip('.')}. {hint}"


def _type_at(kind: type[msgspec.Struct], path: str) -> Any:
    """msgspec's description of the type at `path`, seen through lists and optional values."""
    info: Any = msgspec.inspect.type_info(kind)
    for name in re.findall(r"\.(\w+)", path):
        info = next(field.type for field in info.fields if field.encode_name == name)
        while hasattr(info, "types") or hasattr(info, "item_type"):
            info = info.types[0] if hasattr(info, "types") else info.item_type
    return info


def _refuse_non_finite(value: object, where: str) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        raise Refused(f"Bad value for {where.lstrip('.')}: {value} is not a finite number.")
    if isinstance(value, dict):
        for key, item in value.items():
            _refuse_non_finite(item, f"{where}.{key}")
    elif isinstance(value, list | tuple):
        for index, item in enumerate(value):
            _refuse_non_finite(item, f"{where}[{index}]")
