"""Runs that an earlier release began, with a job that no new run may have."""

from unittest.mock import patch

import pytest

import samebits


def assert_only_resumes(job, run, refusal):
    """`job` has two steps."""
    with pytest.raises(samebits.Refused, match=refusal):
        samebits.train_reference(job, run)
    with patch.object(samebits.Job, "require_fit_for_a_new_run"):
        samebits.train_reference(job, run, until=1)
    assert samebits.train_reference(job, run).step == 2
    assert samebits.replay(run, job=job, plain=True).equal == 2
