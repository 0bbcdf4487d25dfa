# The stored bug scripts on 0.7.0

A model that had not written the fixes ran all 422 at f5f67bcc, up to 24 at a time on 11 cores of a crowded machine, with one thread for PyTorch. None showed a regression.
Their models are tiny, so they should all take lockstep. They are no evidence about the fleet's step.

| Scripts for the bugs of | All | Passed | Failed | No scene | Not run |
|---|--:|--:|--:|--:|--:|
| 0.6.0 | 31 | 28 | 1 | 2 | 0 |
| 0.5.0 | 226 | 214 | 2 | 10 | 0 |
| 0.3.0 | 165 | 158 | 5 | 2 | 0 |

That is each script's first run there, unchanged. It took 22 minutes. The copies below ran at the same commit.

| List | Rows | Cause | What followed |
|---|---|---|---|
| 0.6.0 | 2.1 | It looks for an update in traffic that is now encrypted. | |
| 0.6.0, 0.5.0 | 2.5, 13.18 | One script, which wants a feed to be called again after it failed. That is barred on purpose. | |
| 0.6.0 | 2.2 | Steps took 1.1 s on the crowded cores. | It passed unchanged on quieter ones. |
| 0.5.0 | 3.8 | A command passed its limit of 70 s. | [See below](#a-start-that-outlasted-its-limit). |
| 0.5.0 | 5.5, 5.10 | The processor lacks AVX-512 BF16. | |
| 0.5.0 | 4.2, 4.4, 4.7, 4.20, 4.21 | Their bad machine misreads a row, which [the rows' hash](who-reads-a-class.md) now shows. It is left out, or in 4.21 the job ends with code 4. | Copies with a constant hash passed. |
| 0.5.0 | 13.4, 13.10 | Their dataset fails only in a rank's process, and the script's process now reads it. | Copies that fail when a rank asks passed. |
| 0.5.0 | 2.8 | Another tool restores under a live job. [That is now a stated limit](restoring.md). | |
| 0.3.0 | 1.5 | The same. Row 1.4 is a race of that kind. It passed, but had failed at 6ba344c6. | |
| 0.3.0 | 2.15 | It makes a lost file of a run of 0.2.0 again with this release. The upgrade step says to use the release that began the run. | A copy that does so passed. |
| 0.3.0 | 5.17 | It resumes a LoRA run of 0.2.0 with its config, which now traces differently. The refusal says to leave the config out. | A copy that does so passed. |
| 0.3.0 | 4.2 | Its file begins with the end token, which is now refused as a token that starts texts. | A copy with that token at the texts' ends passed. |
| 0.3.0 | 1.3, 7.15, 8.25 | They [failed on 0.6.0 too](checking-0.6.0.md), as did 2.15 and 5.17: an upgrade step, and two that are no bugs. | |

**Three passes were empty.** Rows 13.3, 13.5 and 13.9 of 0.5.0 have the same kind of dataset, so their fault never came. Copies with the fault restored passed.
The other passes were not searched for lost triggers, except by that process's name.
The copy of 13.4 also has a quarter of its pause for each row, since each of four hosts now reads the whole batch. Without that it twice had no scene at 6ba344c6.

## At other commits

An earlier pass at 6ba344c6 ran all but 2.15, 3.5, 5.16 and 5.17 of 0.3.0. It differed in four results: 1.4 failed, 3.8 passed,
and 11.1 and 11.2 of 0.5.0 had no scene until PyTorch got one thread.

Four fixes followed f5f67bcc: two for tokenizers' marks, one for a leaver's wait, and one for the fleet's heirs. So 198 scripts ran again at 9af40c5b, and the other 224 and the copies did not.

| Scripts for the bugs of | Which | Ran | Passed | Failed | No scene |
|---|---|--:|--:|--:|--:|
| 0.6.0 | all | 31 | 28 | 1 | 2 |
| 0.5.0 | sections 1, 2, 4, 7 and 12 without 1.10 and 4.15; 13.1 to 13.13 without 13.11 | 106 | 97 | 1 | 8 |
| 0.3.0 | sections 1, 5, 6 and 7 without 5.16 and 5.17 | 61 | 58 | 3 | 0 |

Only 7.4 of 0.5.0 had another result. Its count of rows passed its limit of 100 s while CI shared the cores.
The whole script had taken 70 s at f5f67bcc, and it passed unchanged in 49 s once the other scripts had ended.

## A start that outlasted its limit

Row 3.8 takes away one of a MinIO's two erasure sets, and starts seven runs. Chance decides which files each can still read. One start hadn't ended after 70 s, and the script keeps no output of it.
The first guess was the crowded cores. But 122 starts in copies of the script, on equally busy cores, all ended with code 75 in 32 to 38 s. Each failed on one of the first files that it read.

So a proxy refused half of a MinIO's keys, but spared those that a start reads first. Of 40 starts, 39 ended with code 75 within 59 s.
The other got as far as the checkpoint's shard, could write only some of its leases, and was still waiting when it was killed at 170 s.
A job [waits up to 15 minutes](../docs/reference/protocol.md) for a store that fails all its hosts, which the script's limit doesn't allow for.
That is the likely cause, but it isn't proven, and few starts should get so far by chance. No run was called damaged, and all 40 finished and verified once the store was back.

## A full save with a host that owns nothing

Lockstep's joiners now always own state, and the only test of that save went with them. A leaver's handover still reaches it if the job saves sums.
With three real hosts and `checkpoint.every = 1`, the handover's generation committed a full checkpoint, and the run verified.
A handover may drop its step, so the new test in `tests/training/test_resizes.py` sets the seats itself, and resumes from the save to the reference's bits.
