# A new head ignored `train.seed`

**Found by:** a model that tested the clients (`clients/new_head_of_a_published_model_ignores_the_seed`).

**How it showed:** A sweep over seeds gave every classifier the same head.

**Cause:** It was drawn before there was a job.

**Fix:** The job draws it again from its seed. A stored run that began with the seed 0's head resumes with that.

**Test:** `test_the_seed_decides_a_new_head_except_in_a_run_that_began_without_it` in `tests/models/pytorch/test_given_weights.py`.
