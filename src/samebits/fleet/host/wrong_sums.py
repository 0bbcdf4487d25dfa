"""A total that fails its check, and the test that tells whether its owner is to blame."""

import os

import numpy as np

from samebits.errors import Diverged
from samebits.fleet import coding, hashes
from samebits.fleet.transfers import Frame
from samebits.optim.state_shards import StateShard


class WrongSums(Diverged):
    """The host has added or held sums wrongly, and so may have spoiled earlier updates too.

    A sender's wrong check gives the same, so it is sure only if the host `adds_wrongly` by itself:
    in a test of its own, or with frames that it has tested.
    """

    adds_wrongly = False

    def after_a_test(self) -> "WrongSums":
        """Any core may have noticed the error, so the calling thread adds on each in turn."""
        cores = os.sched_getaffinity(os.getpid())
        for core in cores:
            os.sched_setaffinity(0, [core])
            self.adds_wrongly |= _adds_wrongly()
        os.sched_setaffinity(0, cores)
        return self


def is_sound(frame: Frame, payload: coding.Payload, shard: StateShard) -> bool:
    """Whether each part decodes to sums that have its check."""
    codes = memoryview(payload)
    for part in frame.parts:
        if not shard.rows.start <= part.start <= part.stop <= shard.rows.stop:
            return False
        sums = np.zeros((part.stop - part.start, *shard.shape[1:]), np.int32)
        try:
            coding.add(sums, part.start, [part], codes[: part.size])
        except ValueError:
            return False
        if hashes.of_sums(sums, part.start) != part.sum:
            return False
        codes = codes[part.size :]
    return True


def _adds_wrongly() -> bool:
    """Whether a frame that this host makes for itself spoils a total. It has sums of every size."""
    values = np.random.default_rng(0).integers(-(2**29), 2**29, (30, 4096), np.int32)
    values >>= np.arange(len(values), dtype=np.int32)[:, None]
    (part, code), total = coding.encode(values, 0), values.copy()
    try:
        coding.add(total, 0, [part], code)
    except ValueError:
        return True
    is_checked = hashes.of_sums(total, 0) == 2 * part.sum % 2**32
    return not (is_checked and np.array_equal(total, 2 * values))
