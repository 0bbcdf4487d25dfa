# Counting lost generations

**The problem.** With `checkpoint.seconds = 12` and a host lost every 5 s, a job redid the same steps and saved none. Only failures of ranks brought saves forward, and the count was in one leader's memory. If losses came sooner than a load ended, the job restarted for ever.

**The choice.** Each generation's entry has `setbacks`, which `cluster/protocol/setbacks.py` works out from the entry before. Three generations that saved nothing bring early saves. Ten lost ones that ran for over a watchdog end the job with code 75.

Only this design was built. The others were rejected by reasoning:

| Option | Why not |
|---|---|
| count in the leader, for all causes | The losses take leaders too, and a scheduler may restart the whole job. |
| time from the entries' stamps | Hosts' clocks need not agree, and time spent waiting for hosts would count. So each member reports how long the last generation ran there. |
| a time alone | One loss at the end of a long load would end a sound job. |
| a count alone | A burst of ten preemptions in a minute would. |
| count every generation since the last checkpoint | Hours of training before a burst would count. So one that trained counts only if it was to save early. |
| a new setting | The watchdog already means how long a job may get nothing done. |

Failures of ranks don't add to the lost generations. A search for a hang takes up to ten, each of a watchdog, and has its own end.

**Result.** Three real hosts with eight such losses in 51 s saved step 92, where they had saved none. Their generations began at steps 0, 0, 0, 0, 58, 91, 92, 92 and 92.

A load still begins again at each loss: see [the open bug](bugs/frequent_losses_without_a_notice_stop_all_progress.md).
