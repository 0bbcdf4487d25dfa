# `state_dict` returned an untrained tied head

**Found by:** a model that tested as a researcher (`researcher/state_dict_returns_untrained_tied_head`).

**How it showed:** A tied Llama began from a module's `state_dict()`. Loading the result back put the old embedding over
the trained one.

**Cause:** Only imported models had their ties known, so `lm_head.weight` was kept as an unused tensor and handed back
as it came.

**Fix:** A parameter is looked for under the name of every layer that holds it, and comes back trained under each name
that was given. For stored runs the tie follows from the model's config. The index of the weights is unchanged, since it
is their fingerprint.

**Test:** `tests/models/test_matching.py`.

**Cost:** The sources get `tied`. A stored run of a user's own tied model has no such record, and still returns the
second name as it came.
