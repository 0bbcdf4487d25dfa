"""The promises of docs/guides/backups.md, as pure tests of a record."""

import json
import math
import re

BITS = ("digest", "loss", "grad_norm", "lr", "tokens_seen")
MISSING = re.compile(r"/checkpoints/(step-(\d+)-gen-(\d+)(-sums)?/\S+) is missing\.$")


def without_what_was_given_up(record):
    """A user who restores a backup gives up what hosts and readers have shown since it began.

    A host that slept through the restore may still print some of that, up to its next generation.
    """
    for end in [event for event in record if event["kind"] == "restored in place"]:
        lines = (e for e in record if e["kind"] == "line" and e["client"] == end["sleeper"])
        starts = (e["at"] for e in lines if re.search('^Generation|"Started"', e["text"]))
        awake = next((at for at in starts if at > end["at"]), math.inf)
        record = [event for event in record if not _was_given_up(event, end, awake)]
    return record


def _was_given_up(event, end, awake):
    if event["at"] < end["since"] or "Traceback" in event.get("text", ""):
        return False
    if event["kind"] == "line" and event["client"] == end["sleeper"]:
        return event["at"] < awake
    is_shown = event["kind"] in ("line", "call")
    return is_shown and event.get("began", event["at"]) < end["at"]


def asks_for_recover(history, call):
    """Whether a copy's first start asked for it, or `verify` missed only what was never copied."""
    if call["code"] != 3 or call["name"] not in ("first start", "first verify"):
        return False
    *_, copy = (fault for fault in history.faults("restore") if fault["at"] <= call["began"])
    if call["name"] == "first start":
        lost = history.entries[copy["entries"] :]
        is_true = any(re.search(why, call["error"]) for entry in lost for why in _causes(entry))
        return is_true and "`samebits recover " in call["error"]
    _, *problems = call["error"].splitlines()
    return bool(problems) and all(_was_never_copied(history, copy, each) for each in problems)


def _causes(entry):
    """Patterns for what a start may say of a log that lacks this entry."""
    match entry["type"]:
        case "amended":
            yield "lacks an amendment"
        case "rewound":
            yield "lacks a (rewind|void)"
        case "saved":
            yield f"ends before the checkpoint of step {entry['checkpoint']['step']},"
        case "retired":
            yield "No whole checkpoint is left"


def _was_never_copied(history, copy, problem):
    """Whether it names a file that the copy never had, of a checkpoint in the copied log."""
    missing = MISSING.search(problem)
    if not missing or missing[1] in copy["files"]:
        return False
    saved = (e["checkpoint"] for e in history.logged("saved") if e["index"] < copy["entries"])
    named = int(missing[2]), int(missing[3]), bool(missing[4])
    return any((each["step"], each["generation"], "base" in each) == named for each in saved)


def steps_lacking(backup):
    """Those whose checkpoints a call of `backup` said that it had missed."""
    said = re.search(r"lacks the checkpoints of steps ([\d, ]+), which the run", backup["error"])
    return set(map(int, said[1].split(", "))) if said else set()


def is_an_outrun_backup(call):
    return (call["name"], call["code"]) == ("backup", 75) and bool(steps_lacking(call))


def found_an_amendment_without_its_step(history, call):
    """backups.md: `backup` gives 75 if a silent job has yet to begin one, and names its step."""
    said = re.search(r"its job is silent, .* --to (\d+)`", call["error"])
    if not said or (call["name"], call["code"]) != ("backup", 75):
        return False
    step, is_open = 0, False
    for entry in history.entries:
        match entry["type"]:
            case "steps":
                step = max(step, entry["records"][-1]["step"])
            case "amended":
                is_open |= entry["after"] is None
            case "generation" | "ended":
                is_open = False
            case "rewound":
                step, is_open = entry["step"], False
        if is_open and step == int(said[1]):
            return True
    return False


def backups(history):
    """The calls of `backup` that left a copy to resume from."""
    calls = (call for call in history.of["call"] if call["name"] == "backup")
    return [call for call in calls if call["code"] == 0 or is_an_outrun_backup(call)]


def _retired_by(history, at):
    """The step and generation of each checkpoint that the run may have retired by that time."""
    entries = (e for e in history.logged("retired") if history.ledger.not_before(e["index"]) <= at)
    return {(c["step"], c["generation"], "base" in c) for e in entries for c in e["checkpoints"]}


def misses_what_outran_a_backup(history, call):
    """Whether `verify` of a backup missed only checkpoints that the run had retired.

    The last `backup` must have named each of them. A restored one may be a killed command's.
    """
    if call["code"] != 3 or call["name"] not in ("backup's verify", "first verify"):
        return False
    missing = [MISSING.search(problem) for problem in call["error"].splitlines()[1:]]
    if not (missing and all(missing)):
        return False
    named = {(int(each[2]), int(each[3]), bool(each[4])) for each in missing}
    if call["name"] == "first verify":
        *_, copy = (fault for fault in history.faults("restore") if fault["at"] <= call["began"])
        may_lack = copy["how"] == "backup"
    else:
        *_, copy = (each for each in backups(history) if each["at"] <= call["began"])
        may_lack = {step for step, *_ in named} <= steps_lacking(copy)
    return may_lack and named <= _retired_by(history, copy["at"])


def a_backup_lacks_only_what_the_run_retired(history):
    """It has its log's last checkpoint, and every earlier one that the run keeps."""
    verifies = [call for call in history.of["call"] if call["name"] == "backup's verify"]
    for call in backups(history):
        verify = next((each for each in verifies if each["began"] >= call["at"]), None)
        if steps_lacking(call) and verify and verify["code"] == 0:
            yield f"`verify` passed the backup at {call['at']:.1f} s, which lacks checkpoints"
        head = history.ledger.heads.get(call["lines"][-1].removeprefix("head "), {"saves": []})
        retired = {step for step, *_ in _retired_by(history, call["at"])}
        if lost := steps_lacking(call) - retired:
            yield f"the backup at {call['at']:.1f} s lacks the kept steps {sorted(lost)}"
        last = max((each["step"] for each in head["saves"]), default=None)
        if last and not call["lines"][0].endswith(f"the last of step {last}."):
            yield f"the backup at {call['at']:.1f} s lacks its last checkpoint, of step {last}"


def a_backup_is_the_run_at_one_moment(history):
    """It ends at an entry of the run's log, and at none that is older than the command."""
    places = {entry["hash"]: entry["index"] for entry in history.entries}
    for call in backups(history):
        head = call["lines"][-1].removeprefix("head ")
        if head not in places:
            yield f"the backup at {call['at']:.1f} s has a head that the run's log lacks"
        elif history.ledger.not_after(places[head] + 1) < call["began"]:
            yield f"the backup at {call['at']:.1f} s lacks entry {places[head] + 1}"


def a_restored_run_goes_on_to_the_same_bits(history):
    """A backup needs no `recover`. Any other copy then has every amendment that the run had."""
    for fault, end in zip(history.faults("restore"), history.of["restored"], strict=False):
        calls = {c["name"]: c for c in history.of["call"] if fault["at"] < c["began"] < end["at"]}
        where, rows = f"the copy at {fault['at']:.1f} s", calls["restored log"]["lines"]
        rows = [json.loads(row) for row in rows]
        if not rows or rows[-1]["step"] != end["until"]:
            yield f"{where} didn't end at step {end['until']}"
        verify = calls.get("first verify")
        was_outrun = verify and misses_what_outran_a_backup(history, verify)
        if end["how"] == "backup" and "recover" in calls and not was_outrun:
            yield f"{where} was a backup, and needed `recover`"
        had = [reason for reason, _ in end["amendments"]]
        lacking = [after for reason, after in end["due"] if reason not in had]
        if lacking and end["how"] != "backup":
            yield f"{where} has the amendments {end['amendments']}, not {end['due']}"
        for row in (row for row in rows if all(row["step"] <= after for after in lacking)):
            if any(row[name] != history.reference[row["step"]][name] for name in BITS):
                yield f"{where} has other bits for step {row['step']}"
                break


PROMISES = [
    a_backup_is_the_run_at_one_moment,
    a_backup_lacks_only_what_the_run_retired,
    a_restored_run_goes_on_to_the_same_bits,
]
