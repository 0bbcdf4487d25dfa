# A host that had loaded a chain to another digest went on to commit wrong steps

**Found by:** a model tester, on real processes.

**How it showed:** One of three hosts updated wrongly. Four loads missed the digest, and the fifth passed since that host owned nothing. It then got shards again. Steps 8 to 40 were wrong, and `verify` passed them.

**Cause:** The job got past the wrong host, but logged nothing. In a fleet this came with the fix that stopped calling the chain damaged, which used to end the job.

**Fix:** Two digests for one increment are a wrong result. The leader logs a dispute as soon as a load passes or gives another digest, which puts the machines of both loads in doubt. That is before it leaves any host out, since a leader that is left out may step down. In the script, the rechecks then barred the wrong machine.

My first fix doubted a machine again that was in doubt already, and counted full checkpoints, whose load computes no update. Each failed an existing test, and I left both tests as they were.

**Test:** `tests/cluster/protocol/fleet/test_damage.py`.

**Cost:** The steps of those machines are rechecked. If they are all of one machine, the job needs another. A first miss is only in the leader's memory.
