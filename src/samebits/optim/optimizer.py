"""From a step's totals to new weights: whether to update, by which rule, and at what rates."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.compat import capped_quanta
from samebits.errors import NonFinite, Refused
from samebits.graph.nodes import ParameterInfo, Shape
from samebits.optim import clipping, matrices, muon, quanta, schedules
from samebits.optim.adamw import AdamW
from samebits.optim.balancing import Balancing
from samebits.optim.rule import Rates, Rule
from samebits.optim.sgd import SGD
from samebits.spec import Spec

Floats = NDArray[np.float32]

# With "muon", the rule of every parameter that is not a hidden matrix.
RULES: Mapping[str, Rule] = {"adamw": AdamW(), "sgd": SGD(), "muon": AdamW()}
_FIRST_STEP = "Nothing has been learned yet, so check the model, its initial weights and the data."
_LATER_STEP = (
    'To go on, set train.non_finite = "skip" with `samebits amend`. Or rewind to before the loss '
    "rose, and set a lower optimizer.lr with `samebits amend`."
)


class Decision(NamedTuple):
    """What a step's totals settle, the same on every rank. `scale` multiplies summed gradients."""

    step: int
    loss: float | None
    grad_norm: float | None
    applies: bool
    scale: float = 0.0
    lr_fraction: float = 0.0
    # Increments store these by position. The next four are `capped_quanta`'s, but for `uses`.
    floors: Mapping[str, float] = {}
    uses: Mapping[str, int] = {}  # of each parameter whose quanta follow this step's gradient
    rounded_away: tuple[str, ...] = ()
    term_floors: Mapping[str, float] = {}
    attempt: quanta.Try = quanta.FIRST_TRY  # whose integer sums these are
    terms: Mapping[str, float] = {}  # the largest, of the same parameters as `uses`


def is_muon(spec: Spec, info: ParameterInfo) -> bool:
    """Whether `update` takes the orthogonalized `direction` in place of the gradient."""
    chosen = spec.optimizer.kind == "muon" and info.trainable
    return chosen and info.name in spec.graph.hidden_matrices


def muon_format(spec: Spec) -> Format:
    return PRECISIONS[spec.graph.precision].muon


def rule_for(spec: Spec, info: ParameterInfo) -> Rule:
    if info.name in spec.graph.router_biases:
        return Balancing(spec.graph.router_biases[info.name])
    if is_muon(spec, info):
        return muon.Muon(matrices.longer_side(spec.graph, info))
    return RULES[spec.optimizer.kind]


def slots(spec: Spec, info: ParameterInfo) -> int:
    """How many arrays of a block's shape its owner holds: the master weights, the moments, and with
    a delay the weights that each of the next two steps reads."""
    return 1 + rule_for(spec, info).moments + 2 * spec.train.delay if info.trainable else 1


def has_quanta(spec: Spec, info: ParameterInfo) -> bool:
    return spec.graph.integer_sums and info.trainable


def state_shapes(spec: Spec, info: ParameterInfo, rows: int) -> list[Shape]:
    """The shapes of some rows' state: the `slots`, and then each row's quanta for coming steps."""
    shapes = [(rows, *info.shape[1:])] * slots(spec, info)
    return [*shapes, (rows, 1 + spec.train.delay)] if has_quanta(spec, info) else shapes


def begin(spec: Spec, info: ParameterInfo, arrays: Sequence[Floats]) -> None:
    """Complete a state that has only its initial weights."""
    for weights in _ahead(spec, info, arrays):
        weights[...] = arrays[0]


def weights_read(
    spec: Spec, info: ParameterInfo, arrays: Sequence[Floats], later: int | None = 0
) -> Floats:
    """The weights of the next step's passes, or of a `later` step's. None gives the masters."""
    ahead = _ahead(spec, info, arrays)
    return ahead[later] if ahead and later is not None else arrays[0]


def _ahead(spec: Spec, info: ParameterInfo, arrays: Sequence[Floats]) -> Sequence[Floats]:
    return arrays[-3:-1] if spec.train.delay and info.trainable else ()


def weight_decay(spec: Spec, info: ParameterInfo) -> float:
    """The first matching group's decay. Without one, matrices decay and vectors don't."""
    for group in spec.optimizer.groups:
        if group.weight_decay is not None and fnmatchcase(info.name, group.match):
            return group.weight_decay
    return (info.name not in spec.graph.vectors and spec.optimizer.weight_decay) or 0.0


def peak_rate(spec: Spec, info: ParameterInfo) -> float:
    """The learning rate of the first matching group that has one, or else the optimizer's."""
    for group in spec.optimizer.groups:
        if group.lr is not None and fnmatchcase(info.name, group.match):
            return group.lr
    return spec.optimizer.lr


def decide(
    spec: Spec,
    step: int,
    loss_sum: float | np.float32,
    count: float,
    squares: int | None,
    sums: quanta.Summary | None = None,
    has_weight: bool = True,
) -> Decision:
    """Settle a step from its batch's totals. Raises NonFinite if the spec says to stop on it.

    `count` is that of the targets, or the sum of their weights. Integer `sums` must be those of
    the last try, for which `quanta.next_try` gives none.
    """
    if sums and quanta.next_try(spec, step, sums):
        raise ValueError(f"step {step} needs another try before it is decided")
    if sums and sums.saturated and spec.uncapped_sums:  # Even the coarsest quanta were too fine.
        squares = None
    if spec.needs_weight and not has_weight and step not in spec.train.skip:
        raise Refused(
            f"The batch of step {step} has no target, or weights that add up to nothing, so no "
            "weight was updated. The loss adds a penalty to a mean, and can't compute that penalty "
            f"for such a batch. To go on without it, add {step} to train.skip with `samebits "
            "amend`. To keep every step, give each batch a target, or use weight decay."
        )
    attempt = sums.attempt if sums else quanta.FIRST_TRY
    if not count and abs(float(loss_sum)) > 0:  # A sum over no weight is infinite.
        count = math.nan
    targets = count or 1
    loss = _single(float(loss_sum) / targets) if math.isfinite(float(loss_sum) + count) else None
    finite = squares is not None and math.isfinite(count)
    norm = math.sqrt((squares or 0) / clipping.UNITS) / abs(targets) if finite else None
    if loss is None or norm is None:
        if spec.train.non_finite == "stop" and step not in spec.train.skip:
            raise NonFinite(
                f"The {'loss' if loss is None else 'gradient'} of step {step} is not finite, so "
                f"no weight was updated. {_FIRST_STEP if step == 1 else _LATER_STEP} "
                "`samebits inspect` names the first value that is not finite."
            )
        return Decision(step, loss, norm and _single(norm), applies=False, attempt=attempt)
    scale = clipping.factor(norm, spec.optimizer.clip) / targets
    mean = loss if count else None  # A mean of nothing is not a perfect 0.
    fraction = schedules.fraction(spec.schedule, spec.train.steps, step)
    applies = step not in spec.train.skip
    decision = Decision(step, mean, _single(norm), applies, scale, fraction, attempt=attempt)
    return _with_sizes(spec, decision, sums) if sums and applies and count else decision


def _with_sizes(spec: Spec, decision: Decision, sums: quanta.Summary) -> Decision:
    """Adds what the next quanta need to know of whole parameters."""
    if spec.uncapped_sums:
        names = sorted(sums.terms.keys() - spec.graph.router_biases.keys())
        uses = Counter(use.parameter for use in spec.graph.uses)
        terms = {name: sums.terms[name] for name in names}
        return decision._replace(uses={name: uses[name] for name in names}, terms=terms)
    floors = capped_quanta.floors(spec, sums.peaks)
    return decision._replace(
        floors=floors,
        uses=capped_quanta.uses_apart(spec) if floors else {},
        rounded_away=capped_quanta.rounded_away(spec, sums.peaks, sums.terms),
        term_floors=capped_quanta.term_floors(spec, sums.peaks, sums.terms),
    )


def direction(
    spec: Spec, decision: Decision, out: NDArray[Any] | None, momentum: Floats, gradient: Floats
) -> None:
    """Muon's first part on some rows: update their momentum, and write their direction."""
    muon.direction(out, momentum, gradient, decision.scale, spec.optimizer.momentum or 0.0)


def update(
    spec: Spec,
    info: ParameterInfo,
    decision: Decision,
    arrays: Sequence[Floats],
    gradient: Floats,
    orthogonalized: NDArray[Any] | None = None,
    copy: NDArray[Any] | None = None,
) -> None:
    """Take some rows of a parameter's state through a step, even a skipped one.

    Muon's matrices need their `orthogonalized` direction. `copy` gets any new master weights.
    """
    master, ahead = arrays[0], _ahead(spec, info, arrays)
    if ahead:
        ahead[0][...] = ahead[1]
        ahead[1][...] = master
    if decision.applies:
        rule, lr = rule_for(spec, info), peak_rate(spec, info) * decision.lr_fraction
        rates = Rates(decision.step, decision.scale, lr, weight_decay(spec, info))
        direction = gradient if orthogonalized is None else orthogonalized
        rule.update(spec.optimizer, rates, arrays[: 1 + rule.moments], direction, copy)
    if ahead:  # The step after next reads the weights moved on by this step's change.
        with np.errstate(all="ignore"):
            np.subtract(master, ahead[1], out=ahead[1])
            np.add(master, ahead[1], out=ahead[1])
    if has_quanta(spec, info):
        advance = _advance_quanta if spec.uncapped_sums else _advance_capped_quanta
        moments = arrays[1 : 1 + rule_for(spec, info).moments]
        advance(spec, info.name, decision, arrays[-1], gradient, moments)


def _advance_quanta(
    spec: Spec,
    name: str,
    decision: Decision,
    coming: Floats,
    gradient: Floats,
    moments: Sequence[Floats],
) -> None:
    """Moves each row's `coming` quanta on by a step."""
    newest = np.maximum(coming[:, -1], np.float32(quanta.least(spec.graph, name)))
    following = newest
    if term := decision.terms.get(name):
        used, last = (decision.attempt.quanta(name, each) for each in (coming[:, 0], newest))
        summed = quanta.Summed(decision.step, decision.uses[name], term, decision.scale)
        following = quanta.following(spec, used, last, gradient, moments, summed)
        if spec.own_floors and len(moments) == 2 and name not in spec.graph.by_class:
            following = quanta.sunk(spec, following, last, moments[1], summed)
    coming[:, 0] = newest
    coming[:, -1] = following


def _advance_capped_quanta(
    spec: Spec,
    name: str,
    decision: Decision,
    coming: Floats,
    gradient: Floats,
    moments: Sequence[Floats],
) -> None:
    coming[:, 0] = last = coming[:, -1].copy()
    if floor := decision.floors.get(name):
        summed = capped_quanta.Summed(decision.step, decision.uses[name], floor, decision.scale)
        coming[:, -1] = capped_quanta.following(spec, last, gradient, moments, summed)
    elif name in decision.rounded_away:
        coming[:, -1] = capped_quanta.drifting(last)
    if room := decision.term_floors.get(name):
        coming[:, -1] = capped_quanta.with_room(coming[:, -1], last, room)


def update_alone(
    spec: Spec, info: ParameterInfo, decision: Decision, arrays: Sequence[Floats], gradient: Floats
) -> None:
    """`update` with Muon's earlier parts too, for which one process needs whole matrices."""
    orthogonalized = None
    if decision.applies and is_muon(spec, info):
        orthogonalized = np.empty(gradient.shape, kernels.BF16)
        direction(spec, decision, orthogonalized, arrays[1], gradient)
        for layer in matrices.layers_in(spec.graph, info, orthogonalized):
            muon.orthogonalize(layer, muon_format(spec))
    update(spec, info, decision, arrays, gradient, orthogonalized)


def _single(value: float) -> float:
    return float(np.float32(value))
