# `score` gave the likelihood of a teacher's tokens

**Found by:** a model that tested the connectors (`connectors/score_gives_the_likelihood_of_a_teachers_tokens`).

**How it showed:** With a cross-entropy against the teacher's best tokens first, a right and a wrong answer both scored
-3.11.

**Cause:** The first cross-entropy of the output was taken, whatever its targets.

**Fix:** One whose targets depend on a parameter is passed over.

**Test:** The last of `tests/inference/test_whose_output.py`.

**Cost:** none.
