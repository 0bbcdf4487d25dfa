"""The spec: everything that decides a run's bits, resolved once and stored with the run.

Its encoding is the same in every release. A key that a later release added is written only when
it is not at its default, so a new key changes no hash. Its default must keep the earlier bits.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator
from functools import cached_property
from typing import Annotated, Any

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import asdict, replace

from samebits.arithmetic.tree import Span
from samebits.config import Optimizer, Schedule, Section, Table, Train, Whole
from samebits.data.dataset import SHARED_SHUFFLE, Dataset, Indices, sample_order
from samebits.data.shares import MixturePhase, Share, whole_weights
from samebits.errors import Damaged, Refused
from samebits.graph.graph import Graph
from samebits.graph.nodes import Field
from samebits.models import LoRA, to_table
from samebits.nn import Module

ARITHMETIC = 1

# The keys that the first release wrote even at their defaults, by table. Never add to this.
_ALWAYS_WRITTEN = {
    "": "weights model",
    "train": "seed precision max_tp leaf_rows non_finite",
    "optimizer": "kind lr beta1 beta2 eps momentum weight_decay groups clip",
    "schedule": "kind warmup final",
    "graph.parameters": "padded",
    "llama": "kv_heads head_dim tied qkv_bias rope_theta rope_scaling norm_eps dropout init_std",
    "gpt2": "ffn tied norm_eps dropout attention_dropout init_std",
}
_NEWER = re.compile(r"unknown field|Invalid enum value|There is no operation|A node of kind")


class _Versioned(msgspec.Struct):
    arithmetic: int


class LastPhase(Section, frozen=True):
    """The phase of a mixture that a step ended in: the last three keys are as in a `Place`."""

    weights: tuple[tuple[str, int], ...]  # of the sources in use, by their fingerprints
    since: int
    taken: tuple[tuple[str, int], ...]
    owed: tuple[tuple[str, int], ...] = ()


class Place(Section, frozen=True):
    """The steps up to `step` have taken `rows` rows of the sample order.

    A mixture's next weights hold from position `since`, when its sources had given `taken` rows,
    and were `owed` parts of rows, by their fingerprints. Datasets that are no longer in use keep
    their counts in `taken` too.
    `tokens` corrects the count of tokens seen, for rows of another length. A fork that begins a
    new phase has the one that it `left`, so that it can still go on with that before its next step.
    `kept_shuffles` has the shuffle that a dataset began with, if this spec would give it another.
    """

    step: Whole = 0
    rows: Annotated[int, msgspec.Meta(ge=0, lt=2**62)] = 0
    since: int = 0
    taken: tuple[tuple[str, int], ...] = ()
    tokens: int = 0
    left: LastPhase | None = None
    owed: tuple[tuple[str, int], ...] = ()
    kept_shuffles: tuple[tuple[str, str], ...] = ()


class Spec(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """`data` and `weights` are content fingerprints; `model` describes a built-in model.

    `start` is where a fork took over from steps that had another batch size or other data.
    """

    arithmetic: int
    train: Train
    optimizer: Optimizer
    schedule: Schedule
    graph: Graph
    data: str
    weights: str | None = None
    model: dict[str, Any] | None = None
    start: Place = Place()
    mixture: tuple[Share, ...] = ()
    lora: LoRA | None = None  # what added the adapters that the graph has
    amends: str = ""  # the hash of the run's first spec, if this one took its place
    use_offsets: bool = False  # whether integer sums round a parameter's uses each in its own way
    median_quanta: bool = False  # whether their first quanta withstand an outlier in step 1
    unbiased_sums: bool = False  # whether each step draws their offsets, and zeros keep quanta
    fed: dict[str, Field] = {}  # the fields of a feed, whose rows the log names step by step
    carried_shares: bool = False  # whether a mixture's next phase makes up for the last's rounding
    separate_shuffles: bool = False  # whether a source's name is part of its shuffle's key
    uncapped_sums: bool = False  # whether a step whose integer sums saturate is computed again
    needs_weight: bool = False  # whether a batch without weight would lose the loss's penalty
    judged_sums: bool = False  # whether one parameter's noisy sums get their step a second try
    own_floors: bool = False  # whether a tiny row's quantum may sink under its parameter's floor

    def __post_init__(self) -> None:
        if self.train.delay and self.optimizer.kind != "muon":
            raise Refused(
                f'train.delay = 1 needs optimizer.kind = "muon". With {self.optimizer.kind}, late '
                "gradients may learn much worse. Use Muon, or leave the delay out."
            )

    def rows(self, step: int) -> Span:
        """The positions in the sample order that make up a step's batch. Steps count from 1."""
        through = self.train.rows_through
        shift = self.start.rows - through(self.start.step)
        return Span(shift + through(step - 1), shift + through(step))

    def leaves(self, step: int) -> int:
        """How many leaves a step's tree has. The graph's are the most, those after any ramp."""
        return self.rows(step).size // self.train.leaf_rows

    @property
    def open_steps(self) -> int:
        """How many steps' weights a committed state decides, so that their passes can run."""
        return 1 + self.train.delay

    @property
    def ramp_leaves(self) -> set[int]:
        """Every count of leaves that the ramp has."""
        return {self.leaves(step) for step, _ in self.train.ramp}

    @property
    def shares_integer_sums(self) -> bool:
        """Whether several uses of some parameter are added as integers."""
        uses = self.graph.uses
        return self.graph.integer_sums and len({use.parameter for use in uses}) < len(uses)

    def tokens_seen(self, step: int) -> int:
        """The positions that have a loss, masked or not, in all rows up to the end of a step."""
        graph = self.graph
        a_row = graph.types[graph.loss].size // graph.batch
        return self.start.tokens + self.rows(step + 1).lo * a_row

    def with_the_newest_order(self) -> "Spec":
        """This spec with the rules by which a new run draws from a mixture, if it has one."""
        is_mixed = bool(self.mixture)
        return replace(self, carried_shares=is_mixed, separate_shuffles=is_mixed)

    def with_the_newest_sums(self) -> "Spec":
        """This spec with the rules by which a new run adds integer sums, if it has those."""
        has_sums, clip = self.graph.integer_sums, self.optimizer.clip
        # Otherwise AdamW hardly moves a row whose gradient is a billionth of another's anyway.
        sees_tiny_rows = self.optimizer.kind != "sgd" and not 0 < clip <= self.optimizer.eps * 2**30
        return replace(
            self,
            use_offsets=self.shares_integer_sums,
            median_quanta=has_sums,
            unbiased_sums=has_sums,
            uncapped_sums=has_sums,
            judged_sums=has_sums,
            own_floors=has_sums and sees_tiny_rows,
        )

    def shuffle(self, data: str, source: str | None = None) -> str:
        """The name of the permutation that orders the dataset with this fingerprint."""
        source = source or next((x.name for x in self.mixture if x.data == data), None)
        own = f"{SHARED_SHUFFLE} {source}" if self.separate_shuffles and source else SHARED_SHUFFLE
        return dict(self.start.kept_shuffles).get(data, own)

    def order(self, data: Dataset, positions: Span) -> Indices:
        """The rows of `data` at these positions of the sample order."""
        if self.fed:
            return np.arange(*positions)
        if not self.mixture:
            return sample_order(len(data), self.train.seed, positions, self.shuffle(self.data))
        sizes = [share.rows for share in self.mixture]
        shuffles = [self.shuffle(share.data, share.name) for share in self.mixture]
        parts = []
        at = positions.hi
        while at > positions.lo:
            phase = self._phase_at(at - 1)
            span = Span(max(phase.first, positions.lo), at)
            parts.append(phase.rows(sizes, shuffles, self.train.seed, span))
            at = span.lo
        return np.concatenate(parts[::-1])

    def epochs(self, data: Dataset) -> dict[str, float]:
        """How many times the run will have gone through each source, or through all its "data"."""
        end = self.rows(self.train.steps).hi
        if not self.mixture:
            return {"data": 1.0 if self.fed else end / len(data)}
        taken = zip(self.mixture, self._phase_at(end).taken_before(end), strict=True)
        return {share.name: count / share.rows for share, count in taken}

    def after(self, parent: "Spec", step: int) -> "Spec":
        """This spec for a fork, whose first batch follows the `parent`'s batch of `step`."""
        spec = self._placed_after(parent, step)
        tokens = parent.tokens_seen(step) - spec.tokens_seen(step)
        return replace(spec, start=replace(spec.start, tokens=tokens))

    def forked_from(self, parent: "Spec", step: int) -> "Spec":
        """`after`, for a fork's first spec, which keeps the parent's last phase of a mixture."""
        spec, last = self.after(parent, step), parent._last_phase(step)
        if self.mixture and spec.start.step and last and spec._last_phase(step) != last:
            return replace(spec, start=replace(spec.start, left=last))
        return spec

    def rows_used(self, step: int) -> dict[str, int]:
        """How many rows the steps through `step` took of each dataset, by its fingerprint."""
        return self._taken_before(self.rows(step + 1).lo)

    def _placed_after(self, parent: "Spec", step: int) -> "Spec":
        """This spec with the `start` that follows the parent's rows, unless the default does."""
        used = parent.rows_used(step)
        if self.mixture:
            rows = parent.rows(step + 1).lo
            last = parent._last_phase(step)
            if last and last.weights == _in_use(
                self.mixture, whole_weights(self.mixture, step + 1)
            ):
                place = Place(step, rows, last.since, last.taken, owed=last.owed)
            else:
                owed = self._of_own_sources(parent._owed_before(rows))
                place = Place(step, rows, rows, tuple(sorted(used.items())), owed=owed)
        else:
            others = sorted((data, count) for data, count in used.items() if data != self.data)
            place = Place(step, used.get(self.data, 0), taken=tuple(others))
        plain = replace(self, start=Place())
        # Another shuffle in the middle of an epoch would repeat some rows, and leave others out.
        begun = ((data, parent.shuffle(data)) for data in sorted(used))
        kept = tuple((data, own) for data, own in begun if own != plain.shuffle(data))
        placed = replace(self, start=replace(place, kept_shuffles=kept))
        if kept or plain.rows(step + 1).lo != place.rows or plain.rows_used(step) != used:
            return placed
        if self.mixture and plain._phase_at(place.rows) != placed._phase_at(place.rows):
            return placed
        return plain

    def _last_phase(self, step: int) -> LastPhase | None:
        """The phase that `step` had, which at a fork's start is its parent's."""
        if self.start.left and step == self.start.step:
            return self.start.left
        if not self.mixture:
            return None
        phase = self._phase_at(self.rows(step + 1).lo - 1)
        taken = tuple(sorted(self._taken_before(phase.first).items()))
        owed = self._of_own_sources(self._by_fingerprint(phase.owed))
        return LastPhase(_in_use(self.mixture, phase.weights), phase.first, taken, owed)

    def _owed_before(self, position: int) -> dict[str, int]:
        if not (self.mixture and self.carried_shares):
            return {}
        return self._by_fingerprint(self._phase_at(position).owed_before(position))

    def _by_fingerprint(self, counts: tuple[int, ...]) -> dict[str, int]:
        return {share.data: count for share, count in zip(self.mixture, counts, strict=True)}

    def _of_own_sources(self, owed: dict[str, int]) -> tuple[tuple[str, int], ...]:
        return tuple(sorted((x.data, owed[x.data]) for x in self.mixture if owed.get(x.data)))

    def _taken_before(self, position: int) -> dict[str, int]:
        own = {self.data: position}
        if self.mixture:
            own = self._by_fingerprint(self._phase_at(position).taken_before(position))
        return {data: count for data, count in (dict(self.start.taken) | own).items() if count}

    def _phase_at(self, position: int) -> MixturePhase:
        return self._phases[max(bisect_right(self._phases, position, key=lambda p: p.first) - 1, 0)]

    @cached_property
    def _phases(self) -> list[MixturePhase]:
        start = self.start
        taken = dict(self.start.taken)
        counts = tuple(taken.get(share.data, 0) for share in self.mixture)
        owed = tuple(dict(start.owed).get(share.data, 0) for share in self.mixture)
        weights = whole_weights(self.mixture, start.step + 1)
        phases = [MixturePhase(start.since, weights, counts, owed)]
        for step in sorted({step for share in self.mixture for step, _ in share.weights}):
            weights = whole_weights(self.mixture, step)
            if step > start.step and weights != phases[-1].weights:
                first = self.rows(step).lo
                if self.carried_shares:
                    owed = phases[-1].owed_before(first)
                phases.append(MixturePhase(first, weights, phases[-1].taken_before(first), owed))
        return phases

    def encode(self) -> bytes:
        return msgspec.json.encode(_written(self, ""), order="sorted")

    @staticmethod
    def decode(raw: bytes) -> "Spec":
        try:
            version = msgspec.json.decode(raw, type=_Versioned).arithmetic
            if version != ARITHMETIC:
                raise Refused(
                    f"The run uses arithmetic version {version}, and this release of samebits "
                    f"knows only version {ARITHMETIC}. Use a newer release."
                )
            return msgspec.json.decode(raw, type=Spec)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            if _NEWER.search(str(error)):
                raise Refused(
                    f"The run's spec uses something that this release of samebits doesn't have: "
                    f"{error}. Use a newer release."
                ) from None
            raise Damaged(f"The stored spec can't be read: {error}.") from None

    @cached_property
    def hash(self) -> str:
        """What names the run, and its checkpoints. No amendment changes what those hold."""
        return self.amends or blake3(self.encode()).hexdigest()


def _in_use(shares: tuple[Share, ...], weights: tuple[int, ...]) -> tuple[tuple[str, int], ...]:
    pairs = zip(shares, weights, strict=True)
    return tuple((share.data, weight) for share, weight in pairs if weight)


def vocab_of(spec: Spec) -> int:
    """How many tokens a run's model has, or 0 if nothing says."""
    if spec.model is not None:
        return int(spec.model["vocab"])
    return 0 if spec.graph.output is None else spec.graph.types[spec.graph.output].shape[-1]


def model_table(model: Module) -> Table | None:
    """A built-in model's table as a spec holds it."""
    if (table := to_table(model)) is None:
        return None
    return {"kind": table["kind"], **_written(vars(model)["config"], table["kind"])}


def _written(value: Any, table: str) -> Any:
    """`value` without the later keys that are at their defaults."""
    if isinstance(value, list | tuple):
        return [_written(item, table) for item in value]
    if not isinstance(value, msgspec.Struct) or value.__struct_config__.omit_defaults:
        return value
    keys = asdict(value)
    always = _ALWAYS_WRITTEN.get(table, "").split()
    defaults = zip(reversed(list(keys)), reversed(value.__struct_defaults__), strict=False)
    for key, default in defaults:
        if key not in always and default is not msgspec.NODEFAULT:
            rest = {name: item for name, item in keys.items() if name != key}
            keys = rest if _implied(value, key, default, rest) else keys
    stored = dict(zip(value.__struct_fields__, value.__struct_encode_fields__, strict=True))
    return {stored[key]: _written(item, f"{table}.{key}".lstrip(".")) for key, item in keys.items()}


def _implied(struct: msgspec.Struct, key: str, default: object, rest: Table) -> bool:
    """Whether the `rest` of a struct's keys give it again, without `key`."""
    if isinstance(struct, Section):  # It may work a default out from its other keys.
        try:
            return type(struct)(**rest) == struct
        except (Refused, ValueError):
            return False
    factory = getattr(default, "factory", None)
    return bool(getattr(struct, key) == (factory() if factory else default))


OTHER_CONTENTS = "other contents"
_NOT_IN_THE_GRAPH = ("train.steps", "train.seed", "train.skip", "train.non_finite")


def differences(a: Spec, b: Spec, form: str = "{} against {}") -> list[str]:
    """A line such as `train.seed: 0 against 1` for each field that differs."""
    left, right = (msgspec.json.decode(spec.encode()) for spec in (a, b))
    graphs = left.pop("graph"), right.pop("graph")
    for key in ("amends", "data", "mixture", "start", "weights"):
        left[key] = right[key] = None
    lines = [*_other_data(a, b, form), *_differing("", left, right, form)]
    if a.start != b.start:
        steps = form.format(f"after step {a.start.step}", f"after step {b.start.step}")
        lines.append(f"the fork's place in the data: {steps}")
    if a.weights != b.weights:
        lines.append(f"starting weights: {OTHER_CONTENTS}")
    # Most settings change the graph too. Name it only where nothing else explains the change.
    others = (line for line in lines if not line.startswith(_NOT_IN_THE_GRAPH))
    if not any(line.startswith(("model", "lora", "train.")) for line in others):
        first = next(_differing("graph", graphs[0], graphs[1], form), None)
        if first:
            lines.append(f"the model's traced operations, first at {first}")
    return lines


def _other_data(a: Spec, b: Spec, form: str) -> Iterator[str]:
    left, right = ({share.name: share for share in spec.mixture} for spec in (a, b))
    for name in sorted(left.keys() | right.keys()):
        key, was, now = f"data.sources.{name}", left.get(name), right.get(name)
        if not (was and now):
            sides = (f"{share.rows:,} rows" if share else "none" for share in (was, now))
            yield f"{key}: {form.format(*sides)}"
            continue
        if (was.data, was.rows) != (now.data, now.rows):
            yield f"{key}: {OTHER_CONTENTS}"
        if repr(was.weights) != repr(now.weights):
            yield f"{key}.weight: {form.format(brief(was.weights), brief(now.weights))}"
    inputs = [[(x.name, x.data, x.rows) for x in spec.mixture] for spec in (a, b)]
    if inputs[0] == inputs[1] and a.data != b.data:
        yield f"data: {OTHER_CONTENTS}"
    elif inputs[0] != inputs[1] and sorted(inputs[0]) == sorted(inputs[1]):
        yield "data.sources: another order"


def _differing(path: str, a: Any, b: Any, form: str) -> Iterator[str]:
    if isinstance(a, dict) and isinstance(b, dict):
        for key in sorted(a.keys() | b.keys()):
            inner = f"{path}.{key}".lstrip(".")
            yield from _differing(inner, a.get(key, ...), b.get(key, ...), form)
    elif isinstance(a, list) and isinstance(b, list):
        for index, (left, right) in enumerate(zip(a, b, strict=False)):
            yield from _differing(f"{path}[{index}]", left, right, form)
        if len(a) != len(b):
            yield f"{path}: {form.format(f'{len(a)} items', len(b))}"
    elif repr(a) != repr(b):  # by repr, since 0.0 == -0.0
        yield f"{path}: {form.format(brief(a), brief(b))}"


def brief(value: Any) -> str:
    text = "the default" if value is ... else msgspec.json.encode(value).decode()
    return text if len(text) <= 80 else f"{text[:77]}..."
