# Integer sums can't tell no gradient from one that is rounded away

**Found by:** the tester of the new integer sums, and their author.

**How it showed:** With a constant in the loss, a reward after 1,185 steps without a gradient was capped. And one parameter's gradient that fell to 1e-7 of the others' was still lost 586 steps later.

**Cause:** Sums of zeros stand for both. The rule guessed from whether the loss was 0, and stopped a quantum's fall at 2^-8 of the model's peak to limit a wrong guess.

**Fix:** The kernels flag a row with a value that isn't zero. Quanta fall only if such a parameter's sums are zero. The guess and its floor are gone. `unbiased_sums` had not been released, so it keeps its name.

**Test:** `test_a_gradient_arrives_whole_after_a_long_time_without_any`, `test_the_quanta_find_one_parameters_gradient_that_drops_far_under_the_others`, and the tests of `fading_job`, with kept leaves and saved sums.

**Cost:** See [the decision](../unbiased-sums.md#what-it-costs).
