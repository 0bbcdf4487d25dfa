"""A run in which 0.2.0 skipped steps for a hidden NaN replays. If it fails, fix the code."""

import pytest
from msgspec.structs import replace

import samebits
from samebits.compat.old_skips import OldSkips
from samebits.reference.trainer import Reference
from tests.frozen.hidden_nan import STORED, data, job


def skipped():
    return tuple(each.step for each in samebits.committed_steps(STORED) if each.skipped)


@pytest.mark.parametrize(
    "options", [{"ranks": 2}, {"plain": True}, {"ranks": 2, "hosts": 2}], ids=str
)
def test_it_replays_and_the_receipt_names_those_steps(options):
    found = samebits.replay(STORED, data=data(), **options)
    assert (found.ok, found.equal) == (True, 8)
    assert found.followed_skips == skipped() != ()


def test_a_stored_receipt_that_names_them_still_counts():
    """Release 0.4.0's plain replay wrote it."""
    receipt = STORED.with_name("hidden_nan_receipt.json")
    audits = samebits.report(STORED, receipts=[receipt]).audits
    assert audits.receipts[0].receipt.followed_skips == skipped() and not audits.not_recomputed


def test_it_replays_from_a_checkpoint():
    assert samebits.replay(STORED, 5, job=job(), ranks=1).ok


def test_such_a_step_can_be_inspected():
    assert samebits.inspect(STORED, skipped()[-1], data=data(), ranks=1).loss is not None


def test_an_old_skip_without_such_a_key_still_differs():
    first = replace(samebits.committed_steps(STORED)[skipped()[0] - 1], step=1)
    old = OldSkips(job(padding=0.0), {1: first})
    assert old.as_then(Reference(old.job).step()).grad_norm is not None


def test_a_skip_of_a_later_release_is_not_followed():
    logged = replace(samebits.committed_steps(STORED)[skipped()[0] - 1], rows=(4,))
    assert OldSkips(job(), {logged.step: logged}).job.spec == job().spec
