"""The fleet's step, which outlives changes of hosts.

1. State lives in fixed shards (`optim.state_shards`), each updated, moved and rebuilt alone.
2. A total names its terms, so none is counted twice.
3. A step is committed before it is applied.
4. Every host can compute every leaf.

So no collective spans hosts, and a change of hosts only edits the leader's table. `messages` has
what the leader and the hosts tell each other, and `transfers` what hosts send among themselves.
"""
