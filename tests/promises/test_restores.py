"""The check excuses a copy's `verify` only for checkpoint files that were never copied."""

from types import SimpleNamespace

import pytest

from tests.promises.restores import (
    a_backup_lacks_only_what_the_run_retired,
    asks_for_recover,
    found_an_amendment_without_its_step,
    misses_what_outran_a_backup,
)

OLD, NEW = (f"copy/checkpoints/step-00000000{step}-gen-000001" for step in (4, 8))
UNCOPIED = f"The shard {OLD}/rank-00000-000.shard is missing."


def is_excused(*problems):
    saves = [{"index": step, "checkpoint": {"step": step, "generation": 1}} for step in (4, 8)]
    copy = {"at": 1, "entries": 8, "files": ["step-000000004-gen-000001/manifest.json"]}
    history = SimpleNamespace(faults=lambda name: [copy], logged=lambda kind: saves)
    error = "\n  ".join(["samebits: Found problems in copy:", *problems]) + "\n"
    call = {"name": "first verify", "code": 3, "began": 2, "error": error}
    return asks_for_recover(history, call)


@pytest.mark.parametrize(
    "problem",
    [
        f"{OLD}/manifest.json is missing.",  # It was copied, so the start has lost it.
        f"{NEW}/manifest.json is missing.",
        f"{OLD}-sums/manifest.json is missing.",
        "copy/specs/0a.json is missing.",
        "The log entry copy/log/000000/000000003.json is missing.",
        f"The shard {OLD}/rank-00001-000.shard is damaged: block 3 fails its checksum.",
    ],
)
def test_no_other_problem_is_excused_even_beside_such_a_file(problem):
    assert is_excused(UNCOPIED)
    assert not is_excused(problem) and not is_excused(UNCOPIED, problem)


def after_a_backup(lacking, last=8, verify_code=3):
    """The run has retired step 4, and keeps step 8."""
    saves = [{"step": step, "generation": 1} for step in (4, 8)]
    lines = [f"The backup has 1 checkpoint, the last of step {last}.", "head 0a"]
    error = "".join(f"lacks the checkpoints of steps {step}, which the run" for step in lacking)
    backup = {"name": "backup", "code": 75 * bool(lacking), "at": 1, "lines": lines, "error": error}
    return SimpleNamespace(
        of={"call": [backup, {"name": "backup's verify", "code": verify_code, "began": 2}]},
        logged=lambda kind: [{"index": 9, "checkpoints": saves[:1]}],
        ledger=SimpleNamespace(not_before=lambda index: 0, heads={"0a": {"saves": saves}}),
    )


def test_a_backup_may_lack_only_a_retired_checkpoint_and_must_say_so():
    def may_miss(history, *problems):
        error = "\n  ".join(["samebits: Found problems in copy:", *problems])
        call = {"name": "backup's verify", "code": 3, "began": 2, "error": error}
        return misses_what_outran_a_backup(history, call)

    assert may_miss(after_a_backup([4]), UNCOPIED)
    assert not may_miss(after_a_backup([]), UNCOPIED)
    assert not may_miss(after_a_backup([6]), UNCOPIED)
    assert any(a_backup_lacks_only_what_the_run_retired(after_a_backup([4], verify_code=0)))
    assert not may_miss(after_a_backup([4]), UNCOPIED, f"{NEW}/manifest.json is missing.")
    assert not may_miss(after_a_backup([4]), UNCOPIED, "copy/specs/0a.json is missing.")
    assert not any(a_backup_lacks_only_what_the_run_retired(after_a_backup([4])))
    assert any(a_backup_lacks_only_what_the_run_retired(after_a_backup([8])))
    assert any(a_backup_lacks_only_what_the_run_retired(after_a_backup([], last=4)))


def test_a_start_may_ask_for_recover_only_for_what_the_copied_log_lacks():
    def asks(error):
        entries = [{"type": "rewound"}, {"type": "amended"}]
        history = SimpleNamespace(faults=lambda name: [{"at": 1, "entries": 1}], entries=entries)
        call = {"name": "first start", "code": 3, "began": 2, "error": error}
        return asks_for_recover(history, call)

    assert asks("The log lacks an amendment. Run `samebits recover copy`.")
    assert not asks("The log lacks a rewind. Run `samebits recover copy`.")
    assert not asks("The log lacks an amendment, and is unrecoverable.")


@pytest.mark.parametrize("step", range(1, 5))
def test_a_backup_may_blame_a_silent_job_only_while_an_amendment_has_no_step(step):
    entries = [{"type": "steps", "records": [{"step": each}]} for each in range(1, 5)]
    entries[3:3] = [{"type": "generation"}]
    entries[2:2] = [{"type": "amended", "after": None}]
    error = f"its job is silent, and so on, or after `samebits rewind run --to {step}`"
    call = {"name": "backup", "code": 75, "error": error}
    is_excused = found_an_amendment_without_its_step(SimpleNamespace(entries=entries), call)
    assert is_excused == (step in (2, 3))
