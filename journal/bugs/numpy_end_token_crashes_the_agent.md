# An end token of NumPy's crashed the agent

**Found by** a tester of the connectors, a model: `connectors/numpy_end_token_crashes_the_agent`.

**How it showed.** `Tokens(documents=np.uint16(2))` ended `train` with a traceback. Release 0.3.0 trained it.

**Cause.** A script's run now records its end token, and JSON has no such type.

**Fix.** It is made an `int`.

**Test.** `tests/data/test_scored_rows.py`: `test_an_end_token_may_be_numpys`.

**Cost.** None.
