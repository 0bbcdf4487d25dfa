"""Changes a run in place, by an entry in its log. The steps after it are those of a fork."""

import copy
import operator
import warnings
from pathlib import Path

import msgspec
from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits.audit.branch import misfits, rate_jumps
from samebits.audit.interject import interject
from samebits.audit.overlap import checked_sources
from samebits.audit.status import Run
from samebits.cluster.protocol.terms import TIMEOUT, flatten
from samebits.config import Settings, Table
from samebits.data.memo import afresh
from samebits.data.mixture import checked_weights, require_a_weight
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.job import Job, vocab_of
from samebits.job.definition import check_recipe
from samebits.spec import Spec, differences
from samebits.store import Amended, RunLog, RunState, open_store
from samebits.store.description import describe
from samebits.store.memo import StoreMemo
from samebits.text import printable

_RECIPE: dict[str, type[config.Section]] = {
    "train": config.Train,
    "optimizer": config.Optimizer,
    "schedule": config.Schedule,
}
# The other keys of [train] decide the graph, or what a checkpoint holds.
_TRAIN_KEYS = ("steps", "batch", "ramp", "skip", "seed", "non_finite")
_OF_THE_STATE = ("delay", "gradients")  # which no fork can change either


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

    A live job follows. `withdraw` drops the amendments that were to begin later, and `reshuffle` is
    as in `fork`. Returns the log's entry, whose `after` is None if a live job is to fix it.
    """
    tables = config.override({}, overrides)
    if not tables and not withdraw:
        raise Refused("Say what to change, as in --set optimizer.lr=1e-4.")
    step = None if step is None else operator.index(step)
    store = open_store(run)
    drafts: dict[bytes, Amended] = {}  # New data takes long to check, so do it once.

    def entry(log: RunLog) -> Amended:
        after = _last_step_before(log.state, step)
        earlier = log.state.amendments_through(after)
        if len(earlier) < len(log.state.amendments) and not withdraw:
            raise Refused(
                f"An amendment is to begin later: {log.state.amendments[len(earlier)].describe()} "
                "Amend from that step or after, or pass --withdraw to drop it and any that follow."
            )
        basis = msgspec.json.encode([replace(each, after=None) for each in earlier])
        if basis not in drafts:
            drafts[basis] = _draft(log, earlier, after, copy.deepcopy(tables), reshuffle)
        open_ended = step is None and log.state.live
        return replace(drafts[basis], after=None if open_ended else after, reason=printable(reason))

    return interject(store, entry)[1]


def _last_step_before(state: RunState, step: int | None) -> int:
    if step is not None and step <= state.step:
        raise Refused(
            f"The run has committed the steps up to {state.step}, so an amendment can begin at "
            f"{state.step + 1} or later, not at {step}. To redo steps, rewind the run first."
        )
    return state.step if step is None else step - 1


def _draft(
    log: RunLog, earlier: tuple[Amended, ...], after: int, tables: Table, reshuffle: bool
) -> Amended:
    """Checks the change, and only then stores the files that its entry names."""
    old, sources = log.spec_after(earlier), log.sources(earlier)
    for section, table in tables.items():
        if not isinstance(table, dict):
            raise Refused(f"Can't set {section}. Name a key in a section, as in optimizer.lr.")
    recipe = {name: tables.pop(name) for name in (*_RECIPE, "data") if name in tables}
    was = earlier[-1].settings if earlier else {}
    settings = was | _checked_settings(tables, old)
    new = _with_recipe(old, recipe, after)
    lines = differences(old, new, "{} to {}")
    if keys := config.dotted(recipe.get("data", {})):
        new, sources = _with_data(log, old, new, sources, keys, after, reshuffle)
        if (new.data, new.mixture) != (old.data, old.mixture):
            lines += [f"data.{key}: {value!s:.80}" for key, value in keys.items()]
    lines += [
        f"{key}: {value}" for key, value in settings.items() if (key, value) not in was.items()
    ]
    if not lines and len(earlier) == len(log.state.amendments):
        raise Refused("That would change nothing, since the run has those values already.")
    if after and (jump := next(rate_jumps(old, new, after), None)) and "optimizer" not in recipe:
        warnings.warn(jump, stacklevel=5)
    files = describe(log.store, new, sources)
    return Amended(after, *files, new.train.steps, settings, tuple(map(printable, lines)))


def _checked_settings(tables: Table, spec: Spec) -> Table:
    if fixed := tables.keys() & {"model", "lora", "held_out"}:
        raise Refused(
            f"An amendment can't change [{min(fixed)}]. Fork the run, or if its parameters "
            "would change, start a new run from its weights."
        )
    settings = config.convert(tables, Settings)
    keys = [f"{section}.{key}" for section, table in tables.items() for key in table]
    if TIMEOUT in keys:
        raise Refused(f"Hosts use {TIMEOUT} before they meet. Start them all again to change it.")
    if settings.layout.tp:
        spec.graph.check_degree(settings.layout.tp)
    return {key: flatten(settings)[key] for key in keys}


def _with_recipe(old: Spec, recipe: Table, after: int) -> Spec:
    sections = {
        name: config.convert(
            msgspec.to_builtins(getattr(old, name)) | recipe.get(name, {}), kind, name
        )
        for name, kind in _RECIPE.items()
    }
    new = replace(old, **sections)
    train = new.train
    for key in recipe.get("train", {}):
        if key not in _TRAIN_KEYS and getattr(train, key) != getattr(old.train, key):
            way = "Start a new run from its weights" if key in _OF_THE_STATE else "Fork the run"
            raise Refused(f"An amendment can't change train.{key}. {way}.")
    if misfit := next(misfits(old, new), None):
        raise Refused(f"The run's state doesn't fit the new spec: {misfit}.")
    if after > old.train.steps or after >= train.steps:
        raise Refused(
            f"The amendment would begin at step {after + 1}, but the run ends at step "
            f"{min(old.train.steps, train.steps)}. Set a larger train.steps, from an earlier step."
        )
    if late := [step for step in train.skip if step <= after and step not in old.train.skip]:
        raise Refused(
            f"Step {late[0]} can't be skipped by an amendment that begins at step {after + 1}. "
            f"Rewind the run to step {late[0] - 1} first."
        )
    check_recipe(new)
    return replace(new, graph=_with_batch(new.graph, train.batch))


def _with_batch(graph: Graph, batch: int) -> Graph:
    """The same operations on another number of rows."""
    if batch % graph.leaf_rows:
        raise Refused(f"train.batch must be a multiple of train.leaf_rows, {graph.leaf_rows}.")
    nodes = list(graph.nodes)
    for index, node in enumerate(nodes):
        if node.op == "reshape" and graph.types[index].batch:
            rows, *rest = node.ints
            nodes[index] = replace(node, ints=(rows // graph.batch * batch, *rest))
    return replace(graph, batch=batch, nodes=tuple(nodes))


def _with_data(
    log: RunLog, old: Spec, new: Spec, sources: Table, keys: Table, after: int, reshuffle: bool
) -> tuple[Spec, Table]:
    shares = {f"sources.{share.name}.weight": share for share in new.mixture}
    table = config.override(copy.deepcopy(sources.get("data", {})), keys)
    if keys.keys() <= shares.keys():  # They are in the spec, so no file need be read.
        for key, value in keys.items():
            shares[key] = replace(shares[key], weights=checked_weights(shares[key].name, value))
        require_a_weight(mixture := tuple(shares.values()))
        recorded = sources | {"data": table} if "data" in sources else sources
        return replace(new, mixture=mixture), recorded
    if "data" not in sources:
        raise Refused(
            "The run's data came from a script, so only the weights of a mixture's sources can be "
            "amended. Fork the run."
        )
    table = datasets.pin(datasets.resolve(table, Path.cwd()), sources["model"], sources["data"])
    data, held_out = datasets.from_table(table, Path.cwd(), vocab_of(new))
    if any(data.fields.get(name) != field for name, field in new.graph.fields.items()):
        raise Refused("An amendment can't change the length or fields of the rows. Fork the run.")
    job = Job.stored(new, data, sealed=False)
    job.held_out, job.sources = held_out, sources | {"data": table}
    new = replace(job.seal(afresh(StoreMemo(log.store))), weights=old.weights)
    if new.data == old.data and job.sources.get("held_out") != sources.get("held_out"):
        raise Refused("To change only the held-out data, start all hosts again with the new files.")
    recorded = checked_sources(old, sources, after, job, reshuffle)
    job.with_spec(new.after(old, after)).require_targets(after)
    return new, recorded
