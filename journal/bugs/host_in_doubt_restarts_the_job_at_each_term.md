# A host in doubt restarted a sound job at the end of each term

**Found by:** a lead of a model tester of the spot checks. It has no script.

**How it showed:** In the simulator, the ranks saved and restarted each time that the host's quarantine ended, only to leave it out again.

**Cause:** Any member that was neither planned nor in quarantine counted as joining.

**Fix:** Its term is renewed while too few hosts can judge it.

**Test:** `tests/cluster/protocol/test_wrong_hosts.py`: `test_the_end_of_its_term_restarts_the_ranks_only_if_it_can_be_judged`.

**Cost:** None. Its first arrival still costs a restart, and so does the end of a term in which it was started again.
