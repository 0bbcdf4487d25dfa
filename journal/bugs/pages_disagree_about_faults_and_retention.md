# Pages disagree about faults and retention

**Found by:** the model that listed the promises of 0.5.0.

**How it showed:** Ten pairs of pages differed: on the steps that a fault costs, on what code 4 voids, on the codes with which one host can end a job, on outages, memory, retention, what a new host needs, frozen weights and bars. One had half a sentence.

**Cause:** A summary on one page had left out an exception that another states.

**Fix:** The fixes for outages and memory rewrote theirs. Each other summary now has its exception. The half sentence is gone, since the same guide says it whole.

**Test:** None: no behaviour changed.

**Cost:** None.
