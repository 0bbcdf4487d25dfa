# Cases that no storm had tried

These are K87, K94 and K95. A model tester ran these at 8a22f568, with tiny models. Records were compared with one process, or replayed if a feed's rows never repeat.

- **Stops at slowed full saves:** four storms on MinIO, 69 generations. No confirmed save was lost. In the two without kills, no step was lost, and every `keep_every` step got its full save.
- **A feed, a planted bad core and backups:** two storms. The job voided the wrong steps and ended right. Backups taken before a void kept them, as documented.
- **Readers beside faults:** 18 exports, 16 evaluations, 8 generations of text and 18 diffs equalled the reference.
- **Mixed shards:** those of other steps or a twin run were never loaded. Training fell back, or gave code 3 when none was whole.
- **`rewind --skip-damaged`:** 16 calls in three storms. Hosts that met a rotten entry ended with 3 or 75. A skipped void needed `recover`, which repaired the run.
- **Damaged tokens on one host:** 12 cases. The others trained on, and all 6,897 steps were right.
- **A job wholly on a suspected machine** proved and trained nothing. As sound machines came amid kills, all four tries ended with code 4, unproven. Without kills the job repaired itself. Under another name, the same fault proved its own steps, as known.
- **The upgrade from 0.5.0,** seed 10514: 84 faults, 6,008 steps, no broken promise.

One find is disputed: after voiding a bad machine's last step, sound machines end with code 4 rather than void its older ones. Nothing wrong passes.

Not tried: a leader killed between a void's intent and its entry, a 15 minutes' outage, two bad machines, and real shortage of memory.
