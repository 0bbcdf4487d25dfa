"""Lets hosts that were found wrong train again."""

from collections.abc import Iterable

from samebits.audit.status import Run
from samebits.errors import Refused
from samebits.history.interject import interject
from samebits.store import open_store
from samebits.store.log.entries import Readmitted
from samebits.store.log.run_log import RunLog
from samebits.text import printable
from samebits.trust.unproven import suspected_hostnames


def readmit(run: Run, hosts: Iterable[str]) -> tuple[str, ...]:
    """Lets hosts that were found wrong, or are in doubt, train again.

    Each is given by its hostname, or by its name in the log. Returns their hostnames.
    """
    wanted = [hosts] if isinstance(hosts, str) else list(hosts)

    def entry(run_log: RunLog) -> Readmitted:
        suspects = run_log.state.checks.suspects
        known = {
            name: s.hostname
            for s in suspects
            for name in (s.name, s.hostname.removesuffix("/"), s.hostname)
        }
        for hostname in sorted(suspected_hostnames(run_log.state)):
            known |= {hostname.removesuffix("/"): hostname, hostname: hostname}
        if unknown := [name for name in wanted if name not in known]:
            out = ", ".join(dict.fromkeys(known.values()))
            those = f"Those that are: {out}." if out else "No host is."
            raise Refused(printable(f"{unknown[0]} is not left out for a wrong result. {those}"))
        return Readmitted(tuple(dict.fromkeys(known[name] for name in wanted)))

    if not wanted:
        raise Refused("Name the hosts that are to be readmitted.")
    return interject(open_store(run), entry)[1].readmitted
