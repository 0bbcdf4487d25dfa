# A leader with a slow path to the store held up the job

**Cause:** Ranks wait for commits, each of which is about 20 requests of the leader. Only waits for late shards were charged to a host.

**Fix:** If the leader's last shard took four times as long as most, all the time in which saves hold training up is charged to it. It is then left out as any slow uploader is, and steps down. A leader with no ranks writes no shard, and so is not judged.

**Test:** `test_a_leader_makes_way_if_only_its_own_path_to_the_store_is_slow`.
