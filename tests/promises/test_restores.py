"""The check excuses a mixed copy's `verify` only for checkpoint files that were never copied."""

from types import SimpleNamespace

import pytest

from tests.promises.restores import asks_for_recover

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
