# One wrong host at a resume had a sound chain called damaged

**Found by:** a model tester, on real processes.

**How it showed:** One of four hosts updated wrongly while the fleet went through its chain. All ended with code 3.

**Cause:** A second load with the same wrong digest blamed the chain if the hosts were in another order. But a fleet deals its shards by load and name, so each host had the same ones again. And once no host could be left out, the chain was blamed even if every load had given another digest.

**Fix:** `cluster/protocol/damage.py` compares the machines that really had each shard, and the second load gives each shard to another machine as far as there is room. If the digests differ, whole machines are left out in turn. A host that a fleet cannot spare stays, but owns nothing during the load. If no load agrees with another, the job ends with code 4 and blames no file.

My first fix ended the job whenever no host could be spared. `test_an_heir_that_rebuilds_a_shard_wrongly_commits_nothing_wrong` then failed, since it had passed only by that false verdict.

**Test:** `tests/cluster/protocol/fleet/test_damage.py`.

**Cost:** The second load may be less even than the first, until the shards have been evened out.
