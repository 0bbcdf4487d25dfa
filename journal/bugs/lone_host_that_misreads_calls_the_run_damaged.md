# A lone host that misreads calls a sound run damaged

**Open, with no possible fix.**

**Found by:** the model that checked [the replaced fault tests](../replaced-fault-tests.md). It is K44, and has no script.

**How it shows:** The host ends with code 3.

**Cause:** It gets wrong bytes at every read. Damaged files would give it the very same answers, and it has no second reader.

**What was done:** Nothing is retired or deleted, and the error first advises `verify` on another machine. A second host overrules it. Among others, a host that reads nothing stays unnamed, but does no harm until it reads, and every read is checked.

The host could write a file of its own and read that back. But a stale cache or one bad path spoils only old files, so a pass would prove nothing, and the advice would stay the same.

**Test:** An expected failure in `tests/cluster/test_open_limits.py`.
