"""Keeps a finding of a wrong result on this machine until the log has it.

The store may be down until the job has ended. The next start on any of its machines then logs it.
"""

import os
from contextlib import suppress
from glob import glob
from itertools import chain
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.log.entries import Generation, Members, RunState
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Finding
from samebits.trust.spans import between
from samebits.trust.suspicions import suspicion_of


class FindingFile:
    """One host's copy of its finding in the run at `url`, whose spec has the hash `spec`."""

    def __init__(self, url: str, spec: str) -> None:
        self._path = _folder() / f"{spec}-{_tag(url)}-{os.urandom(4).hex()}.json"
        self._finding: Finding | None = None

    def update(self, finding: Finding | None) -> None:
        if finding == self._finding:
            return
        self._finding = finding
        with suppress(OSError):  # The host's output has it too.
            if finding is None:
                self._path.unlink()
                return
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("wb", buffering=0) as file:
                file.write(msgspec.json.encode(finding))
                os.fsync(file.fileno())


def unlogged_findings(store: Store, state: RunState) -> list[tuple[Path, Finding]]:
    """Those that this machine has kept for the run, and its log lacks, each with its file."""
    found = []
    for name in sorted(glob(f"{state.start.spec}-*", root_dir=_folder())) if state.start else ():
        path = _folder() / name
        try:
            finding = msgspec.json.decode(path.read_bytes(), type=Finding)
        except (OSError, msgspec.DecodeError):  # Its host may be writing or deleting it.
            continue
        accused = min(state.rechecks.accused.get(host.hostname, 0) for host in finding.hosts)
        is_new = accused < finding.generation <= state.generation
        if is_new and not state.checks.answers_for(finding) and _was_made_in(store, finding):
            found.append((path, finding))
    return found


def forget_finding(path: Path, store: Store) -> None:
    """Deletes a logged finding, unless the run may be a copy, whose original still lacks it."""
    if _tag(store.url) in path.name:
        with suppress(OSError):
            path.unlink()


def doubt_from_a_finding(store: Store, state: RunState, step: int) -> str | None:
    """Why `step` would be unproven if the log had this machine's findings."""
    for _, finding in unlogged_findings(store, state):
        suspicion = suspicion_of(state, (host.hostname for host in finding.hosts), "")
        if between(suspicion.steps + suspicion.cleared, 1, step):
            return f"its log lacks this, until the run is started on this machine. {finding.text}"
    return None


def _was_made_in(store: Store, finding: Finding) -> bool:
    """No host of another run has had the same name. A log that can't tell may be the finding's."""
    with suppress(Damaged):
        log = RunLog(store)
        for record in log.generations():
            if isinstance(began := record.entry, Generation) and began.number == finding.generation:
                # A fleet's hosts join at any time, and its processes outlast their generation.
                slots = range(record.index + 1, log.state.entries if began.fleet else 0)
                entries = chain([began], (each.entry for each in log.records(slots)))
                named = (x.hosts for x in entries if isinstance(x, Generation | Members))
                return any(
                    host.name == finding.hosts[0].name for host in chain.from_iterable(named)
                )
    return True


def _folder() -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state, "samebits", "findings")


def _tag(url: str) -> str:
    return blake3(os.fsencode(url)).hexdigest(16)
