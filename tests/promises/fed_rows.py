"""The promises of docs/guides/feeds.md, as pure tests of a record."""


def _calls(history):
    calls = (call for event in history.of["fed"] for call in event["calls"])
    return {(call["step"], call["number"]): call for call in calls}


def _call_of(record):
    return record["step"], round(record["metrics"]["train/call"])


def steps_have_the_rows_that_the_function_returned(history):
    """For that very step, from that step's weights, and since any rewind that took the step."""
    if not history.is_fed:
        return
    calls, standing, rewound = _calls(history), {}, set()
    for entry in history.entries:
        if entry["type"] == "rewound":
            rewound |= {standing.pop(step) for step in list(standing) if step > entry["step"]}
        for record in entry.get("records", ()):
            step, call = record["step"], _call_of(record)
            if call not in calls or call in rewound:
                yield f"step {step} has rows that the function didn't return for it"
            if standing.setdefault(step, call) != call:
                yield f"step {step} was redone with other rows"
            if record["metrics"]["train/off_policy"]:
                yield f"the rows of step {step} were sampled from other weights"
    for event in history.of["fed"]:
        due = [calls.get(standing[step], {}).get("hash") for step in sorted(standing)]
        if event["stored"] != due:
            yield "the stored rows are not those that the function returned"
    if not history.calls("whole replay"):
        yield "the run wasn't replayed without its function"


def a_committed_step_is_never_asked_for(history):
    """A deposed leader's ranks may still ask. So only rounds with no pause, cut or outage count."""
    ledger, firsts = history.ledger, {}
    unsure = history.faults("SIGSTOP", "cut", "store", "rewind")
    unsure = [(fault["at"], history.after(fault["at"], "recovered")) for fault in unsure]
    for entry in history.entries:
        if entry["type"] == "rewound":
            firsts = {step: at for step, at in firsts.items() if step <= entry["step"]}
        for record in entry.get("records", ()):
            firsts.setdefault(record["step"], ledger.not_after(entry["index"]))
    for (step, _), call in _calls(history).items():
        is_sure = not any(first <= call["began"] <= last for first, last in unsure)
        if is_sure and step in firsts and call["began"] > firsts[step]:
            yield f"the function was called at {call['began']:.1f} s for the committed step {step}"


PROMISES = [steps_have_the_rows_that_the_function_returned, a_committed_step_is_never_asked_for]
