# A leader gives the wrong reason after a restore or a cut

Fixed. [The promise check of 0.5.0](../promise-check-of-0.5.0.md) found both, and the simulator showed both before the fixes. Neither lost a step.

| Seen | Cause | Rule now |
|---|---|---|
| After a restore in place, the leader ended with code 3, not 75. | Choosing a layout reads the amended spec, which the backup lacked. Only damage in the log itself was taken for a restore. | Whichever of an agent's requests fails for damage, the agent reads the log before it says why it ends. If the log has gone back, the code is 75. |
| After a leader was cut off from its hosts alone, the cause was "resumed", or that of an earlier election. | It released the lease, but its resignation reached nobody. | A host that takes the lease while its leader's heartbeat is late logs that this leader fell silent. |

Giving 75 for all damage would have been shorter, but would call a rotten spec a restore.
The released lease could have carried the cause, but its one text already says when the job is waiting for hosts.
My first version also gave 75 to a leader that misreads the log twice. An existing test caught that, so its first error now stands.
