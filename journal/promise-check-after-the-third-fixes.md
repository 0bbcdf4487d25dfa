# The promises after the third fixes of 0.5.0

A model that hadn't written the code ran ten storms, with 262 faults and four more restores. The five marked * ran on 4b522994, and the rest on d10d97e8, which differs only in a stop during a first step.
**None lost a confirmed step or save, or ended with a wrong bit.** Six raised flags, two of them for minor bugs. None was rerun.

**The promises.** Steps equal the reference. Only what is committed is shown, and it stays. No partial or damaged save is loaded, damage is named, and retired saves go. Stops lose no step, and training goes on after faults.
Misfits are refused, and exit codes are as documented. A wrong machine alone is barred, and its steps are voided. Backups resume to the same bits. A feed isn't called for a committed step. An upgrade changes no bit.

| Storm | Flag | Cause |
|---|---|---|
| 10107: a wrong machine, stages | None | Its longest calm took 104 s, of 120 allowed. |
| 10108: a wrong machine, no sums (options inferred) | Three retired checkpoints outlasted the job. | **Open:** a void marks folders that are retired but not yet swept. The sweep takes the mark for a restore, and spares them ten minutes. That fits the record, and repeats through the store's functions. |
| 301, 304: lost chain files and leaves; 304 with a feed, on MinIO | The last `verify` gave 3. | The checker: it rightly named a shard that the storm had deleted. Full saves made up for the losses. |
| 1: restores of a feed's run, three under the live job | After the last, the start gave 3. After `recover`, so did `verify` and every `backup`. | **Open:** a save escaped the restore, but its rows didn't. `recover` logs that step all the same, and running it again, as `backup` advises, changes nothing. 0.5.0's `backup` gives 0. |
| 10514*: an upgrade from 0.5.0 | Digests differed from step 1. | **The kit, not mended:** its reference is a new run, with the new arithmetic. Against 0.5.0's own reference, the same record of 391 steps breaks no promise. |
| 10512*: backups on MinIO | None | |
| 10502*: restores in place, damage | None | |
| 9101*: a feed with the delay, on MinIO | The kit killed the last `verify` after 60 s. | It was slow but near its end, with a load of 50 to 75 on 32 cores. On the same store it later took 12 s and gave 0, so load is the likely cause. |
| 307*: a feed on MinIO, a mock cloud's notices | None | |

An earlier run of 10108 had filled its disk. This one ended with 37 folders of 694 saves, the three above among them, and 45 MB of entries. Folders were counted only at the end, so that stays unexplained.

**Not covered:** several real machines, over five hosts, loss of power, ext4, real shortage of memory, long outages, hung steps, forks of unproven runs, and wrong machines or upgrades on MinIO. Wrong arithmetic was planted.
