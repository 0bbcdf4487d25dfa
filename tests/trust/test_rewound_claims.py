"""What a rewind does to an export or a receipt of the steps that it gives up."""

import pytest
from msgspec.structs import replace

import samebits
from samebits.audit.inputs import Difference
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job
from tests.store.restores.test_catching_up import void_after_step_4


@pytest.fixture
def run(tmp_path):
    for until in 4, 5, 6:
        samebits.train_reference(small_job(), tmp_path / "run", until=until)
    return tmp_path / "run"


@pytest.mark.parametrize("by", ["a user", "a wrong result"])
def test_an_export_is_accused_only_if_its_step_was_wrong(run, tmp_path, by):
    samebits.export(run, tmp_path / "out")
    if by == "a user":
        samebits.rewind(run, 4)
    else:
        void_after_step_4(run)
    found = samebits.verify_export(tmp_path / "out", run)
    assert not found.ok and bool(found.problems) == (by == "a wrong result")


def test_a_receipt_of_a_step_with_no_record_disputes_until_that_is_rewound(run):
    steps = [record for record in RunLog.open(run).history() if isinstance(record.entry, Steps)]
    (run / entry_name(steps[-2].index)).unlink()
    samebits.skip_damaged(run)
    equal = samebits.replay(run, 1, 4, plain=True)
    receipt = replace(equal, last=6, result="differs", difference=Difference("state", 5, ""))

    def disputes():
        return samebits.report(run, receipts=[receipt]).audits.receipts[0].disputes

    assert disputes()
    samebits.prune(run, [5])
    assert disputes()
    samebits.rewind(run, 4)
    assert not disputes()
    samebits.train_reference(small_job(), run, until=5)
    assert disputes()


@pytest.mark.parametrize("amended", [False, True])
def test_a_redo_with_other_bits_accuses_it_unless_it_was_amended(run, tmp_path, amended):
    samebits.export(run, tmp_path / "out", step=5)
    other = replace(samebits.committed_steps(run)[4], digest="ab" * 32)
    samebits.rewind(run, 4)
    if amended:
        samebits.amend(run, {"optimizer.lr": 0.5})
    log = RunLog.open(run)
    log.append(Generation(4, "a", (), log.state.latest))
    log.append(Steps(4, (other,)))
    assert bool(samebits.verify_export(tmp_path / "out", run).problems) != amended
