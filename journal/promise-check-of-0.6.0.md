# The promises after the last fixes of 0.6.0

A model that hadn't written the code ran eleven storms on 8daddeb9, with 501 faults. A * marks a tester's kit.
**None lost a confirmed step or save, or ended with a wrong bit.** Five raised flags.

**The promises.** Steps equal the reference. What is shown is committed, and stays. No damaged save is loaded, and retired saves go. Stops lose no step, training goes on, and exit codes are as documented.
A wrong machine is barred, and its steps voided. Backups and upgrades keep the bits. Feeds aren't called for committed steps.

| Storm | Flag | Cause |
|---|---|---|
| 10107: a wrong machine, stages | A wrong step outlasted its machine's bar. | **Open:** a jury changed that machine's stage, which dropped its mark, so nothing was voided. A recheck began, as the reference page says; guide and checker expect a void. Readers refused the step until the storm rewound it. |
| 10108: a wrong machine, no sums | Four retired checkpoints outlasted the job. | A void took the run below them, and sweeps waited for it to pass them. 0.5.0 does so too. |
| 10108, on its fix 36bc1d95 | None | Run once, with 55 faults. |
| 41102: a feed on MinIO | Seven hosts ended with 75. | **Open:** six rightly lacked the function, which the checker doesn't allow for. The seventh had it, but was still joining, and was told that nobody had. |
| 41004*, 41010*: LoRA with the delay; flipped weights, or MinIO | Three hosts ignored SIGHUP. | The tester's `nohup`, as documented. |
| 41008*, 41012*: LoRA with the delay; flipped weights, or power cuts | None | |
| 41101: an upgrade from 0.5.0 | None | |
| 41103: backups on MinIO | None | |
| 41104: a feed, restored in place | None | |
| 41105: LoRA, damaged files | None | |

**Earlier releases.** Sixteen killed runs from all five releases opened, resumed through another kill, and replayed to their own release's 60 digests. A first try misused `replay`.

**Changed tests.** 8daddeb9's are as strict: removing the refusal of failed feeds still fails them. 4a4fb428 made one test a strict expected failure, which passes with the undone code, and deleted the test of an unreleased key. Nothing tested the undo's reason until 372d065d.

**Not covered:** several real machines, over five hosts, real shortage of memory, long outages, hung steps, old releases' feeds, and wrong machines or upgrades on MinIO. Wrong arithmetic was planted. The flags of 10107 and 41102 were traced in their records, not reproduced.
