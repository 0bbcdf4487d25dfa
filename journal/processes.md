# The processes on a host

## The problem

A launch should reach its first committed step in a second, and a recovery in two. Starting an
interpreter and importing NumPy for each rank would use most of that, and 1,024 of them would not fit.
So ranks are forks. But the caller may be a notebook that has PyTorch's threads, and the agent has an
S3 client, and neither survives a fork.

## Decisions

**Fork if that is safe, and start an interpreter if not.** The launcher forks its agents directly if
it has one thread and hasn't imported PyTorch or obstore, which is true of the command line.
Otherwise it hands the job to one new interpreter, by cloudpickle. `multiprocessing`'s spawn and
forkserver methods import the main script again, so they need a `__main__` guard.

**The agent forks its fork server before it touches the store.** The server lives through all
generations, and makes each one's shared memory. If it is killed, its replacement is a new
interpreter, as the agent can no longer fork.

**The fork server merges the ranks' reports.** The first plan passed a socket for each rank up to the
agent. Merging where the ranks were forked needs no passing of descriptors, and the agent then hears
one message a step, however many ranks it has.

**Ranks send no heartbeats.** With 32 ranks for each core, a late heartbeat means nothing. The kernel
tells a parent when a child is stopped (`WUNTRACED`), so a pause is known exactly, and starvation is
never mistaken for one. A rank that runs but gets nowhere is the watchdog's business.

**Ports belong to the agent's life, not a generation's.** A new generation needs no round of messages
to learn ports, and a dial to a rank that hasn't been forked yet just waits in the backlog.

**Children start with SIGINT and SIGTERM blocked, not ignored.** Terminals and schedulers signal every
process. An ignored signal that came before the agent had its handler would be lost; a blocked one
waits. Ranks never unblock them.

**Agents on one computer share it out.** Each says which computer it is on (boot id, host name and
allowed CPUs). Otherwise eight `join` commands on one machine would each pick threads for all of its
cores, and spin.

## Ctrl-C

Two wishes conflict: lose no step, and leave no process after five seconds, even a stopped one.
Ctrl-C therefore sends SIGCONT down the tree first, so a stopped rank finishes its step. If the step
is still long overdue, the host gives up on it and says so. The first version gave up on any host that
had not reached its last step, which included a leader with no ranks of its own. Its early exit would
have cost the others their checkpoint.

## Wrong guesses

- We expected 1,024 ranks to need tuning against false time-outs. The first run had none: no rank is
  timed, and an agent counts only the time that it was awake to see. That has a limit, which
  [starvation.md](starvation.md) describes.
- I removed the agent's notice about an unreachable address because the protocol had one, and the test
  still passed, in 18 s where it had taken 3. That was luck. The protocol's notice needs a silent
  leader, and never comes reliably for one that refuses. The slow pass was the warning.
- The first 1,024-rank fault run seemed to hang while it waited to kill a host in a save. Saves by the
  clock are spaced by how long the last one stalled training, and on a crowded machine a stall is
  mostly waiting for a core, so one came about every minute. That benchmark now saves every 20 steps.
