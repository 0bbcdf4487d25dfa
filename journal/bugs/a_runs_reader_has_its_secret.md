# Whoever can read a run in a bucket has its hosts' secret

**Open.**

**Found by** a review of the source, by a model. It has no script.

**How it shows.** Without `--secret-file`, the secret is the object `cluster/secret`. An auditor who can also reach the hosts' ports can join the job.

**Cause.** A bucket has no object that its writers can read and its readers can't.

**What was considered.** No code has been tried yet.

- A secret derived from the bucket's keys fails for hosts with their own temporary keys.
- A proof of writing at the leader alone isn't enough, since ranks prove the same secret to each other.
- What should work: each host makes a key pair, and writes its public key to the store, which only a writer can do. The lease names the leader's, the leader checks a
  newcomer's against the store, and its plan gives every host the others'. Each link then has a key from the two pairs.

**Test.** `tests/cluster/test_readers_secret.py`, an expected failure.
