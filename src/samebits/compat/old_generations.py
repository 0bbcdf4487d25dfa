"""Keeps commands from writing under an earlier release's job, which can't read their entries."""

import shlex

from samebits.errors import Refused
from samebits.store.hashed import FORMAT, format_of
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog


def require_no_earlier_generation(log: RunLog) -> None:
    """Refuses an entry that a job outlives, while an earlier release's generation is live.

    No silence tells a dead job from a paused one, and a `reference` holds no lease at all.
    """
    store, state = log.store, log.state
    if state.live and format_of(store.read(entry_name(state.entries - 1)) or b"") != FORMAT:
        raise Refused(
            f"An earlier release of samebits may still be training the run in {store.url}, and "
            "would lose its unsaved steps, so nothing was changed. Give the command with that "
            "release, or start the run with this one first. If that job is dead, `samebits rewind "
            f"{shlex.quote(store.url)} --to {state.step}` says so, and voids nothing."
        )
