# A waiting job blamed a firewall for a host that had left

**Found by:** the model that fixed the cluster, while measuring memory. It has no script.

**How it showed:** Hosts that waited for more printed "A host is out of reach", with advice on addresses and firewalls.

**Cause:** That warning goes by repeated refusals. Waiting hosts take turns to lead, and each turn probes the last generation's hosts again.

**Fix:** The refusals of probes and resignations don't count.

**Test:** `tests/cluster/host/test_refusals.py`.

**Cost:** none.
