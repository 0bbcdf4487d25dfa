# The promises after the first fixes of 0.5.0

A model that hadn't written the code checked d7a5f331 under faults, on one crowded machine. The only later change of source lets a store without tags
be used behind a proxy.

| Storms | Faults | Result |
|---|---|---|
| 7 under load, two of them cut short by the tester's time limit | 170, with 398 requests | All 10,094 steps equal the reference. The checker caught 13 of 13 planted errors. |
| 5 with bad machines and power cuts | 17 power cuts, 26 voids | Every final log equals the reference. |
| 6 restores or deletions under a live job | | 5 passed. Hosts of a deleted run waited 905 s, as for an outage. 0.5.0 waits too. |

- Two machines with the very same error voided sound steps, and got all three sound machines barred (K12). The run ended right after `readmit`.
- One `verify` began again after a rewind, and hadn't finished after 185 s.
- The tester corrected two outdated rules of its checker, which nobody has reviewed.
- `test_random_restores.py` is looser than it was: `recover` may delete the intent of an amendment that is logged or reported.
  `tests/store/test_restores.py` is narrower: a folder that is copied back now stays.

## Cost

`examples/tiny.toml` with integer sums, 200 steps on two hosts of one rank, in a directory, on an otherwise idle AMD EPYC. Three alternated runs each:

| Commit | Median | Range |
|---|---|---|
| b13b1aa8 | 30.0 s | 27.9 to 31.6 s |
| 7a4dcd9b | 29.1 s | 28.6 to 31.5 s |

That shows nothing of buckets, slow stores, recoveries or backups, where the fixes' costs lie.
