"""Train one neural network on many CPU processes, with the same bits as one process.

Names are imported when they are first used, so that a command loads only what it needs.
"""

import importlib
from typing import Any

__version__ = "0.2.0"

_HOMES = {
    "api.kernels": ["check_kernels"],
    "api.reference": ["train_reference"],
    "api.template": ["init"],
    "api.tracking": ["TensorBoard"],
    "api.training": ["join", "train"],
    "audit.amend": ["amend"],
    "audit.branch": ["fork", "prune", "readmit", "rewind", "skip_damaged"],
    "audit.diff": ["diff"],
    "audit.history": ["committed_steps"],
    "audit.inputs": ["stored_job"],
    "audit.inspect": ["inspect"],
    "audit.replay": ["replay"],
    "audit.report": ["report"],
    "audit.rows": ["rows"],
    "audit.status": ["status"],
    "audit.trace": ["trace"],
    "audit.verify": ["verify"],
    "cluster.host.launch": ["Interrupted"],
    "config": ["DecayGroup", "Optimizer", "ParameterGroup", "Schedule", "Train"],
    "data": ["Arrays", "Mixture", "Tokens", "hold_out"],
    "data.prepare": ["prepare"],
    "errors": ["Damaged", "Diverged", "NonFinite", "Refused", "SamebitsError", "Unavailable"],
    "inference": ["evaluate", "generate", "load", "predict", "score"],
    "exporting.export": ["export"],
    "exporting.provenance": ["verify_export"],
    "job": ["Job"],
    "planning.plan": ["plan"],
    "models": ["LoRA", "from_torch", "pretrained"],
    "results.record": ["StepRecord"],
    "trained_model.naming": ["state_dict"],
}
__all__ = sorted(name for names in _HOMES.values() for name in names)


def __getattr__(name: str) -> Any:
    for home, names in _HOMES.items():
        if name in names:
            return getattr(importlib.import_module(f"{__name__}.{home}"), name)
    if name in ("data", "models", "nn"):
        return importlib.import_module(f"{__name__}.{name}")
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


def __dir__() -> list[str]:
    return [*__all__, "data", "models", "nn"]
