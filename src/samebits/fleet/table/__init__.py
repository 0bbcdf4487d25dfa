"""The leader's side of the fleet's step, with no I/O or clock of its own. Start at `table`.

    hosts      what each member has last said
    status     how far each shard has got, by what its owner has said
    owners     which host owns each shard
    paces      how fast each owner updates its shards
    leaves     which host computes each leaf
    steps      the committed step and the two open ones: their tries, decisions and hashes
    scores     which steps have a held-out pass, and what its leaves add up to
    saves      the full saves under way
    debts      how long the job has waited for each host
    waits      which hosts hold up the commits

It remembers nothing that the log and the hosts' next reports can't tell another leader.
"""
