# Different sums for a step left the earlier steps standing

In no release. A host of a fleet computed its passes wrongly, and was killed after a step's decision. Its heirs added that step's totals again, from leaves that others had redone, and got other sums.
The leader committed nothing of that step and began a new generation. But it logged no evidence, so the host's 16 wrong steps stayed in the run, and were not even unproven.

That step has had two results, just as when a kept leaf differs from its redo. The referee now logs it so: every machine that the log names is in doubt, and their uncleared steps are rechecked.
A test of something else hit it by chance. `test_an_heir_that_gets_other_sums_has_the_earlier_steps_rechecked` holds the host between the decision and the commit.
