# A held-out mixture was scored on its first source alone

**Found by** a tester of the connectors, a model: `connectors/held_out_mixture_scores_only_its_first_source`.

**How it showed.** A script's held-out `Mixture` logged 0.95, where the same config gave 2.78. `eval` of a mixture's first rows had the same fault.

**Cause.** A mixture numbers its sources end to end, and only the first rows are scored.

**Fix.** Wherever a mixture is scored, its sources take turns, as in a config.

**Test.** `tests/data/test_scored_rows.py`.

**Cost.** Such a run logs other held-out losses from its next start on.
