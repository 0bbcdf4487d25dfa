# Second opinions on the known faults and on changed tests

Three models that had not written the code judged these. Each row is model-labelled, and rests on reading unless it names a run or a planted bug.

## The store and verdicts

| Row | Opinion |
|---|---|
| K5, silent rot in a chain | Agree. Only a read shows it, and a file can rot just after any read. On real hosts, changed and deleted files of a chain were noticed, even with the old modification time put back. |
| K63, voided checkpoints, and 0.3.0's behind a link | Agree for both. By reading, a feed's unused rows also stay if the next full sweep comes over 2,000 steps later. It could look back to the last generation's start. |
| K45, a store that keeps failing | Agree. Nothing saved is lost, the code is 75, and the same command resumes. |
| K8, a repeated void | Agree. The files don't tell the two cases apart, and repeating is the safe side. |
| K8, a void by an earlier try | Agree that it is no wrong result, and it deletes nothing. It can cost time, and its own entry names a possible fix: redo from an earlier checkpoint first. |
| K62, a copy that lacks 0.3.0's spec | Agree. The copy has no such bytes. |
| K13, K14, faults that no check sees | Agree. Only a second computation shows them. |
| K15, a whole older backup | Agree. Nothing in it knows of the void. |
| K16, data that is gone | Agree. Staying unproven is the right answer. |
| K26, a pod with no name | Agree. |
| K41, and a readmitted machine's own steps | Agree. Its own redo proves nothing. A user with one machine and a bad install is left with forking the checkpoint's folder. |
| The rest of K11 | Agree for a machine that errs after its probation. Disagree that nothing can be done when it trains a proven run alone: those steps could stay unproven, as its older ones do. That is a choice for availability. |
| The rest of K10 | Agree. Refusing would break the promise that a fork needs no parent. |
| A finding in an outage | Agree if none of its machines is used again. Disagree for readers on a machine that holds the finding: `verify` passes there until the run is started. Readers could look in the same folder. |
| Three hosts on two machines | Agree. The results don't tell the case from its mirror image, and no wrong step is kept. |

| Test | Opinion |
|---|---|
| `test_random_restores.py` | Stricter, and the same as its earlier version. It catches a `recover` that deletes an intent. |
| `test_a_finished_run_is_cleared_of_what_came_too_late`, and the next | As strict. The old one demanded a loss. They catch three planted bugs: retired folders stay, late shards stay, restored folders go. |
| `test_after_a_void.py`, a sweep lifts a doubt | Stricter. It catches a lift by any machine's sweep, and a lift only under the very same name. |
| The simulator's chains | Only read. It adds a wait, and loosens no check. |
| The five former expected failures of `test_open_limits.py` | Checked [later](more-second-opinions.md#changed-tests). |
| `test_search.py`, two machines that err alike | Stricter, by reading. It passes with the rule for five machines turned off, but `test_juries.py` catches that. |
| The two former expected failures of `test_juries.py` | Their replacements catch a start that ignores a kept finding, and the naming of the wrong host. They cover less than the old ones asked for: a next job of only new machines, and a fault that passes the self-test. Those limits are open, and their expected failures are gone from that file. |
| `test_judges.py`, `bad_core.py` | Stricter, by reading. Bad hosts now really err alike. |
| `protocol/test_doubts.py`, a bar lifts the others' doubt | As strict. It catches a bar that frees nobody, and one that puts all on probation. |
| `promises/voids.py` and `promises/test_doubts.py` | At first looser than probation needs: they excused a refusal for a readmitted machine that trains alone, and after any bar. Both are mended. What they still accept is the new promise. A probation that never ends had passed the tests that were tried, and a new test catches it. |
| `sound_machine_goes_on`, `bad_install` | Stricter. Both catch a readmitted machine that proves its own steps. |
| `test_intents.py`, evidence stays | At first weaker: an intent that goes only after a `readmit` passed. It is mended, and catches that. |
| `verify` of forks with `parents=` | As strict, by reading. The one that expects `unknown` still rules out any problem or doubt. |

## The cluster and data

| Row | Opinion | Reason |
|---|---|---|
| K34, time kept misses an unstated notice | Agree | No process of the job sees the seconds after a host has left. `cluster.notice` supplies them. |
| K44, a lone host that misreads | Agree | Steady wrong reads can't be told from damage by their only reader. Nothing is deleted. |
| K52, a thousand hosts | Agree that no bug is shown | It is beyond the stated size. Only messages' sizes were measured, so it stays suspected. |
| K54, `plan` leaves out a feed's memory | Disagree in part | The function's own memory can't be known. But the sampler's cache is the library's: the batch, the example rows' length and the model give its usual size, which `plan` could count. |
| K60, an amendment of a step whose update has begun | Agree | A look at the log before each update would only narrow the window. It costs time, and no bit. |
| Hosts of a deleted run wait | Agree | A deletion looks like an outage, and a wrong guess would lose unsaved steps. |
| K24 and K25, a stated fingerprint | Agree: open after a real attempt | Only a read of every row finds every edit. |
| K55, long chats are slow to prepare | Agree | The tokens are right, and this is speed. The published templates that the row names were not timed. |
| K30, old tokenizer rules | Agree | Other tokens would change a stored run's bits. |
| K72, a bucket's readers have the secret | Agree | Hosts share only the bucket. The frames' bound adds up: 16 MiB, and 512 of 16 KiB. |
| K74, a writer can rebuild a log | Agree | An earlier state of the store is a true run. Only a head from elsewhere tells them apart. |
| K75, a replay trusts a feed's rows | Agree | The rows are the run's data, and rewards needn't repeat. |

| Test | As strict? | Reason |
|---|---|---|
| `test_kills_and_resizes_change_no_committed_row` | Yes | A planted bug, in which a dead rank's rows answer the next request, failed its comparison with the reference (one case was run). |
| `test_feed.py`, case "exits" | No | `SystemExit` takes the path of any exception. A function that ends its process needs a test in a subprocess. The author was told. |
| `test_feeds_process.py`, a started pool is refused (deleted) | Yes | A case in which that pool gives the right rewards replaces it. |
| `test_feeds_process.py`, "a file that each fresh copy reads" (deleted) | No | It showed that a broken call leaves nothing behind for the next. That stopped being true, and gave wrong rewards in two scripts. The author was told. |
| Three expected-failure marks removed in the cluster's tests | Yes | The tests must now pass. |
| `test_only_a_new_process_goes_on_after_a_call_that` (added since) | Yes | It covers a function that ends its process, and a call that fails halfway. That closes both gaps above. |
| `test_a_leader_that_wakes_after_its_successor_commits_none_of_its_rows` | Yes | A planted bug, in which a successor takes the paused leader's rows, failed its new assertion. |
| `test_a_function_that_hangs_is_called_again_in_a_new_process` | Yes, for a changed promise | It adds a comparison with the reference. A lone script no longer goes on by itself after a hung call, which is a cost of the fix. |

## Arithmetic and models

| Row | Opinion |
|---|---|
| Two limits of integer sums: is there a fix? | Agree. The two cases have the same past, so no rule from the past serves both. Sums of 64 bits would move the cap far out, at twice the memory. |
| Does the guide state them truly? | Yes in substance. It gives the rates of the fall, but not that it can take hundreds of steps. It says that a leaf's gradient is capped, but each use's term is: a pairwise model whose leaves cancel had `saturated` in 73 of 400 steps, with no harm to its loss. |
| `exp` is infinite from 88.38 | Agree that it can stay, since it is the defined arithmetic. A fix is possible: an import could square `exp(x / 2)` in that range. |
| K19, state in compiled code or another process | Agree. A trace can't tell a mapped file that will change from one that won't. |
| K20, a very small edit | Agree that no tolerance closes it. Disagree that the only exact rule refuses every subclass: the export could capture the stock class too, and compare the two graphs up to the logits. Not tried. |
| K21, changed probabilities | Agree. Two meanings have one graph, and the export gives the run's logits. |
| K22, a flag from a file or the environment | Agree. The run keeps its bits and says so, and the sure rule breaks the promise to resume. |
| K23, the check sees few rows | Agree. Checking a feed's first real batch too would narrow it. |
| K31, new layers and Muon by parts | Agree that neither is a bug. |
| K61, earlier runs lack records | Agree. The facts were never stored, and a refusal is better than a guess. |

| Changed test | Opinion |
|---|---|
| `test_add_rounded.py` masks the new bits | As strict. It caught a lost flag for values that aren't finite, and a tiny value taken for zero. |
| `test_unbiased_sums.py` has a constant in its loss | As strict. It caught quanta that fall without a gradient, quanta that never drift, and no room for terms that cancel. |
| `test_integer_sums.py`, new cases | Not weaker, but it had a gap: all 49 tests passed when the ranks' term peaks were merged by the last in place of the largest. |
| `test_upgraded_script.py` reads its file at each call again | Stricter, by reading: it has the harder cases back, and also resumes. |
| Refusals of ties, quantized tensors, buffers and misnamed tensors come at a run's start | As strict on the direct path: both planted bugs were caught. The earlier refusal in `pretrained` also covered adapters and wrappers, which these didn't, and that hid a real regression. |
| `test_open_imports.py` is gone | As strict, by reading. Its cases are ordinary tests now, those of balancing in `test_counted_tokens.py`. |

The guide now has both corrections. `test_all_ranks_keep_room_for_the_largest_of_terms_that_cancel` fails with the planted merge of term peaks.
