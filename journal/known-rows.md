# What became of each known fault of 0.5.0

The 99 faults that were known in 0.5.0 are numbered K1 to K99. A model that had not written the code sorted them by reading this journal and the tests, so the table is model-labelled.
To find a fixed one, search `bugs/` for its number.

| State | Rows | Where it is told |
|---|---|---|
| Fixed | K3, K4, K6, K7, K9, K17, K18, K27, K28, K33, K35, K37 to K40, K42, K43, K50, K53, K57, K64 to K67, K69, K70, K73, K76, K90 | |
| Fixed, under no number | K48; K77; K93 | [Ctrl-C](bugs/ctrl_c_is_ignored_while_the_bucket_is_silent.md); K37's fix, and storms spare a `pending` marker; `tests/frozen` has each key |
| Fixed in part. A second model agreed that the rest is no bug, or has no fix | K5, K10, K11, K19, K20, K22, K30, K31, K60, K63, K72 | [Second opinions](second-opinions.md) |
| The same | K1, K2, K12, K54, K56 | [Later ones](more-second-opinions.md) |
| A second model agreed that it is no bug, or has no fix | K8, K13 to K16, K21, K23, K26, K34, K41, K44, K45, K52, K55, K61, K62, K74, K75 | [Second opinions](second-opinions.md) |
| The same | K29 | [Its entry](bugs/old_run_without_a_config_loses_its_settings.md) |
| Listed as open, in whole or in part, after an attempt | K24, K25; K32; K46; K51; K58 | [Fingerprints](bugs/stated_fingerprint_hides_changed_rows.md); [penalties](bugs/penalty_is_dropped_in_a_batch_without_weight.md); [links](bugs/seen_without_a_test.md); [commits](bugs/commits_queue_behind_a_full_save.md); [the log](bugs/log_entries_grow_over_weeks.md) |
| Tests that a second model checked, and that were mended where it objected | K78, K80, K82, K85; K83, K84 | [The second check](promise-check-after-the-second-fixes.md); [later opinions](more-second-opinions.md) |
| Stated limits, which need other machines or services, or new features or speed | K68, K71, K88, K89, K91, K92, K97 to K99 | [The README's limits](../README.md#limits) |
| **Not settled:** fixed in part, and a second model agreed that another part has no fix. Nobody tried to fix losses in bursts, or a stop while a hung call holds Python's lock | K36; K49 | [Losses](bugs/frequent_losses_without_a_notice_stop_all_progress.md); hung [steps](bugs/stop_in_a_hung_step_saves_nothing.md) and [first steps](bugs/sigterm_is_ignored_in_a_hung_first_step.md) |
| Listed as open: one wait is fixed. Two stalls didn't show when tried again, and the leader's wasn't tried | K47 | [The stalls](bugs/seen_without_a_test.md), [the wait](bugs/starting_host_waits_a_minute_for_one_request.md) |
| Fixed for slow steps. A second model agreed that the 10 s of fast ones, which the guide states, are no bug | K59 | [Its entry](bugs/short_grace_period_costs_several_steps.md), [the opinion](last-second-opinions.md) |
| **Not settled:** checked, and still a little looser than they were | K79, K81 | [The second check](promise-check-after-the-second-fixes.md) |
| Run again on 0.6.0 | K86 | [The release's checks](checking-0.6.0.md) |
| Tried by a tester, but for two bad machines at once, a leader killed between a void's intent and its entry, a 15 minutes' outage, and real shortage of memory | K87, K94, K95, K96 | [The cases](cases-that-no-storm-had-tried.md) |
