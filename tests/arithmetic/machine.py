"""This processor's instruction sets, for the names of tests."""

from samebits.arithmetic import _native, kernels

# The kernels rank them by a timing, but all of pytest's workers must collect one list of tests.
INSTRUCTION_SETS = tuple(
    isa for isa in _native.instruction_sets() if isa in kernels.instruction_sets()
)
