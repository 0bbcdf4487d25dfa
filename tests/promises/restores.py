"""The promises of docs/guides/backups.md, as pure tests of a record."""

import json
import re

BITS = ("digest", "loss", "grad_norm", "lr", "tokens_seen")


def asks_for_recover(history, call):
    """Whether a copy's first start asked for it, or `verify` missed only what was never copied."""
    if call["code"] != 3 or call["name"] not in ("first start", "first verify"):
        return False
    if call["name"] == "first start":
        return "recover" in call["error"]
    *_, copy = (fault for fault in history.faults("restore") if fault["at"] <= call["began"])
    _, *problems = call["error"].splitlines()
    return bool(problems) and all(_was_never_copied(history, copy, each) for each in problems)


def _was_never_copied(history, copy, problem):
    """Whether it names a file that the copy never had, of a checkpoint in the copied log."""
    missing = re.search(r"/checkpoints/(step-(\d+)-gen-(\d+)(-sums)?/\S+) is missing\.$", problem)
    if not missing or missing[1] in copy["files"]:
        return False
    saved = (e["checkpoint"] for e in history.logged("saved") if e["index"] < copy["entries"])
    named = int(missing[2]), int(missing[3]), bool(missing[4])
    return any((each["step"], each["generation"], "base" in each) == named for each in saved)


def a_backup_is_the_run_at_one_moment(history):
    """It ends at an entry of the run's log, and at none that is older than the command."""
    places = {entry["hash"]: entry["index"] for entry in history.entries}
    for call in history.calls("backup"):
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
        if end["how"] == "backup" and "recover" in calls:
            yield f"{where} was a backup, and needed `recover`"
        had = [reason for reason, _ in end["amendments"]]
        lacking = [after for reason, after in end["due"] if reason not in had]
        if lacking and end["how"] != "backup":
            yield f"{where} has the amendments {end['amendments']}, not {end['due']}"
        for row in (row for row in rows if all(row["step"] <= after for after in lacking)):
            if any(row[name] != history.reference[row["step"]][name] for name in BITS):
                yield f"{where} has other bits for step {row['step']}"
                break


PROMISES = [a_backup_is_the_run_at_one_moment, a_restored_run_goes_on_to_the_same_bits]
