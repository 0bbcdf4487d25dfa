# A feed's function runs in the script's own process

It has run in three places.

| Place | What went wrong |
|---|---|
| Pickled to a new interpreter, in 0.5.0 | Whatever pickling changed, it changed in silence: modules' variables, open files, the count of threads. |
| A fork of the script | A fork has no threads or connections. We mended OpenMP, thread pools, tokenizers, buffered files and offsets, one by one. obstore, pools of processes and the seed of `random` were still wrong. |
| The thread that called `train` | This is where `train_reference` calls it, so nothing is left to differ. |

A rank connects to the launcher, passes the file of its host's weights, and asks for rows. The launcher answers in its event loop, as it calls `on_step`.
Another thread of that process wouldn't do: `signal.alarm`, SQLite's connections and PyTorch's `no_grad` each belong to one thread.

A call whose rank has gone runs to its end, and its rows are dropped. An exception at a random point could leave a checker's answer unread, and shift all later rewards.
Only a call that has outlasted three watchdogs is interrupted, or one that meets a stop signal. No call follows either.

What it cost:

- A crash in the function's compiled code takes its host along. Before, only the ranks restarted.
- Python can't interrupt compiled code, or any thread but the main one. `train` then returns only when the call does.
- A call that hangs ends a job with only one script. Before, a fresh process was asked.
- A slow callback delays the next step's rows.

Two tests had aimed at the fork. `test_kills_and_resizes_change_no_committed_row` now kills the rank that waits for the rows, and a function that exits raises `SystemExit`.

## The leader chooses whom to ask

Ranks first excused a wait for callbacks by reporting moves, for a while, and a host with a bad call sent itself SIGTERM. The leader knew of neither.
Now each agent reports what its script is doing, and a generation's plan names the caller: the host that should answer soonest. A callback is no hang, a long one moves the calls to another script, and a failed script's host still trains.

A slow callback still delays the rows, and that stays. I tried callbacks in a thread of their own. With a checker that both used, 2 of 160 rewards were the callback's answers, in silence, against none before.
MLflow's active run and SQLite's connections also belong to one thread, so callbacks of 0.5.0 would break. Turns cost at most the callbacks' own time, which `train` has always waited for before it returns.
