# Counters in some containers of the standard library were frozen

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** A `forward` that counted in a `threading.local`, `UserDict`, `UserList`, `ChainMap`, `ContextVar`,
`bytearray` or the environment was accepted.

**Cause:** The watch followed built-in containers, and attributes that the user's code names in an ordinary `__dict__`.

**Fix:** It follows these too.

**Test:** `tests/nn/test_state.py`.

**Cost:** none.
