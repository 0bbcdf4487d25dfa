"""Checks that a new spec's parameters, optimizer and schedule fit together."""

from fnmatch import fnmatchcase

from samebits import models, nn
from samebits.errors import Refused
from samebits.interop.pytorch.model import Imported
from samebits.job.muon import check_muon
from samebits.spec import Spec

_UNSAVED = (
    "The weights must have it under this name, as from_torch's weights do unless a hook or a "
    "wrapper such as checkpoint_wrapper changes the module's state_dict. Import it without that."
)


def check_parameters(spec: Spec, model: nn.Module, weights: models.Weights | None) -> None:
    """Refuses a model with nothing to train, or without the starting values that it needs."""
    names = [info.name for info in spec.graph.parameters]
    if not any(info.trainable for info in spec.graph.parameters):
        raise Refused(
            "The loss depends on no parameter that can be trained. Freeze the old layers "
            "before you add new ones, and use the new ones in forward."
        )
    for name, parameter in model.named_parameters():
        lacking = name in names and name not in (weights or ())
        if lacking and isinstance(model, Imported):
            advice = _UNSAVED if weights else "Pass Job from_torch's weights."
            raise Refused(f"{name} has no starting values. {advice}")
        if lacking and parameter.kept_name:
            raise Refused(
                f"{name} is a published parameter, but would start from random values. Pass "
                "Job the weights that pretrained returned, and keep the model's embed layer "
                "with its other layers. To start afresh, use type(model)(model.config)."
            )
    if spec.optimizer.kind == "muon":
        check_muon(spec.graph, model)
    check_recipe(spec)


def check_recipe(spec: Spec) -> None:
    names = [info.name for info in spec.graph.parameters]
    steps, schedule = spec.train.steps, spec.schedule
    if schedule.decay and schedule.warmup + schedule.decay > steps:
        raise Refused(
            f"schedule.warmup and schedule.decay take {schedule.warmup + schedule.decay} "
            f"steps together, but train.steps is {steps}. "
            "Shorten one of them."
        )
    for group in spec.optimizer.groups:
        if not any(fnmatchcase(name, group.match) for name in names):
            raise Refused(
                f"optimizer.groups: {group.match!r} matches no parameter. "
                f"Their names look like {', '.join(names[:4])}."
            )
