"""Where a process's threads are, to show which of many ranks holds up the rest."""

import sys
import threading
import traceback
from pathlib import Path

_PACKAGE = Path(__file__).parent.parent
_MOST_FRAMES = 8
SILENT = "  no answer: it is stopped, or stuck in a call that holds Python's lock"


def busy_stacks() -> str:
    """The stacks of the other threads that don't wait for a peer, innermost call first."""
    stacks = []
    for thread, frame in sys._current_frames().items():
        calls = traceback.StackSummary.extract(traceback.walk_stack(frame), lookup_lines=False)
        ours = next((call for call in calls if _PACKAGE in Path(call.filename).parents), None)
        if thread == threading.get_ident() or ours is None:
            continue
        if not _waits(calls[0], ours):
            lines = (f"  in {call.name} ({call.filename}:{call.lineno})" for call in calls)
            stacks.append("\n".join(list(lines)[:_MOST_FRAMES]))
    return "\n  and in another thread\n".join(stacks)


def _waits(innermost: traceback.FrameSummary, ours: traceback.FrameSummary) -> bool:
    """A thread that is blocked while it reads data waits for no peer."""
    folder = Path(ours.filename).relative_to(_PACKAGE).parts[0]
    blocked = innermost.filename == threading.__file__ and folder != "data"
    return blocked or "wait" in ours.name or folder in ("system", "transport")
