# A setting that was valid by itself ended every host

**Found by:** a model that checked the record under faults (`history/second_trace_amendment_ends_every_host`).

**How it showed:** A second `trace.first`, or a mistyped `layout.isa`, was accepted. Every host then ended with code 2,
at each restart too.

**Cause:** Only the amendment's own keys were checked, and not their sum with earlier ones or with a host's.

**Fix:** The merged settings are checked. `trace.first` and `trace.last` are recorded together, so that no host's own
value can make them invalid. `layout.isa` and `layout.threads` get the kernels' own check, on the machine that runs
`amend`: the log doesn't say which instructions the hosts have.

A host that lacks the amended set therefore uses its own, which gives the same bits.

**Test:** `tests/audit/test_amend_checks.py`.

**Cost:** An instruction set can't be amended from a machine that lacks it.
