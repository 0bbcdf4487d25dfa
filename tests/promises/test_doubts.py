"""The check accepts a refusal for a machine in doubt only while the guide calls for one."""

import math
from types import SimpleNamespace

from tests.promises.voids import OWED, names_only_wrong_increments, spans_of_work_in_doubt

DISPUTE = {"type": "redone", "disputed": {"step": 1, "doubted": ["a", "b"], "authors": ["c"]}}


def train(workers, first, last, generation=1):
    records = [{"step": step} for step in range(first, last + 1)]
    steps = {"type": "steps", "generation": generation, "records": records}
    return {"type": "generation", "workers": list(workers)}, steps


def spans(*entries):
    return list(spans_of_work_in_doubt([DISPUTE, *entries]))


def test_it_lasts_until_a_recheck_has_agreed_with_those_steps():
    agreed = {"type": "redone", "agreed": {"first": 2, "last": 5}}
    assert spans(*train("ac", 2, 5), agreed) == [(2, 3)]
    assert spans(*train("ac", 2, 6), agreed) == [(2, math.inf)]


def test_a_recheck_settles_only_for_the_machines_that_sat_out():
    def recheck(jury):
        agreed = {"type": "redone", "agreed": {"first": 2, "last": 5}}
        return {"type": "generation", "workers": list(jury)}, agreed

    assert spans(*train("ab", 2, 5), *recheck("cd"), *recheck("ac")) == [(2, 4)]
    assert spans(*train("ab", 2, 5), *recheck("ac"), *recheck("bc")) == [(2, 6)]


def test_the_authors_of_a_result_that_stands_are_not_in_doubt():
    assert not spans(*train("cd", 2, 5))
    assert spans({"type": "rewound", "step": 0}, *train("cd", 1, 5))


def test_anothers_bar_or_enough_steps_end_the_doubt():
    bar = {"type": "rewound", "step": 1, "fault": {"hosts": [{"hostname": "b", "confirmed": True}]}}
    assert not spans(bar, *train("ac", 2, 5))
    assert not spans(bar, {"type": "readmitted", "readmitted": ["b"]}, *train("bc", 2, 5))
    assert spans({"type": "readmitted", "readmitted": ["a"]}, *train("a", 2, 5)) == [(3, math.inf)]
    assert spans({"type": "readmitted", "readmitted": ["a"]}, *train("ac", 2, 5))
    assert spans(*train("ac", 1, OWED), *train("ac", OWED + 1, 30, generation=2)) == [(2, 4)]


def test_a_jury_whose_result_was_confirmed_is_not_in_doubt():
    def after(difference):
        disputed = DISPUTE["disputed"] | {"doubted": ["b"], "confirmed": True}
        confirmed = {"type": "redone", "disputed": disputed | {"difference": difference}}
        return spans(confirmed, {"type": "rewound", "step": 0}, *train("ad", 1, 5))

    assert not after(None)
    assert after("a third result")


def test_a_wrong_increment_excuses_no_other_problem():
    saved = {"hash": "0a", "checkpoint": {"step": 4, "generation": 1, "base": [2, 1]}}
    ledger = SimpleNamespace(heads={"0a": {"wrong": 3}})
    history = SimpleNamespace(logged=lambda kind: [saved], ledger=ledger)
    error = "samebits: Found 1 problem in run:\n  step-000000004-gen-000001-sums is damaged.\n"
    assert names_only_wrong_increments(history, {"code": 3, "error": error})
    error += "  Entry 3 is damaged.\n"
    assert not names_only_wrong_increments(history, {"code": 3, "error": error})
