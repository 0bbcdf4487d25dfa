# Three machines that make the very same error

Redos on machines with none in common decide a disputed step. So three machines that err alike can outvote the log, and have sound steps voided. The search's seed 20047 did that once a change had moved its timing.

## No rule can mend it in general

Take a run whose step 69 was trained on machines a and b, which have gone, and which x, y and z recheck. In one world a erred, and the three are sound. In the other a and b were sound, and the three err alike.
`test_no_rule_could_tell_them_from_three_sound_ones` runs both. Their logs are equal entry for entry, once each digest is replaced by the order of its first appearance. A digest doesn't show whether it is right, and the self-tests and spot checks pass in both.

So a rule voids in both worlds or in neither. The same holds for any number of machines in place of three.

| Option | Why not, or why |
|---|---|
| Never void by a vote, and end the job | One bad machine would end an unattended job, and that is far commoner than three with one error. |
| Ask for more machines | It moves the limit, and a job of three could no longer mend a wrong step. |
| Don't count a machine that has erred by itself | Chosen. It uses evidence that the log already has. |
| Delete nothing in such a void | Chosen too. |

I built the last two, and judged the others by reading.

## What the failing schedule had

There, one of the three had given a wrong result alone for another step, and was in doubt for it. Its vote counted like any other. Without it, two machines stood against two, which decides nothing.
With the timing that had failed, and only this rule added, the job ends with code 4, and other machines then finish the run with no sound step voided. It took 26 redos of the step to get there.

The rule has a cost. A job of two machines, of which one is in such doubt, now ends with code 4 where it would have voided a wrong step.

## What such a void costs

It keeps the files of every checkpoint that it gives up, and the log keeps each step's record. `fork` takes such a checkpoint's folder. Before, it kept the full ones, the newest and those kept for good, which was nearly always all of them.
The three machines then train on, and their steps are wrong, as they would be had they been the job's only machines from the start. Only a `replay` on a sound machine shows that.
