"""A working copy changes in the midst of a leaf, and its host is lost before the leaf's last check.

So only the partial checks can keep spoilt frames out of the totals.
"""

import os
import time
from itertools import count
from pathlib import Path

import pytest

from tests.cluster.real import kill, session
from tests.fleet.conftest import run  # noqa: F401
from tests.promises.bad import environment, illness

CALL_SECONDS = 0.03  # so that frames are checked and sent between two calls


def flip_a_weight(file):
    """Just before the leaf's call whose number is in the file, among those that read weights."""
    from samebits.fleet.compute.rank import ComputeRank
    from samebits.fleet.host import weights
    from samebits.runtime.weights import ReadCounts

    def vanish(how):
        Path(file).write_text(how)
        kill(*sorted(session(os.getsid(0)), key=os.getpid().__eq__))

    def run_leaf(rank, order, real=ComputeRank._run):
        due = order.is_last and illness(file)  # Only that leaf of a parcel makes frames.
        leaf.update(copy=rank._copies[order.copy], calls=count(), due=due)
        result = real(rank, order)
        if result and leaf["due"]:
            time.sleep(10 * CALL_SECONDS)
            vanish("unseen" if illness(file) == "flipped" else "past the last call")
        return result

    def around(reads, call, names, real=ReadCounts.around):
        def slow_call():
            time.sleep(CALL_SECONDS)
            if str(next(leaf["calls"])) == leaf["due"]:
                Path(file).write_text("flipped")
                values = leaf["copy"].weights[min(names)].reshape(-1)
                values.view("u1").reshape(values.size, -1)[:: max(values.size // 7, 1), -1] ^= 2
            counted()

        counted = real(reads, call, names)
        return slow_call if names else counted

    def check(*arguments, real=weights._check):
        try:
            real(*arguments)
        except Exception:
            vanish("seen")  # or its report would have every total dropped

    leaf, ComputeRank._run, ReadCounts.around, weights._check = {}, run_leaf, around, check


def flip_before_each(run, calls):  # noqa: F811
    """Yields what came of each flip. Every victim has a machine of its own."""

    def join(name):
        planted = environment(run.trap(name), "flip_a_weight", __name__)
        return run.join(1, prefix=("env", f"NODE_NAME={name}", *planted))

    run.shape(spool_bytes=20_000)
    stayer = join("stayer")
    for call in calls:
        victim, file = join(f"victim{call}"), run.trap(f"victim{call}")
        run.works_on([stayer, victim])
        file.write_text(str(call))
        victim.wait()
        run.takes_steps()
        yield illness(file)


@pytest.mark.slow
def test_a_flip_before_a_backward_call_changes_no_step(run):  # noqa: F811
    """The frames of these weights are already checked, so only the count of reads shows it."""
    assert list(flip_before_each(run, [13])) == ["seen"]
    run.check()
