# Whoever could read a run in a bucket could steer its job

**Found by** a review of the source, by a model. It has no script.

**How it showed.** Without `--secret-file`, the secret is the object `cluster/secret`. With it, we called a job of our own on MinIO and sent one `Dismiss` in the leader's name. The job ended with our text and our exit code.

**Cause.** The secret was all that a connection proved, and a bucket has no object that its writers can read and its readers can't. The leader did make newcomers write a file, but only for a `Hello`, and believed any sender's name.

**Fix.** Each host makes an X25519 pair at its start, and writes the public half to `cluster/keys/`. The handshake proves the pair as well as the secret, and the frames' keys come from both.
An agent's `Gate` delivers an envelope only if its link's key is in the store, or in a plan. Ranks accept only the keys of the plan. The protocol's state machine is as it was.

| Option | Why not |
|---|---|
| A secret derived from the bucket's keys | Hosts may each have temporary keys of their own. |
| Keys in the lease, and checked by the leader's challenge | Strangers' messages would reach the state machine, and every handler would have to distrust them. |
| Key pairs with no secret | Whoever reaches a port could have frames parsed, and the store read. |

[A file for each host](../what-hosts-prove.md) was once rejected as a proof of the store, and the challenge still does that job. As a proof of writing it holds. A copy of the file is useless without the private half.
A host deletes its file when it ends, and writes it again if it is gone when a newcomer calls.

**Test.** `tests/cluster/test_readers_secret.py`, `tests/cluster/host/test_gate.py` and `tests/transport/test_rank_keys.py`. The expected failure asked that no object hold the secret. The secret is still there, so real calls to a real job have replaced it.

**Cost.** A new dependency, `cryptography`. The handshake has 64 more bytes, and an X25519 exchange at each end. A host writes and deletes one file, and reads two when it first meets a host that no plan has named.
A killed host leaves its file. A reader can still open connections: an agent keeps 512 of them, with a frame of 1 MiB at most for each.
