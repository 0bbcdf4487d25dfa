# Counters in a scheduler or an iterator were frozen

**Found by:** a model that tested the fixes to tracing (`tracing/counters_in_library_objects_are_frozen`).

**How it showed:** A loss weight from one of PyTorch's schedulers, or from `itertools.cycle`, kept its first value.

**Cause:** The watch followed only attributes that the user's code names, and no iterator that wraps another.

**Fix:** It follows all attributes of PyTorch's optimizers and schedulers, and what such iterators hold.

**Test:** `tests/nn/test_state.py`.

**Cost:** none.
