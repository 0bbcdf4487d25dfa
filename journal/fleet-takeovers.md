# What a change of leader costs, and who is left out

All figures are from the simulator or from one crowded machine. None of this has been timed on real hosts.

## Leaves during a takeover

On the real fleet a new leader gave out no leaf until its generation was logged, and that append took 7 s beside rebuilds.

- To make fewer requests would save a part of it, and only on a quick store.
- To start the table before the entry would put an unlogged generation's number in tenures and in files' names. Two leaders could then share one.
- Chosen: until then the leader sends only claims, under the last leader's serial. The hosts' reports say which steps are open and which leaves are taken. The log names those hosts already.

With an append of 7 s, each simulated host now begins a leaf within 2 s of the election, and no leaf is computed twice. Before, none began until the entry was logged.
Still before the first leaf: the lease, the read of the log, one listing, and up to 2 s for absent hosts. Rebuilds and commits still wait for the entry, and nothing was done about the store's load.

That second dispatcher was deleted later, on a design review's advice. It gave out leaves under a dead leader's serial, to save about 5 s of passes at an election, beside leaves of minutes. No leaf is given out again until the entry is logged.

A host that misses the takeover gets back each shard whose heir has no state yet. It needs no transfer, as it has seen no table that took them away. To wait longer for it would have slowed every loss of several hosts.

## A machine that adds wrongly

Its total fails its own check before a spot check can see it. But a sender's wrong check gives the same failure, so a count of failures could bar a sound owner.
Now the owner makes a frame for itself, adds it, and compares with NumPy. If that fails too, the dispute's entry says so, and the next entry bars the machine.
At first the thread that noticed ran the test, and the outside check showed that a sound one often notices. Now a thread that adds runs it, on each core in turn.
A machine that errs only now and then, or only in memory, passes that test. It stayed in doubt, and each further error cost a recheck. A job that couldn't spare it went round without end.
Now a machine that the run has ever suspected decodes each frame by itself before it adds it. If all were sound, no sender can be the cause of a wrong total, so its second error bars it.
That is a second decode of every frame, for the rest of the run and on those machines only. It wasn't timed. A sender whose checks are wrong is still not named.
The notices had spoken of "this host" on every host, and of two results where there was one.

## Machines that are killed often

The third loss within ten minutes put a machine in quarantine, as in lockstep, where each loss stops all hosts. In a fleet a loss now counts only if the stay didn't pay.
The gain is the seconds of the host's passes in committed steps. The cost is an estimate: two steps of one host, and the others' wait for a silence that outlasts a step. A new leader knows no earlier gains.

## The last save

A host was released once the log had its last step, even as an increment. Now it isn't while a fleet owes the full save, which also replaced a special case in the takeover.
Lockstep has no generation without steps, so hosts that can't take the fleet's step still end on the increment.

## A slow leader in lockstep

The script with 0.8 s a request had trained for 42% of the time. On crowded cores it gave 3%, with no change of leader at all. The likely cause is that the rule compared shards' writes, whose times include their coding.
The leader also first finished its commits and logged a generation, all over its slow path.
Now members time a small write while ranks wait for the log. A leader whose renewal of the lease takes 20 times that, and over a second, resigns at once after a time-out of such waiting. With that host staying as a member, the script gave 98% in one run.
But an older test rightly wants it left out, so its resignation now has the next leader do that.

That run also showed that a join just after step 1 put sound hosts in quarantine. Step 1's update raises the quanta of step 2, so the kept copies differed from the checkpoint. No step was wrong. Such a step no longer begins early.
