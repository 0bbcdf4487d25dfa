"""Replicas get leaves by their measured speeds. These keep a machine's load out of that."""

import time
from contextlib import contextmanager
from unittest.mock import patch

from samebits.layout.dispatch import Dispatcher
from samebits.layout.routing import Router
from samebits.system import stopwatch


@contextmanager
def even_claims():
    """Ranks that are forked in here ignore speeds, and leave a leaf of each step for every replica.

    Otherwise one that seemed slow for a moment may sit out whole steps.
    """
    claimers = {}  # by step, of its present try

    def others_yet_to_claim(dispatcher, replica, step, *_):
        if step not in dispatcher._given and step not in dispatcher._left:
            claimers[step] = set()
        claimers[step].add(replica)
        return len(dispatcher._notice) - len(claimers[step])

    with (
        patch.object(Dispatcher, "_others_finish", others_yet_to_claim),
        patch.object(Router, "report", lambda *_: None),
    ):
        yield


def set_leaf_seconds(worker, seconds):
    """A rank sleeps so long for each leaf, and its stopwatch counts hardly anything else."""
    batch, now = worker.job.batch, 0.0

    def advance(by=1e-6):
        nonlocal now
        now += by
        return now

    def slowly(step, leaves):
        time.sleep(seconds)
        advance(seconds)
        return batch(step, leaves)

    worker.job.batch, stopwatch.perf_counter = slowly, advance
