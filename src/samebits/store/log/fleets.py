"""Which amendments a fleet's processes can outlast."""

from samebits.store.log.entries import RunState

# The settings that only a leader reads. A host's processes keep the others from their start.
_OF_THE_LEADER = ("checkpoint.", "cluster.min_hosts", "cluster.notice")


def is_ended_by_amendments(state: RunState) -> bool:
    """Whether the next step has another spec, data or settings than the live fleet began with."""
    due = state.amendments_through(state.saved)
    if len(due) <= state.followed or not state.start:
        return len(due) != state.followed
    last = due[state.followed - 1] if state.followed else state.start
    before = due[state.followed - 1].settings if state.followed else {}
    for each in due[state.followed :]:
        keys = before.keys() ^ each.settings.keys()
        keys.update(key for key in before if each.settings.get(key) != before[key])
        if (each.spec, each.sources) != (last.spec, last.sources) or each.halts == state.generation:
            return True
        if not all(key.startswith(_OF_THE_LEADER) for key in keys):
            return True
    return False
