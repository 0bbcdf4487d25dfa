"""protocol.md: why a job makes an interim save. No other may escape `checkpoint.keep` that way."""

import tomllib

LONG_PASS = 5.0  # seconds
UNSAVED_GENERATIONS = 3
WATCHDOG = 600.0  # seconds, by default
LAST_STEPS = 2  # that ranks may take once they have been told to stop


def has_a_cause(history, entry):
    """Whether the record shows why that save is interim, in a job that has no chain to shorten."""
    save, before = entry["checkpoint"], history.entries[: entry["index"]]
    start = [each for each in before if each["type"] == "generation"][-1]
    periods = [history.job["keep_every"]]
    if not any("checkpoint.every" in fault["change"] for fault in history.faults("amend")):
        periods.append(start.get("settings", {}).get("checkpoint.every"))
    if any(period and save["step"] % period == 0 for period in periods):
        return False  # The user asked for it.
    return (
        precedes_a_long_pass(history, start, entry)
        or redoes_unsaved_steps(before)
        or rescues_a_stop(history, start, entry)
        or follows_a_long_callback(history, start, entry)
    )


def precedes_a_long_pass(history, start, entry):
    """A generation that has just begun can have timed no long pass or step."""
    every = tomllib.loads(history.job["config"]).get("eval", {}).get("every")
    seconds = history.ledger.not_after(entry["index"]) - history.ledger.not_before(start["index"])
    return bool(every) and (entry["checkpoint"]["step"] + 1) % every == 0 and seconds > LONG_PASS


def redoes_unsaved_steps(entries):
    """Whether the last save is still behind the steps that several generations in a row lost."""
    highest = lost = saved = 0
    for entry in entries:
        match entry["type"]:
            case "steps":
                highest = max(highest, entry["records"][-1]["step"])
            case "saved":
                saved = entry["checkpoint"]["step"]
            case "generation":
                saved = (entry["checkpoint"] or {"step": 0})["step"]
                setbacks = entry.get("setbacks", {})
                if max(setbacks.get("unsaved", 0), setbacks.get("lost", 0)) >= UNSAVED_GENERATIONS:
                    lost = highest
    return saved < lost


def rescues_a_stop(history, start, entry):
    """Whether a leaver was waiting, and the generation ended about there."""
    if not ends_there(history, start, entry):
        return False
    began = history.ledger.not_before(start["index"])
    gone = {end["client"] for end in history.of["exit"] if end["at"] < began}
    return any(
        fault["at"] < history.ledger.not_after(entry["index"]) and fault["client"] not in gone
        for fault in history.faults("SIGTERM", "SIGINT", "notice")
    )


def follows_a_long_callback(history, start, entry):
    """Whether a fed job stood for over its watchdog's time, and the generation ended there."""
    if not (history.is_fed and ends_there(history, start, entry)):
        return False
    earlier = entry["checkpoint"]["step"] - LAST_STEPS
    moves = [x for x in steps_of(history, start) if x["records"][-1]["step"] <= earlier]
    moved = history.ledger.not_before([start, *moves][-1]["index"])
    watchdog = start.get("settings", {}).get("cluster.watchdog", WATCHDOG)
    return history.ledger.not_after(entry["index"]) - moved > watchdog


def ends_there(history, start, entry):
    last = steps_of(history, start)[-1]["records"][-1]["step"]
    return last <= entry["checkpoint"]["step"] + LAST_STEPS


def steps_of(history, start):
    return [each for each in history.logged("steps") if each["generation"] == start["number"]]
