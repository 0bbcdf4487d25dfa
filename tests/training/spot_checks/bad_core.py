"""A core that computes wrongly, planted in the process of one rank."""

import random
import threading

from samebits.arithmetic import _native
from samebits.training.spot_checks.checks import SpotChecks

# For each phase, the kernels that it gets wrong by default.
KERNELS = {
    "forward": ("matmul",),
    "backward": ("matmul",),
    "reduction": ("add", "add_bf16"),
    "update": ("adamw", "sgd"),
}


def plant(phase, errs, kernels=None):
    """In `phase`, flip the last bit of one random value that each call of `kernels` writes.

    `errs(step)` says whether to. Plant it before the rank's Worker is made, or before ranks fork.
    The phase "redo" is that of redoing pieces for other ranks.
    """
    now, rng, bind = {"step": 0, "phase": None, "thread": None}, random.Random(0), _native.bind

    def faulty_bind(name, arrays, integers, reals):
        call, out = bind(name, arrays, integers, reals), arrays[0]
        if name not in (kernels or KERNELS[phase]) or not out.size:
            return call
        words = out.view(f"u{out.itemsize}")

        def faulty():
            call()
            ours = now["phase"] if threading.get_ident() == now["thread"] else "reduction"
            if now["step"] and ours == phase and errs(now["step"]):
                words[tuple(map(rng.randrange, words.shape))] ^= 1

        return faulty

    def before(method, note):
        original = getattr(SpotChecks, method)

        def noted(self, first, *rest):
            now.update(note(first), thread=threading.get_ident())
            return original(self, first, *rest)

        setattr(SpotChecks, method, noted)

    _native.bind = faulty_bind
    before("begin", lambda step: {"step": step})
    before("enter", lambda phase: {"phase": phase})
    before("redo", lambda _: {"phase": "redo"})
    before("conclude", lambda _: {"phase": "redo"})
