"""Training on this machine's processes, alone or as one host of many."""

import copy
import warnings
from collections.abc import Callable, Iterator
from contextlib import nullcontext, suppress
from functools import partial
from os import PathLike, fspath
from pathlib import Path

from msgspec.structs import replace

from samebits import config
from samebits.api.stored import from_the_run
from samebits.api.tracking import CALL, Call
from samebits.cluster.events import Event, Notice
from samebits.cluster.host.launch import Outcome, require_counts, run_hosts, spread
from samebits.cluster.host.notices import Notices
from samebits.cluster.protocol.terms import with_given
from samebits.cluster.protocol.wrong_hosts import late_void
from samebits.compat.callers_rows import with_the_runs_rows
from samebits.compat.old_graphs import has_only_newer_rules, kept_flaws
from samebits.compat.old_names import require_the_suspected_name
from samebits.compat.old_rows import require_the_runs_rows
from samebits.compat.old_settings import NO_SETTINGS, records_settings
from samebits.config import Cluster, Overrides, Settings
from samebits.data.bucket import file_at
from samebits.data.downloads import on_disk
from samebits.data.memo import afresh, confirmed
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history.interject import interject
from samebits.history.overlap import require_untrained, with_samples
from samebits.history.parent_steps import require_proven_origin
from samebits.history.vouch import log_dropped_endings
from samebits.inference.feeder import with_a_feeder
from samebits.job import Job, resolve
from samebits.job.amended import HostJob, for_the_run, has_spec
from samebits.job.data_finder import era_after, eras_of, memo_of
from samebits.job.deferred_weights import deferred_weights
from samebits.job.differences import require_the_runs_data
from samebits.job.feeding import require_a_function, require_a_whole_model
from samebits.job.in_force import InForce
from samebits.job.infinities import require_no_nan_from_infinities
from samebits.job.inheriting import as_it_was_forked
from samebits.job.resuming import require_same_model, resuming
from samebits.job.startable import require_startable
from samebits.models import Weights
from samebits.models.trained.lineage import require_the_runs_tokenizer
from samebits.planning.pipelines import check_stages
from samebits.reference.imports import require_as_in_pytorch
from samebits.results.record import StepRecord
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.store import Store, open_store
from samebits.store.evidence.findings import forget_finding, unlogged_findings
from samebits.store.log.entries import Rewound
from samebits.store.log.held_out import held_out_in
from samebits.store.log.run_log import RunLog
from samebits.store.once import check_once
from samebits.store.restores.agreement import require_consistent
from samebits.store.starting import keep_weights, stored_weights
from samebits.system.processes import default_ranks
from samebits.system.signals import fatal_by_default
from samebits.training.feeders import feed_server
from samebits.trust.faults import Finding

OnStep = Callable[[StepRecord], object]
OnEvent = Callable[[Event], object]

_RETRACED = (
    "This release traces the model to other operations than the one that began the run. The run "
    "goes on with its stored graph, and keeps its bits. A fork gets the new graph."
)


@fatal_by_default()
def train(
    job: Job | str | PathLike[str] | None,
    run: str | PathLike[str],
    *,
    ranks: int | None = None,
    tp: int | None = None,
    hosts: int = 1,
    secret_file: str | PathLike[str] | None = None,
    threads: int | None = None,
    until: int | None = None,
    overrides: Overrides = (),
    on_step: OnStep | None = None,
    on_event: OnEvent | None = None,
) -> Outcome:
    """Start or resume `job`, a Job or a config file, in the store `run`. With None, the run
    resumes from its stored graph and the sources that it recorded.

    `ranks` processes in all, by default one for each core, are spread over `hosts` agents on this
    machine. `on_step` gets each committed step, and again if a recovery redoes it. `on_event`
    also gets checkpoints, new generations and notices. Ctrl-C saves, and then raises `Interrupted`.
    So do SIGTERM and SIGHUP, with `Stopped`, and an exception from a callback, with itself.
    """
    require_counts(ranks=ranks, hosts=hosts, until=until)
    named = _named_keys(job, overrides)
    job, settings = _prepare(job, run, overrides, on_event, hosts=hosts, tp=tp, threads=threads)
    _require_enough_hosts(job, run, hosts, settings.cluster.timeout)
    if settings.cluster.min_hosts > hosts:  # That is a fleet's, which keeps it if it is at work.
        settings = replace(settings, cluster=replace(settings.cluster, min_hosts=1))
        named -= {"cluster.min_hosts"}
    ranks = ranks or default_ranks(settings.layout.tp, settings.layout.threads, hosts)
    require_a_function(job, open_store(run), until)
    require_a_whole_model(job, (own >= (settings.layout.tp or 1) for own in spread(ranks, hosts)))
    with feed_server(job, settings.cluster.watchdog) as (served, feed):
        return run_hosts(
            served,
            settings,
            fspath(run),
            spread(ranks, hosts),
            until=until,
            secret_file=None if secret_file is None else Path(secret_file),
            named=named,
            feed=feed,
            on_event=listener(on_step, on_event, open_store(run).url),
        )


@fatal_by_default()
def join(
    job: Job | str | PathLike[str] | None,
    run: str | PathLike[str],
    *,
    ranks: int | None = None,
    min_hosts: int | None = None,
    address: str | None = None,
    notices: str | None = None,
    secret_file: str | PathLike[str] | None = None,
    tp: int | None = None,
    threads: int | None = None,
    until: int | None = None,
    overrides: Overrides = (),
    on_step: OnStep | None = None,
    on_event: OnEvent | None = None,
) -> Outcome:
    """Add this machine's `ranks` processes to the job in `run`. Every host makes the same call.

    `address` is the HOST or HOST:PORT that other hosts dial. With `notices` as "aws", "google" or
    "azure", this host leaves when that cloud announces a preemption. The rest is as in `train`.
    """
    watched = None if notices is None else Notices(notices)
    require_counts(ranks=ranks, min_hosts=min_hosts, until=until)
    overrides = list(overrides) if isinstance(overrides, Iterator) else overrides
    options = {"layout.tp": tp, "layout.threads": threads, "cluster.min_hosts": min_hosts}
    named = _named_keys(job, overrides) | {key for key in options if options[key] is not None}
    inherits = job is None
    prepare = partial(_prepare, job, run, overrides, on_event, joining=True, tp=tp, threads=threads)

    def take_part(job: Job, settings: Settings) -> Outcome:
        if min_hosts is not None:
            settings = replace(settings, cluster=replace(settings.cluster, min_hosts=min_hosts))
        amended = RunLog.open(run, settings.cluster.timeout).state.settings if inherits else {}
        layout = with_given(settings, amended).layout
        with feed_server(job, settings.cluster.watchdog) as (served, feed):
            return run_hosts(
                served,
                settings,
                fspath(run),
                [ranks or default_ranks(layout.tp, layout.threads)],
                until=until,
                address=address,
                secret_file=None if secret_file is None else Path(secret_file),
                joining=True,
                notices=watched,
                named=named,
                inherits=inherits,
                feed=feed,
                on_event=listener(on_step, on_event, open_store(run).url),
            )

    first, settings = prepare()
    try:
        return take_part(first, settings)
    except Refused:
        if isinstance(first, HostJob) or not (fitted := _fitted_anew(prepare, first)):
            raise
    return take_part(*fitted)


def _fitted_anew(
    prepare: Callable[[], tuple[Job, Settings]], first: Job
) -> tuple[Job, Settings] | None:
    """The job for a run that was restored or forked into the place where its host was waiting."""
    with suppress(Refused):
        job, settings = prepare()
        if isinstance(job, HostJob) and job.spec.hash != first.spec.hash:
            return job, settings
    return None


def _require_enough_hosts(job: Job, run: str | PathLike[str], hosts: int, timeout: float) -> None:
    """Refuses a `train` that an amendment would keep waiting for hosts that nobody has started."""
    store = open_store(run)
    store.timeout = timeout
    state = RunLog(store).state
    if state.under_way or state.is_finished(job.draft.train.steps):
        return
    if (amended := state.settings.get("cluster.min_hosts", 1)) > hosts:
        raise Refused(
            f"An amendment has set cluster.min_hosts to {amended}, and train starts only {hosts}. "
            "Start the hosts with join, or lower it with samebits amend."
        )


def listener(
    on_step: OnStep | None, on_event: OnEvent | None, run: str = ""
) -> Callable[[Event], None]:
    call = Call(run)

    def deliver(event: Event) -> None:
        token = CALL.set(call)
        try:
            if on_event:
                on_event(event)
            if on_step and isinstance(event, StepRecord):
                on_step(event)
        finally:
            CALL.reset(token)

    return deliver


def resolve_for(
    run: str | PathLike[str],
    job: Job | str | PathLike[str] | None,
    overrides: Overrides,
    joining: bool = False,
) -> tuple[Job, Settings]:
    """A job and its settings, with whatever the run has fixed since it began."""
    given = config.dotted(_given_tables(job, overrides)).get("cluster.timeout")
    timeout = Cluster().timeout
    if given is not None:
        timeout = config.convert({"timeout": given}, Cluster, "cluster").timeout
    if job is None:
        read = partial(from_the_run, run, overrides, joining)
        try:
            return read(timeout)
        except Unavailable as error:
            if given is not None or not isinstance(error.__context__, TimeoutError):
                raise
        # The run may have a longer time-out, since its store is slow.
        return read(Store.timeout)

    def stored() -> tuple[Spec, Weights | None]:
        log = RunLog.open(run, timeout)
        spec = Spec.decode(log.spec())
        return spec, stored_weights(log.store, spec.weights, log.sources()) or deferred_weights(log)

    def to_train() -> RunLog:
        store = open_store(run)
        store.timeout = timeout
        return RunLog(store)

    overrides = list(overrides) if isinstance(overrides, Iterator) else overrides
    recorded = partial(recorded_sources, run, timeout)
    job, settings = resolve(job, overrides, recorded, stored, to_train)
    with suppress(Damaged):  # which is for the run's start to report
        if (log := to_train()).state.origin:
            named = config.dotted(config.override({}, overrides))
            settings = InForce.next_in(era_after(log, ())).over(settings, named)
    return job, settings


def recorded_sources(run: str | PathLike[str], timeout: float) -> Sources:
    """Where the run found its inputs when it began, and the named sets that a restart brought.

    Damage is for its start to report.
    """
    sources = Sources()
    store = open_store(run)
    store.timeout = timeout
    with suppress(Damaged):
        log = RunLog(store)
        sources = log.sources()
        if brought := held_out_in(log.store, log.state.current):
            tables = sources.held_out_tables | brought.tables
            sources = replace(sources, held_out_tables=tables)
    return sources


def _given_tables(job: object, overrides: Overrides) -> config.Table:
    # This is a second reading, which would use up a pipe or an iterator.
    overrides = () if isinstance(overrides, Iterator) else overrides
    if isinstance(job, str | PathLike) and file_at(job).is_file():
        return config.read_tables(on_disk(job), overrides)
    return config.override({}, overrides)


def _named_keys(job: object, overrides: Overrides) -> frozenset[str]:
    """The keys that the user wrote, which other hosts must respect even at their default value."""
    tables = _given_tables(job, overrides)
    sections = {name: table for name, table in tables.items() if isinstance(table, dict)}
    return frozenset(f"{name}.{key}" for name, table in sections.items() for key in table)


def _prepare(
    job: Job | str | PathLike[str] | None,
    run: str | PathLike[str],
    overrides: Overrides,
    on_event: OnEvent | None,
    joining: bool = False,
    hosts: int | None = None,
    **layout_keys: int | None,
) -> tuple[Job, Settings]:
    job, settings = resolve_for(run, job, overrides, joining)
    layout = settings.layout.with_options(**layout_keys)
    if layout.tp is not None:
        job.graph.check_degree(layout.tp)  # Before any time is spent on fingerprints.
    check_stages(job.graph, layout.stages, hosts)
    require_a_whole_model(job, [(layout.stages or 1) == 1])
    store = open_store(run)
    store.timeout = settings.cluster.timeout
    return job_for(store, job, settings, on_event, joining=joining), replace(
        settings, layout=layout
    )


def job_for(
    store: Store,
    job: Job,
    settings: Settings,
    on_event: OnEvent | None,
    alone: bool = False,
    joining: bool = False,
) -> Job:
    """The job that the run in `store` began with, if `job` is one that it has had.

    The caller refuses any difference that is left. It is `alone` if it starts no ranks.
    """
    log = RunLog(store)
    job = with_a_feeder(with_the_runs_rows(as_it_was_forked(job, log), [log]))
    _seal(job, log)
    log = RunLog(store)  # Hashing takes long, and another host may have begun the run.
    if log.state.start is None:
        require_startable(job, settings.eval)
        require_no_nan_from_infinities(job)
        with job.other_batches.exported_ahead() if job.other_batches else nullcontext():
            if job.unchecked.model:
                name, timeout = f"cluster/imports/{job.spec.hash}", settings.cluster.timeout
                check_once(store, name, timeout, partial(require_as_in_pytorch, job))
            sources = with_samples(job, memo=memo_of(log))
        job = _with_kept_weights(store, job)
        job.sources = sources
        return job
    for path, finding in unlogged_findings(store, log.state):
        _log_finding(log, path, finding)
        forget_finding(path, store)
    log_dropped_endings(log)
    require_the_suspected_name(log)
    require_proven_origin(log, job, listener(None, on_event), may_replay=not joining, plain=alone)
    eras = eras_of(log)
    jobs_era = next((era for era in (eras[0], *eras[:0:-1]) if has_spec(job, era)), None)
    resumed = resuming(job, (jobs_era or eras[0]).spec, log)
    if jobs_era is None:
        require_same_model(eras[0].spec, resumed.spec)
        require_the_runs_data(resumed, eras)
        return resumed
    same_nodes = resumed.graph in (job.graph, job.graph.with_rules(resumed.graph.rules))
    is_retraced = not same_nodes and not has_only_newer_rules(job, resumed.graph)
    if is_retraced and on_event:
        on_event(Notice(_RETRACED))
    elif is_retraced:
        warnings.warn(_RETRACED, stacklevel=2)
    if on_event and (flaws := kept_flaws(resumed.spec, job.graph, job.sources)):
        on_event(Notice(flaws))
    if (since := log.state.amendments[len(jobs_era.amendments) :]) and on_event:
        changes = " ".join(each.describe() for each in since)
        on_event(Notice(f"This host follows the amendments since its config. {changes}"))
    elif jobs_era.amendments and jobs_era.amendments[-1].steps < jobs_era.first_step and on_event:
        on_event(Notice(jobs_era.amendments[-1].describe()))  # It names a superseding fork.
    if isinstance(job, HostJob) and on_event and not records_settings(log):
        on_event(Notice(NO_SETTINGS))
    require_the_runs_tokenizer(job.sources, [era.sources for era in eras])
    require_untrained(resumed, eras)
    host_job = _with_kept_weights(store, for_the_run(resumed, eras))
    require_the_runs_rows(log, resumed, settings.cluster.timeout, alone, listener(None, on_event))
    return host_job


def _seal(job: Job, log: RunLog) -> None:
    """Fingerprints the job's inputs, and reads any file that the run's memo doesn't know."""
    memo = memo_of(log)
    if log.state.start is None:
        job.seal(afresh(memo))
        return
    specs = [era.spec for era in eras_of(log)]
    confirmed(job.data.seal, {spec.data for spec in specs}, memo)
    if job.weights is not None:
        confirmed(job.weights.seal, {specs[0].weights}, memo)
    job.seal()


def _with_kept_weights(store: Store, job: Job) -> Job:
    """Ranks then read the run's copy of weights from memory, and get none from this process."""
    kept = copy.copy(job)
    kept.weights = keep_weights(store, job.weights)
    return kept


class _Logged(Exception):
    """The log has a finding by now. Each host kept its own copy, and they may start together."""


def _log_finding(log: RunLog, path: Path, finding: Finding) -> None:
    def void(now: RunLog) -> Rewound:
        if (path, finding) not in unlogged_findings(now.store, now.state):
            raise _Logged
        return late_void(finding, now.state)

    require_consistent(log.store)
    with suppress(_Logged):
        interject(open_store(log.store.url), void)
    log.refresh()
