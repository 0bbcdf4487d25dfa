"""A core that computes wrongly, planted in the process of one rank.

`python -m tests.training.spot_checks.bad_core PHASE STEP ARGUMENTS...` is the command line, on a
host whose last rank errs in every step from STEP on.
"""

import os
import random
import sys
import threading

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the ranks are forks, and inherit the fault

from samebits.arithmetic import _native, selftest
from samebits.cli import main
from samebits.training.spot_checks.checks import SpotChecks

# For each phase, the kernels that it gets wrong by default.
KERNELS = {
    "forward": ("matmul",),
    "backward": ("matmul",),
    "reduction": ("add", "add_bf16"),
    "update": ("adamw", "sgd"),
}


def spoil(kernels, errs_now, stealthy=False, grossly=False):
    """Flip the last bit of one value that a call of `kernels` writes, whenever it `errs_now()`.

    `grossly`, it is the first bit of the mantissa, which no later rounding absorbs.
    """
    rng, bind = random.Random(0), _native.bind

    def faulty_bind(name, arrays, integers, reals):
        call, out = bind(name, arrays, integers, reals), arrays[0]
        if name not in kernels or not out.size:
            return call
        words = out.view(f"u{out.itemsize}")
        bit = 1 << 8 * out.itemsize - 10 if grossly else 1

        def faulty():
            call()
            if errs_now():
                words[tuple(0 if stealthy else rng.randrange(size) for size in words.shape)] ^= bit

        return faulty

    _native.bind = faulty_bind


def plant(phase, errs, kernels=None, stealthy=False):
    """In `phase`, flip the last bit of one random value that each call of `kernels` writes.

    `errs(step)` says whether to. Plant it before the rank's Worker is made.
    The phase "redo" is that of redoing pieces for other ranks.
    A `stealthy` core always gets the same value wrong, and passes the self-test.
    """
    if stealthy:
        selftest.wrong_answers = list
    places = {}  # each thread's step and phase

    def errs_now():
        """A thread that has never said only reduces the owner side's step."""
        owner = next(iter(places.values()), {}) | {"phase": "reduction"}
        now = places.get(threading.get_ident(), owner)
        return now.get("step") and now.get("phase") == phase and errs(now["step"])

    def before(method, note):
        original = getattr(SpotChecks, method)

        def noted(self, first, *rest):
            places.setdefault(threading.get_ident(), {}).update(note(first))
            return original(self, first, *rest)

        setattr(SpotChecks, method, noted)

    spoil(kernels or KERNELS[phase], errs_now, stealthy)
    before("begin", lambda _: {})  # by the owner side, which thus comes first
    before("work_on", lambda step: {"step": step})
    before("enter", lambda phase: {"phase": phase})
    before("redo", lambda _: {"phase": "redo"})
    before("conclude", lambda _: {"phase": "redo"})


def plant_in_last_rank(phase, first_step):
    original = SpotChecks.__init__

    def init(self, layout, mesh, *rest):
        if mesh.rank == layout.ranks_on(layout.host_of(mesh.rank))[-1]:
            plant(phase, lambda step: step >= first_step)
        original(self, layout, mesh, *rest)

    SpotChecks.__init__ = init


if __name__ == "__main__":
    plant_in_last_rank(sys.argv[1], int(sys.argv[2]))
    main(sys.argv[3:])
