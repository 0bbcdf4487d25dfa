"""What a run's traces say that each host did, for the record."""

from itertools import groupby

from samebits.store import open_store
from samebits.store.traces import Traces

# How the names of the messages begin that show a mechanism at work.
MESSAGES = {"held": "blocks 0", "muon": "direction"}


def traced(url, first=0):
    """A row for each host in each step. A fault may have left it with only some ranks' traces."""
    traces, rows = Traces(open_store(url), first, None), []
    passed = set()  # A step's passes may be in the trace of the load before it.
    for place, ranks in groupby(traces, lambda t: (t.generation, t.step, t.host)):
        recordings = [rank.recording for rank in ranks]
        sent = {name for each in recordings for name in each.transfers.get("send", ())}
        row = dict(zip(("generation", "step", "host"), place, strict=True))
        row |= {key: any(n.startswith(name) for n in sent) for key, name in MESSAGES.items()}
        row["helping"] = any("helping" in each.seconds for each in recordings)
        passes = [event for each in recordings for event in each.events if event.name == "forward"]
        passed |= {(row["generation"], event.details["step"], row["host"]) for event in passes}
        row["forward"] = place in passed
        rows.append(row | {"ranks": len(recordings)})
    return rows
