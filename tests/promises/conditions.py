"""Gives a small job's hosts the conditions of a large one, so that it takes the same code paths."""

import time

LEAF_SECONDS = 0.25
TERMS_A_LEAF = 25


def long_steps(_, leaf_seconds=LEAF_SECONDS):
    """Backward passes take long, but no CPU. So faults land within steps, and each is saved."""
    from samebits.cluster.host import increments
    from samebits.zero.integer.progress import Progress

    begin, seconds = Progress.begin, leaf_seconds / TERMS_A_LEAF

    def begin_slowly(*arguments):
        begin(*arguments)
        time.sleep(seconds)

    Progress.begin = begin_slowly
    increments.SHORTEST_INTERVAL = LEAF_SECONDS / 4


def very_long_steps(file):
    """A step lasts for several heartbeats, so the leader ends some early for a joiner."""
    long_steps(file, 3 * LEAF_SECONDS)


def upload_turns(_):
    """Hosts take turns to upload, as they do when there are over 128."""
    from samebits.cluster.protocol import commit_tracker
    from samebits.store import snapshot

    snapshot.SHARDS_A_JOB = commit_tracker.SHARDS_A_JOB = 1
