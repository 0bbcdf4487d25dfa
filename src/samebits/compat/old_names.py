"""Release 0.2.0 knew a machine only by its hostname, so a new name would hide a suspect."""

import shlex
import socket

from samebits.errors import Refused
from samebits.store.log.entries import Generation
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from samebits.trust.faults import machine_of
from samebits.trust.unproven import suspected_hostnames, unproven_gaps


def require_the_suspected_name(log: RunLog) -> None:
    """Refuses a machine that goes by another name than the one under which 0.2.0 suspected it."""
    state, old, new = log.state, socket.gethostname(), machine.name()
    named = suspected_hostnames(state).union(gap.machine for gap in unproven_gaps(state))
    if old == new or old not in map(machine_of, named):
        return
    generations = (record.entry for record in log.generations())
    if any(
        isinstance(x, Generation) and x.versions.get("samebits") == "0.2.0" for x in generations
    ):
        raise Refused(
            f"This machine is now called {new}, but release 0.2.0 knew it as {old}, and the run "
            f"suspects {old} of a wrong result. Start it with NODE_NAME={shlex.quote(old)}, or go "
            "on with other machines."
        )
