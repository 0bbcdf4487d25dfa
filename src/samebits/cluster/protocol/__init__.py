"""The protocol as a state machine, with no I/O, clock or randomness of its own.

Start at `agent`. Every host has a `follower`, and the winner of the `election` has a `leader` too.
A generation goes like this, and a recovery is just the next one:

    gatherer           waits for hosts, chooses a layout, logs the generation and sends `Begin`
    Follower._begin    starts the host's ranks from the last checkpoint
    CommitTracker.add  collects their reports, until every host has given its part of a step or save
    committer          logs those steps, and commits those checkpoints by `store.commit`
    monitor            orders saves, and after a fault has the heartbeats tell all to end the ranks
    Leader._review     once all have answered, asks `failure_policy` whom to leave out, and gathers
    ending             dismisses the hosts that are done, and logs the end of the job

Hosts that take the fleet's step have the monitor and the committer in `fleet` instead.
The `referee` logs wrong results, and has the steps that they cast doubt on rechecked by `search`.
"""
