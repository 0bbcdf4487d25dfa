"""The small files beside a run's log keep their meaning. If not, fix the code."""

import shutil

import pytest

import samebits
from samebits.store.evidence.children import Notes
from samebits.store.evidence.objections import OBJECTIONS, origin_of
from samebits.store.log.entries import Redone
from samebits.store.log.run_log import RunLog
from samebits.trust.rechecks import Dispute
from tests.frozen import format4
from tests.frozen.known_child import SAVING, SPARED, STORED


@pytest.fixture
def parent(tmp_path):
    return shutil.copytree(STORED, tmp_path / "moved") / "parent"


def test_the_child_names_the_digest_that_it_began_from():
    child = RunLog.open(STORED / "child")
    assert origin_of(child.store, child.state).digest == RunLog.open(STORED / "parent").digest_of(3)


def test_evidence_in_the_parent_reaches_the_child(parent):
    log = RunLog.open(parent)
    assert log.append(Redone(disputed=Dispute(3, "It differed.", (("b-0", "b"),))))
    Notes(log.store).update(log.state)
    shutil.rmtree(parent)
    assert (child := parent.with_name("child")).joinpath(OBJECTIONS).exists()
    assert samebits.verify(child).unproven


def test_a_folder_that_a_sweep_spared_goes_with_the_next(parent):
    assert (parent / SPARED).exists()
    samebits.train_reference(format4.job("increments"), parent, until=4, overrides=SAVING)
    assert not (parent / SPARED).exists()


def test_a_receipt_does_not_vouch_for_an_undecided_step():
    audits = samebits.report(STORED / "parent", receipts=[STORED / "receipt.json"]).audits
    assert audits.receipts[0].receipt.undecided == (3,) and not audits.receipts[0].disputes
    assert [(each.first, each.last) for each in audits.not_recomputed] == [(3, 3)]
