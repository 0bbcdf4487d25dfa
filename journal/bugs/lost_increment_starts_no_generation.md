# The protocol's page says that any lost shard starts a generation

**Found by:** the promise check, in storm 10402 (`--store bucket --large late --sums --with default_saves --round forget`).

**How it showed:** MinIO lost an increment's shard before its commit. The job named it, didn't commit that save, and saved in full. No step was lost. But the page, and so the storms' check, demand a new generation.

**Cause:** since `0d3091dd` a full save makes up for a lost increment. The row in the table of faults, and `a_lost_shard_starts_a_generation`, still have the old rule, which now holds only for full saves. CI's `forget` round has no increments.

**Fix:** That row says so, and the check demands the notice and the full save. A model that wrote neither the check nor that commit read the change, and found it as strict.
