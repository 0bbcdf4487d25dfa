# The stored bug scripts on 0.7.0

A model that had not written the fixes ran them at 6ba344c6, up to 20 at a time on seven cores of a crowded machine. None showed a regression.
Their models are tiny, so they should all take lockstep. They are no evidence about the fleet's step.

| Scripts for the bugs of | All | Passed | Failed | No scene | Not run |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 31 | 28 | 1 | 2 | 0 |
| 0.5.0 | 226 | 213 | 2 | 11 | 0 |
| 0.3.0 | 165 | 155 | 5 | 1 | 4 |

That is each script's first run. The four that were not run are 2.15, 3.5, 5.16 and 5.17, whose old releases there was no time to build.

| List | Rows | Cause | What followed |
|---|---|---|---|
| 0.6.0 | 2.1 | It looks for an update in traffic that is now encrypted. | |
| 0.6.0, 0.5.0 | 2.5, 13.18 | One script, which wants a feed to be called again after it failed. That is barred on purpose. | |
| 0.6.0 | 2.2 | Steps took 2 s on the crowded cores. | It passed unchanged on quieter ones. |
| 0.5.0 | 11.1, 11.2 | A command passed its limit of 110 s. | Both passed unchanged, with one thread for PyTorch. |
| 0.5.0 | 5.5, 5.10 | The processor lacks AVX-512 BF16. | |
| 0.5.0 | 4.2, 4.4, 4.7, 4.20, 4.21 | Their bad machine misreads a row, which [the rows' hash](who-reads-a-class.md) now shows. It is left out, or in 4.21 the job ends with code 4. | Copies with a constant hash passed. |
| 0.5.0 | 13.4, 13.10 | Their dataset fails only in a rank's process, and the script's process now reads it. | Copies that fail when a rank asks passed. |
| 0.5.0 | 2.8 | Another tool restores under a live job. [That is now a stated limit](restoring.md). | |
| 0.3.0 | 1.4, 1.5 | The same. | |
| 0.3.0 | 4.2 | Its file begins with the end token, which is now refused as a token that starts texts. | A copy with that token at the texts' ends passed. |
| 0.3.0 | 1.3, 7.15, 8.25 | They [failed on 0.6.0 too](checking-0.6.0.md): an upgrade step, and two that are no bugs. | |

**Three passes were empty.** Rows 13.3, 13.5 and 13.9 of 0.5.0 have the same kind of dataset, so their fault never came. Copies with the fault restored passed.
The other passes were not searched for lost triggers, except by that process's name.
The copy of 13.4 also needed a quarter of its pause for each row, since each of four hosts now reads the whole batch. Without that it twice had no scene.

## A full save with a host that owns nothing

Lockstep's joiners now always own state, and the only test of that save went with them. A leaver's handover still reaches it if the job saves sums.
With three real hosts and `checkpoint.every = 1`, the handover's generation committed a full checkpoint, and the run verified.
A handover may drop its step, so the new test in `tests/training/test_resizes.py` sets the seats itself, and resumes from the save to the reference's bits.
