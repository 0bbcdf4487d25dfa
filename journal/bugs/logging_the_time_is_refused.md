# A `forward` that only logged the time was refused

**Found by:** a model tester of the fixes to models (`a_timer_that_only_logs_is_refused`, and a lead with no script). Release 0.3.0 accepted it.

**How it showed:** A job was refused if `forward` kept its clock in an attribute or a default, or wrote a date to SQLite or YAML.

**Cause:** [The search for a branch on the time](threshold_on_the_clock_is_frozen.md) refused whatever it couldn't follow. It replaced
only the clocks of modules and globals. Its readings are subclasses, which those libraries don't find in their tables, and it took any
error for a deadline.

**Fix:** Only a difference, or an error that the model raises itself, is a refusal. Clocks are replaced in whatever the code can reach. A reading's
class is equal to the plain one, so tables by class find it. If a library still fails on it, a plain pass follows, which leaves the log whole.

**Test:** `tests/nn/test_clocks.py`.

**Cost:** A branch on the time isn't seen if it comes after such a failure, as in `marshal`, or reads a clock that a list or a `partial` holds.
