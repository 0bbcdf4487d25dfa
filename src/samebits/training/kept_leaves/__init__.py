"""Keeps the integer sums of the steps under way through a change of hosts.

    ledger    each rank notes in shared memory which leaves its accumulator has
    sealing   once the ranks are dead, their host codes those sums, with checksums
    sealed    they then wait for the next generation
    offers    what hosts say of their sealed sums, and which of them a step can use
    exchange  the next generation's ranks agree on that, and bring the sums to their owners

`cluster.protocol.kept_leaves` says whether hosts may offer any.
"""
