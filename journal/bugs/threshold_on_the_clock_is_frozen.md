# A threshold on the clock in `forward` is frozen

**Open** for a branch on the time of day, or one that is taken only for a while.

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** A model that branches once enough time has passed trains its first branch for ever.

**Cause:** Every pass of the trace comes before the threshold, and a clock is no state that a pass changes.

**Fix:** If the code that ran read a clock of `time` or `datetime`, it runs once more as if a year had passed, and is refused if
it then records or computes something else. Refusing every look at a clock would refuse rate-limited logging. Plain shifted readings
would stay in the user's state, so a reading holds the true time, and only computes and compares as the later one. A clock that can't
be put forward, as one that is kept in an attribute, is refused. The pass doesn't see one that another package reads, nor a branch
that is taken only for a while. Nor does it shift a date's parts, such as its hour.

The model tester of these fixes found that logging `timeit.default_timer()`, `date.today()` or a locally imported `datetime` was refused
(`a_timer_that_only_logs_is_refused`). Those are shifted too, and so are the other forms of
`some_branches_on_the_clock_still_pass` but `time.localtime()`. No number of later times shows every branch, and refusing every
comparison with a reading would refuse rate-limited logging.

**Test:** `test_so_is_a_threshold_on_the_clock` and the next three, of which the first is expected to fail, in `tests/nn/test_state.py`, and the last of `tests/models/pytorch/test_check.py`.

**Cost:** Two more passes for such a model, in one of which its rate-limited logging fires. A clock that is kept in an attribute or a
default argument is refused even if it only logs.
