"""The config that a run has at a step, put together from its log."""

from os import PathLike
from typing import Any

from samebits import config
from samebits.config import Table
from samebits.errors import Refused
from samebits.job.in_force import InForce
from samebits.store.log.run_log import RunLog


def config_of(run: str | PathLike[str], step: int | None = None) -> Table:
    """The tables of a config for `step` of a run, by default the next that it will compute.

    They have its amendments, and each file by name. What came from a script is left out.
    """
    log = RunLog.open(run)
    state = log.state
    if step is not None and step <= state.first_step:
        parent = " Earlier ones are its parent's." if state.origin else ""
        raise Refused(f"The first step of {log.store.url} is {state.first_step + 1}.{parent}")
    is_next = step is None or step == state.step + 1
    job = InForce.at(log, step or state.step + 1)
    spec, sources = job.era.spec, job.era.sources
    tables: Table = {}
    if sources.data:
        held_out = job.held_out(search=False)
        data = job.data_table(held_out)
        tables = {"model": sources.model, "data": data, "held_out": held_out.tables or None}
    tables |= {name: getattr(spec, name) for name in ("train", "optimizer", "schedule", "lora")}
    settings = job.own_settings | (state.settings if is_next else job.amended_settings)
    in_force: Table = _without_none(config.as_builtins(config.override(tables, settings), ""))
    return in_force


def _without_none(value: Any) -> Any:
    """TOML says None by leaving a key out."""
    if isinstance(value, dict):
        return {key: _without_none(each) for key, each in value.items() if each is not None}
    return [*map(_without_none, value)] if isinstance(value, list | tuple) else value
