"""Steps that releases 0.1.0 and 0.2.0 skipped for a key that attention hides.

If such a key wasn't finite, it reached the loss on some processors and not on others. It reaches
nothing now, so these steps would be taken. A replay skips them as the log says, and confirms that
each has such a key.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from samebits import nn
from samebits.graph.graph import Graph
from samebits.job import Job
from samebits.nn.tape import Tape
from samebits.results.record import StepRecord, is_old

_PROBE = "samebits.attention"  # a metric that is NaN if an input of attention can spread one
_REPORTED = f"train/{_PROBE}"


def may_be_one(logged: StepRecord, graph: Graph) -> bool:
    not_finite = logged.grad_norm is None or (logged.loss is None and logged.tokens > 0)
    return is_old(logged) and not_finite and any(node.op == "attention" for node in graph.nodes)


def was_followed(record: StepRecord) -> bool:
    """Whether `OldSkips.as_then` made this record by following an earlier release's skip."""
    return _REPORTED in record.metrics


class OldSkips:
    """`job` skips the `logged` steps that may be such steps, and has the same checkpoints."""

    def __init__(self, job: Job, logged: Mapping[int, StepRecord]) -> None:
        spec = job.spec
        self._logged = {step: each for step, each in logged.items() if may_be_one(each, spec.graph)}
        self.job = job
        if self._logged:
            train = replace(spec.train, skip=tuple(sorted({*spec.train.skip, *self._logged})))
            graph = _with_probe(spec.graph)
            self.job = job.with_spec(replace(spec, train=train, graph=graph, amends=spec.hash))

    def as_then(self, found: StepRecord) -> StepRecord:
        """A step of `job`. If such a key explains it, it lacks the numbers that the log lacks."""
        if _REPORTED not in found.metrics:
            return found
        metrics = dict(found.metrics)
        has_such_a_key = metrics.pop(_REPORTED) is None
        logged = self._logged.get(found.step)
        if logged is None or not has_such_a_key:
            return replace(found, metrics=metrics)
        lacking = {name: None for name in metrics if logged.metrics.get(name) is None}
        then = replace(
            found,
            loss=None if logged.loss is None else found.loss,
            grad_norm=None if logged.grad_norm is None else found.grad_norm,
            metrics=metrics | lacking,
        )
        if then == replace(found, metrics=metrics):  # It isn't finite now either.
            return then
        return replace(then, metrics=then.metrics | {_REPORTED: None})


def _with_probe(graph: Graph) -> Graph:
    tape = Tape({})
    tape.nodes, tape.types = list(graph.nodes), list(graph.types)
    tape.constants = {constant: place for place, constant in enumerate(graph.constants)}
    inputs = {at for node in graph.nodes if node.op == "attention" for at in node.inputs[:3]}
    with tape.recording():
        for index in sorted(inputs):
            x = nn.Tensor(tape, index)
            nn.metric(_PROBE, x * x * 0.0)  # Products with huge values overflowed, too.
    metrics = (*graph.metrics, *tape.metrics)
    return replace(graph, nodes=tuple(tape.nodes), constants=tuple(tape.constants), metrics=metrics)
