"""A fleet's layout as the log has it, and one host's plan."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from samebits.cluster.protocol.plans import GenerationPlan
from samebits.fleet.shape import Shape
from samebits.layout.layout import Layout


def layout_of(shapes: Sequence[Shape]) -> dict[str, Any]:
    """It only describes the hosts. Where their TP degrees differ, it has the lowest."""
    layout = Layout(
        ranks=tuple(shape.ranks for shape in shapes),
        tp=min(shape.tp for shape in shapes),
        threads=tuple(shape.threads for shape in shapes),
        micro_batch=1,
        recompute=max(shape.recompute for shape in shapes),
        isa=shapes[0].isa,
    )
    described: dict[str, Any] = msgspec.to_builtins(layout)
    return described


def plan_for_one_host(plan: GenerationPlan, host: int, shape: Shape) -> GenerationPlan:
    """Its processes learn of the other hosts from the leader's tables."""
    return replace(plan, hosts=(plan.hosts[host],), ranks=(shape.ranks,), layout=layout_of([shape]))
