"""Keeps a spot check's finding on this machine until the log has it.

The store may be down until the job has ended. The next start on any of its machines then logs it.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from glob import glob
from pathlib import Path

import msgspec
from blake3 import blake3

from samebits.cluster.protocol.messages import Finding
from samebits.cluster.protocol.wrong_hosts import late_void
from samebits.store import Rewound, RunLog


class FindingFile:
    """One host's copy of its finding in the run at `url`."""

    def __init__(self, url: str) -> None:
        self._path = _folder() / f"{_prefix(url)}-{os.urandom(4).hex()}.json"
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


def unlogged_findings(log: RunLog) -> Iterator[Finding]:
    """Those that this machine has kept, and the log lacks. Each is deleted after its turn."""
    for name in sorted(glob(f"{_prefix(log.store.url)}-*.json", root_dir=_folder())):
        path = _folder() / name
        try:
            finding = msgspec.json.decode(path.read_bytes(), type=Finding)
        except (OSError, msgspec.DecodeError):  # Its host may be writing or deleting it.
            continue
        log.refresh()
        accused = (log.state.rechecks.accused.get(host.hostname, 0) for host in finding.hosts)
        if finding.generation > log.state.generation:  # This log is older, or another run's.
            continue
        if min(accused) < finding.generation:
            yield finding
        with suppress(OSError):
            path.unlink()


def late_entry(finding: Finding, log: RunLog) -> Rewound:
    return late_void(finding, log.state)


def _folder() -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state, "samebits", "findings")


def _prefix(url: str) -> str:
    return blake3(os.fsencode(url)).hexdigest(16)
