"""Changes a run in place, by an entry in its log. The steps after it are those of a fork."""

import copy
import operator
import warnings

import msgspec
from msgspec.structs import replace

from samebits import config
from samebits.arithmetic import machine
from samebits.audit.status import Run
from samebits.cluster.protocol.terms import TIMEOUT, flatten, with_given
from samebits.compat.old_settings import retention_before
from samebits.config import Settings, Table
from samebits.errors import Refused
from samebits.history.amended_data import with_data
from samebits.history.interject import interject
from samebits.history.new_spec import misfits, rate_jumps
from samebits.history.watchdog import require_room
from samebits.job.batches import graph_for
from samebits.job.checks import check_recipe
from samebits.job.data_finder import Era, era_after
from samebits.job.feeding import NO_WHOLE_MODEL
from samebits.job.inheriting import RECIPE
from samebits.optim.quanta import too_many_terms
from samebits.planning.pipelines import check_stages
from samebits.sources import Sources
from samebits.spec import Spec, differences
from samebits.store import open_store
from samebits.store.log.description import describe
from samebits.store.log.entries import Amended, RunState
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.text import printable

# The other keys of [train] decide the graph, or what a checkpoint holds.
TRAIN_KEYS = ("steps", "batch", "ramp", "skip", "seed", "non_finite")
# New data takes long to read, so a command that loses its slot reuses it. All else is checked anew.
_CheckedData = dict[bytes, tuple[Spec, Sources]]


def amend(
    run: Run,
    overrides: config.Overrides = (),
    *,
    step: int | None = None,
    reason: str = "",
    withdraw: bool = False,
    reshuffle: bool = False,
) -> Amended:
    """Sets keys of the config from `step` on, or from the first step that isn't computed yet.

    A live job follows. `withdraw` drops the amendments that were to begin at that step or later,
    and `reshuffle` is as in `fork`. Returns the log's entry, whose `after` is None if a live job is
    to fix it.
    """
    tables = config.override({}, overrides)
    if not tables and not withdraw:
        raise Refused("Say what to change, as in --set optimizer.lr=1e-4.")
    step = None if step is None else operator.index(step)
    checked: _CheckedData = {}
    jump: str | None = None

    def entry(log: RunLog) -> Amended:
        nonlocal jump
        state, after = log.state, _last_step_before(log.state, step)
        kept = _kept(state, after, withdraw)
        era = era_after(log, kept)
        draft, jump = _draft(era, after, copy.deepcopy(tables), reshuffle, checked)
        draft = replace(draft, kept=len(kept), reason=printable(reason))
        if step is None:
            draft = replace(draft, at_once=True)
        if state.follows_withdrawn(len(kept)):
            return replace(draft, by=None, halts=state.generation)
        if step is None and state.live:
            return replace(draft, after=None)
        return replace(draft, by=None)

    require_consistent(open_store(run))
    _, amended = interject(open_store(run), entry)
    if jump:
        warnings.warn(jump, stacklevel=2)
    return amended


def _last_step_before(state: RunState, step: int | None) -> int:
    if step is not None and step <= state.step:
        raise Refused(
            f"The run has committed the steps up to {state.step}, so an amendment can begin at "
            f"{state.step + 1} or later, not at {step}. To redo steps, rewind the run first."
        )
    return state.step if step is None else step - 1


def _kept(state: RunState, after: int, withdraw: bool) -> tuple[Amended, ...]:
    """The amendments that stay, under one that begins `after` a step."""
    if withdraw:
        return state.amendments_before(after)
    kept = state.amendments_through(after)
    if len(kept) < len(state.amendments):
        raise Refused(
            f"An amendment is to begin later: {state.amendments[len(kept)].describe()} "
            "Amend from that step or after, or pass --withdraw to drop it and any that follow."
        )
    return kept


def _draft(
    era: Era, after: int, tables: Table, reshuffle: bool, checked: _CheckedData
) -> tuple[Amended, str | None]:
    """Checks the change, and only then stores the files that its entry names.

    Returns the entry, and any warning of a learning rate that jumps.
    """
    log, old, sources = era.log, era.spec, era.sources
    dropped = log.state.amendments[len(era.amendments) :]
    if not tables and not dropped:
        raise Refused(f"No amendment is to begin at step {after + 1} or later.")
    for section, table in tables.items():
        if not isinstance(table, dict):
            raise Refused(f"Can't set {section}. Name a key in a section, as in optimizer.lr.")
    recipe = {name: tables.pop(name) for name in (*RECIPE, "data") if name in tables}
    was = era.amendments[-1].settings if era.amendments else {}
    settings = retention_before(log, dropped) | _with_settings(era, was, tables)
    new = with_recipe(era, recipe, after)
    if recipe or tables:  # A withdrawal alone may leave no step to come.
        _require_steps(old, new, after, log.state)
    lines = differences(old, new, "{} to {}")
    if keys := config.dotted(recipe.get("data", {})):
        evaluation = with_given(_last_settings(log.state), settings).eval
        held_out = log.state.current and log.state.current.held_out
        basis = msgspec.json.encode(
            ([(each.spec, each.sources) for each in era.amendments], held_out, evaluation)
        )
        if basis not in checked:
            checked[basis] = with_data(era, new, keys, after, reshuffle, evaluation)
        new, sources = checked[basis]
        if _data_of(new, sources) != _data_of(old, era.sources):
            lines += [f"data.{key}: {_in_short(str(value))}" for key, value in keys.items()]
    lines += [f"{key}: {settings[key]}" for key in settings if _is_news(key, settings, was)]
    if not lines and not dropped:
        moved = " To say where files have moved, name them to train or join." if keys else ""
        raise Refused(f"That would change nothing, since the run has those values already.{moved}")
    lines += [f"withdrew ({'; '.join(each.changes)})" for each in dropped]
    jump = next(rate_jumps(old, new, after), None) if after and "optimizer" not in recipe else None
    files = describe(log.store, new, sources)
    changes = tuple(map(printable, lines))
    by = _latest_start(old, new, after)
    return Amended(after, *files, new.train.steps, settings, changes, by=by), jump


def _in_short(value: str) -> str:
    """A value, cut short for the log, where every later state repeats it."""
    return value if len(value) <= 80 else f"{value[:80]}..."


def _data_of(spec: Spec, sources: Sources) -> tuple[object, ...]:
    tokenizer = sources.data.get("tokenizer")  # An export has it, even on token files.
    # Release 0.1.0 recorded no fingerprint of held-out files.
    has_files = isinstance(sources.data.get("held_out"), list)
    return spec.data, spec.mixture, sources.held_out, has_files, tokenizer


def _is_news(key: str, settings: Table, was: Table) -> bool:
    if key == "trace.last" and settings[key] is None:
        return was.get(key) is not None
    return (key, settings[key]) not in was.items()


def _latest_start(old: Spec, new: Spec, after: int) -> int | None:
    """The last step that a live job may commit with the `old` spec, if there is one."""
    limits = [_last_step_before_skips(old, new, after)]
    if new.train.steps < old.train.steps:
        limits.append(new.train.steps - 1)
    return min((each for each in limits if each is not None), default=None)


def _last_step_before_skips(old: Spec, new: Spec, after: int) -> int | None:
    """The last step that a live job may commit before a change of `train.skip` must hold."""
    named = [step for step in set(new.train.skip) ^ set(old.train.skip) if step > after]
    return min(named) - 1 if named else None


def _last_settings(state: RunState) -> Settings:
    return with_given(Settings(), state.current.settings if state.current else {})


def _with_settings(era: Era, was: Table, tables: Table) -> Table:
    """All that amendments will have set. They must be valid over any host's own settings."""
    if fixed := tables.keys() & {"model", "lora"}:
        raise Refused(
            f"An amendment can't change [{min(fixed)}]. Fork the run, or if its parameters "
            "would change, start a new run from its weights."
        )
    if "held_out" in tables:
        raise Refused("To change a named held-out set, start all hosts again with the new one.")
    given = {f"{section}.{key}": table[key] for section, table in tables.items() for key in table}
    if TIMEOUT in given:
        raise Refused(f"Hosts use {TIMEOUT} before they meet. Start them all again to change it.")
    last = _last_settings(era.log.state)
    if given.keys() & {"trace.first", "trace.last"}:  # Each is valid only with the other.
        given = {
            "trace.first": was.get("trace.first", last.trace.first),
            "trace.last": None,
        } | given
    settings = with_given(last, was | given)
    if "cluster.watchdog" in given:
        require_room(settings.cluster.watchdog, era.log)
    layout = settings.layout
    if layout.tp and "layout.tp" in given:
        era.spec.graph.check_degree(layout.tp)
    if "layout.stages" in given:
        check_stages(era.spec.graph, layout.stages)
        if era.spec.fed and (layout.stages or 1) > 1:
            raise Refused(NO_WHOLE_MODEL)
    if given.keys() & {"layout.isa", "layout.threads"}:
        _require_kernels(layout.isa if "layout.isa" in given else None, layout.threads)
    return was | {key: flatten(settings)[key] for key in given}


def _require_kernels(isa: str | None, threads: int | None) -> None:
    """Refuses kernels that this machine can't run, since they would end every restart."""
    try:
        machine.require_usable(isa, threads or 1)
    except Refused as problem:
        way = " Amend layout.isa on a machine like the job's hosts." if isa else ""
        raise Refused(f"{problem}{way}") from None


def with_recipe(era: Era, recipe: Table, after: int) -> Spec:
    old = era.spec
    tables = {name: msgspec.to_builtins(getattr(old, name)) for name in RECIPE}
    if recipe.get("schedule", {}).get("kind", old.schedule.kind) != old.schedule.kind:
        tables["schedule"] |= {"decay": None, "points": ()}  # Each belongs to one kind.
    sections = {
        name: config.convert(tables[name] | recipe.get(name, {}), kind, name)
        for name, kind in RECIPE.items()
    }
    new = replace(old, **sections)
    train = new.train
    for key in recipe.get("train", {}):
        if key not in TRAIN_KEYS and getattr(train, key) != getattr(old.train, key):
            quanta = key == "gradients" and "integer" in (train.gradients, old.train.gradients)
            way = "Start a new run from its weights" if quanta or key == "delay" else "Fork the run"
            raise Refused(f"An amendment can't change train.{key}. {way}.")
    if misfit := next(misfits(old, new), None):
        raise Refused(f"The run's state doesn't fit the new spec: {misfit}.")
    if late := [step for step in train.skip if step <= after and step not in old.train.skip]:
        raise _too_late(min(late), "skipped", after, era.log.state)
    # A list of later steps needn't repeat those that are past.
    if (taken_off := set(old.train.skip) - set(train.skip)) and _last_step_before_skips(
        old, new, after
    ) is None:
        raise _too_late(min(taken_off), "taken off train.skip", after, era.log.state)
    check_recipe(new)
    graph = graph_for(train, old, era.sources)
    if train.batch > old.train.batch and (flaw := too_many_terms(graph)):
        raise Refused(flaw)
    return replace(new, graph=graph)


def _require_steps(old: Spec, new: Spec, after: int, state: RunState) -> None:
    """Refuses an amendment that would begin after the run's end.

    A live job may have passed a length that it saw too late, and can go on from there.
    """
    if after > max(old.train.steps, state.step) or after >= new.train.steps:
        raise Refused(
            f"The amendment would begin at step {after + 1}, but the run ends at step "
            f"{min(old.train.steps, new.train.steps)}. Set a larger train.steps, from an earlier "
            "step."
        )


def _too_late(step: int, what: str, after: int, state: RunState) -> Refused:
    way = f"Rewind the run to step {step - 1} first"
    if step > state.step:
        way = f"Give --step {step}, or an earlier one"
    return Refused(
        f"Step {step} can't be {what} by an amendment that begins at step {after + 1}. {way}."
    )
