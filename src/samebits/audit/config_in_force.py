"""The config that a run has at a step, put together from its log."""

from os import PathLike
from typing import Any

from samebits import config
from samebits.config import Table
from samebits.errors import Refused
from samebits.job.data_finder import era_after
from samebits.store.log.entries import Generation
from samebits.store.log.held_out import held_out_for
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
    era = era_after(log, state.amendments_before(step or state.step + 1))
    spec, sources, generation = era.spec, era.sources, _generation(log, step or state.step + 1)
    tables: Table = {}
    if sources.data:
        held_out = held_out_for(log, sources, generation, search=False)
        data = sources.data
        if held_out.table or held_out.own:
            files = held_out.table or {"held_out": 0}
            data = data | {key: files.get(key) for key in ("held_out", "held_out_mask")}
        tables = {"model": sources.model, "data": data, "held_out": held_out.tables or None}
    tables |= {name: getattr(spec, name) for name in ("train", "optimizer", "schedule", "lora")}
    own = generation.settings if generation else (sources.settings or {})
    amended = era.amendments[-1].settings if era.amendments else {}
    settings = own | (state.settings if is_next else amended)
    in_force: Table = _without_none(config.as_builtins(config.override(tables, settings), ""))
    return in_force


def _generation(log: RunLog, step: int) -> Generation | None:
    """The last that began before `step`."""
    for record in log.generations():
        entry = record.entry
        if isinstance(entry, Generation) and (not entry.checkpoint or entry.checkpoint.step < step):
            return entry
    return None


def _without_none(value: Any) -> Any:
    """TOML says None by leaving a key out."""
    if isinstance(value, dict):
        return {key: _without_none(each) for key, each in value.items() if each is not None}
    return [*map(_without_none, value)] if isinstance(value, list | tuple) else value
