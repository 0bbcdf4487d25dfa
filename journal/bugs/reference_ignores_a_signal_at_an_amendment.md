# `reference` ignored a signal at an amendment

**Found by** the independent check of the promises, a model: `history/reference_ignores_a_signal_at_an_amendment`.

**How it showed.** SIGTERM or Ctrl-C between two generations was dropped, and SIGHUP was ignored from then on.

**Cause.** The handlers were set for each generation, and the command ignores signals once its job's handlers are gone.

**Fix.** They are set once, around all generations.

**Test.** `tests/api/test_late_signal.py`: `test_the_reference_takes_a_signal_between_two_generations`.

**Cost.** None.
