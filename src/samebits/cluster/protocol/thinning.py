"""Which machines' earlier work the sweeps of a new generation can't clear. They are `thinned`.

A sweep checks only the cores, kernels and part of the model that a machine has now. So each entry
records those of every machine that has uncleared work, whether it is present or not. A thinned
machine's mark is handed on, and a bar still voids that work.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from samebits.cluster.protocol.plans import Peer
from samebits.cluster.protocol.wrong_hosts import has_worked_before
from samebits.errors import Diverged
from samebits.layout.layout import NO_SEAT, StageLayout
from samebits.store.log.entries import Generation, RunState
from samebits.trust.faults import Gap, Span
from samebits.trust.spans import without

_LAST_NODE = 2**31
_WHOLE_MODEL = ((0, _LAST_NODE),)


def with_thinning(
    entry: Generation, hosts: Sequence[Peer], state: RunState, miscomputed: Collection[str]
) -> Generation:
    """The next generation's entry, with its `cores`, `nodes`, `thinned` and `marks`.

    The `miscomputed` hostnames got a known answer wrong as the last generation started.
    """
    last, known = state.current or entry, state.checks.machines.keys()
    had_cores = {name: ids for name, ids in last.cores.items() if name in known}
    had_nodes = {name: spans for name, spans in (last.nodes or {}).items() if name in known}
    cores, nodes = _cores(entry, hosts), _nodes(entry)

    thinned = known - had_cores.keys()  # Releases up to 0.3.0 recorded no cores.
    thinned.update(_with_fewer_hosts(last, entry), known & _unseated(entry))
    for name in known & cores.keys():
        lost_cores = Counter(had_cores.get(name, ())) - Counter(cores[name])
        if lost_cores or not _covers(nodes[name], had_nodes.get(name, _WHOLE_MODEL)):
            thinned.add(name)
    mended = known if _failed_to_start(state) else miscomputed
    thinned.update(mended)  # Their next sweeps say nothing of how they computed before.

    # One that never started had no part in the steps after the checkpoint, which are redone.
    step = entry.checkpoint.step if entry.checkpoint else 0
    blameless = {name for name in mended if not has_worked_before(name, step, state)}
    if last.layout.get("isa") != entry.layout.get("isa"):  # Those use other parts of a core.
        blameless.update(known - thinned)
        thinned.update(known)
    marks = state.checks.marks_before(state.step)
    handed_on = (thinned if entry.hostnames else marks.keys()) - blameless
    staged = {name: spans for name, spans in (had_nodes | nodes).items() if spans != _WHOLE_MODEL}
    return replace(
        entry,
        thinned=tuple(sorted(thinned)),
        marks={name: mark for name, mark in marks.items() if name in handed_on},
        cores=had_cores | cores,
        nodes=staged or msgspec.UNSET,
    )


def _cores(entry: Generation, hosts: Sequence[Peer]) -> dict[str, tuple[str, ...]]:
    """Each machine's cores in use. A scheduler may put its next host on other cores."""
    cores: dict[str, tuple[str, ...]] = {}
    for host, peer in zip(entry.hosts, hosts, strict=True):
        if host.hostname:
            cores[host.hostname] = (*cores.get(host.hostname, ()), peer.computer)
    return cores


def _nodes(entry: Generation) -> dict[str, tuple[Span, ...]]:
    """The ranges of the graph's nodes that each machine computes."""
    stages = msgspec.convert(entry.layout.get("stages", ()), tuple[StageLayout, ...])
    if not stages:
        return dict.fromkeys(entry.hostnames, _WHOLE_MODEL)
    nodes: dict[str, tuple[Span, ...]] = dict.fromkeys(entry.hostnames, ())
    ends = (*(stage.first_node - 1 for stage in stages[1:]), _LAST_NODE)
    for stage, end in zip(stages, ends, strict=True):
        for name in nodes.keys() & {entry.hosts[at].hostname for at in stage.hosts}:
            nodes[name] += ((stage.first_node, end),)
    return nodes


def _covers(now: Iterable[Span], before: Iterable[Span]) -> bool:
    return not without((Gap(*span) for span in before), (Gap(*span) for span in now))


def _with_fewer_hosts(last: Generation, entry: Generation) -> set[str]:
    """A machine's name says which cores are checked only if it has all of its hosts back."""
    had = Counter(host.hostname for host in last.hosts if host.hostname)
    has = Counter(host.hostname for host in entry.hosts)
    return {name for name, count in had.items() if count > 1 and has[name] < count}


def _unseated(entry: Generation) -> set[str]:
    """The machines with a host that updates nothing."""
    seats = zip(entry.hosts, entry.layout.get("seats", ()), strict=False)
    return {host.hostname for host, seat in seats if seat == NO_SEAT}


def _failed_to_start(state: RunState) -> bool:
    """Whether a wrong result ended the last generation before its first step, on whichever host."""
    ended, checkpoint = state.ended, state.current.checkpoint if state.current else None
    if not ended or ended.exit_code != Diverged.exit_code or ended.differed:
        return False
    return state.position == (checkpoint.step if checkpoint else 0)
