# `plan` charged for attention that packing skips, and for too few requests

**Found by:** a model tester.

**How it showed:** With documents of 500 tokens in rows of 16,384, a planned step was about four times too long. A fleet had 4 planned requests a step, and wrote 77 files.

**Cause:** Times counted every pair of a row's tokens. Requests counted lockstep's files, one for each rank, where a fleet writes one for each shard.

**Fix:** Times are those of a window that leaves as many pairs as the documents in 64 of the rows do. The layout and the kind of step are chosen as before, so they are still the trainer's. A fleet's requests count its shards.

**Test:** `tests/planning/test_fleets.py`: `test_packed_documents_cost_about_what_rows_of_their_length_do` and `test_a_fleet_makes_a_request_for_each_shard_in_every_step`.

**Cost:** `plan` reads 64 rows of packed data. It samples a mixture's rows without regard to the weights, and still prices attention that isn't causal in full.
