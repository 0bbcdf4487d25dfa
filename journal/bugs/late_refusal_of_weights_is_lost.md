# A request for weights was never answered

**Found by:** a model reviewer, and shown by a model tester.

**How it showed:** A bit of a state's file changed during a commit. The host rebuilt the shard, but nothing was committed until the watchdog.

**Cause:** Requests that came too early were held for half a second. A refusal that came from a thread, after the handler had returned, only set a flag that nobody read.

**Fix:** Requests are no longer held. Every refusal is sent, and askers try again as they already did.

**Test:** `tests/fleet/host/test_process.py`.

**Cost:** A host that asks before the owner has applied a commit waits 50 ms for its second try, and twice as long for each further one. It used to be answered within 10 ms of the owner's being ready.
