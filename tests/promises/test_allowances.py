"""The check allows a revived checkpoint, or a full save for a lost shard, only as documented."""

from collections import defaultdict
from types import SimpleNamespace

from tests.promises import check

SHARD = "checkpoints/step-000000005-gen-000001-sums/a.shard"


def checkpoint(step, **more):
    return {"step": step, "generation": 1} | more


def saved(step, **more):
    return {"type": "saved", "checkpoint": checkpoint(step, **more)}


def history_of(entries, damaged=(), said=""):
    entries = [entry | {"index": n, "hash": n} for n, entry in enumerate(entries)]
    return SimpleNamespace(
        entries=entries,
        logged=lambda kind: [entry for entry in entries if entry["type"] == kind],
        job={"keep_every": 1000, "keep": 2},
        faults=lambda name: [],
        of=defaultdict(list, line=[{"at": 0, "text": said}]),
        damaged={(1, step, False): {} for step in damaged},
        ledger=SimpleNamespace(heads=defaultdict(lambda: {"wrong": None}), not_after=lambda _: 1),
    )


def may_resume(step, damaged, *between, revived=True):
    retired = {"type": "retired", "checkpoints": [checkpoint(4)]}
    start = {"type": "generation", "checkpoint": checkpoint(step), "revived": revived}
    history = history_of([*map(saved, (2, 4, 8, 12)), retired, *between, start], damaged)
    return not any(check.resumes_use_the_last_sound_checkpoint(history))


def test_a_checkpoint_is_revived_only_if_it_was_retired_and_no_kept_one_is_sound():
    assert may_resume(4, [2, 8, 12])
    assert not may_resume(4, [2, 12]) and not may_resume(4, [8, 12])
    assert not may_resume(4, [2, 8, 12], revived=False)
    assert not may_resume(3, [2, 8, 12])
    assert not may_resume(4, [2, 8, 12], {"type": "rewound", "step": 3})


def test_only_a_prompt_full_save_makes_up_for_a_lost_shard_that_was_named():
    def makes_up(*saves, said=SHARD, deadline=2):
        return check.a_full_save_made_up_for(history_of(saves, said=said), SHARD, deadline)

    assert makes_up(saved(6))
    assert not makes_up(saved(6), said="") and not makes_up(saved(6), deadline=0)
    assert not makes_up(saved(6, base=[4, 1]), saved(7))
    assert not makes_up(saved(6, generation=2)) and not makes_up(saved(4))
