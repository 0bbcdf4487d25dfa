# A gateway's 412 was taken to mean that the object exists

**Found by:** a model that tested the stores, as a lead with no script.

**How it showed:** A write that got a bare 412 was reported as there already, and not made. The tester saw code 3, "shard is
missing", after two seconds of that on MinIO. That code wasn't reproduced, only the false answer.

**Cause:** Any 412 was believed.

**Fix:** One without the store's own code counts only if the object is then found. Three jobs on MinIO that each met four such
spells finished and passed `verify`.

**Test:** `tests/cloud/test_odd_answers.py`.

**Cost:** One more request after a bare 412.
