# Sweeps fell behind a job that saves often

**Found by:** storm 10108, whose job saves several times a second. It filled its disk of 1 GB after 1,365 saves, of which 71 were kept.

**How it showed:** That record was lost, so we ran the storm again and counted folders every 5 s. Garbage stayed under 5 folders for four minutes, and then grew to 67 in two more. It didn't fill the disk, so what follows is the likely cause of that failure.

**Causes:** Two readings of the log were repeated, and each grew with the run.

- A generation's first sweep proves of each retired folder that this log saved it. It read from that entry to the end for each folder, which took 0.35 s for one that was 200 saves old. So its time grew with the square of the backlog, while the job added to that.
- After any change of evidence, a sweep first tells the run's forks. It read the whole log for each, and the storm makes a fork after every void.

[Voids' marks](void_mark_looks_like_a_restore.md) held 19 of those 67 folders back too.

We first suspected chains that are held for a dispute, but that job saves no sums. We found the second cause only after fixing the first: the storm passed, but garbage still reached 52 folders, and a stack dump showed why.

**Fix:** One pass over the log serves all folders, and one serves all forks.

**Tests:** `test_a_sweep_that_has_fallen_behind_reads_the_log_only_once` in `tests/store/test_sweep.py`, and `test_a_job_reads_its_log_once_to_tell_all_its_forks` in `tests/audit/test_parents.py`.

**Cost:** None.
