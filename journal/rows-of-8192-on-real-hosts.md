# The 9B job with rows of 8,192 tokens

## The questions

This is the harder target's job, and it has never run.

1. Does it fit hosts of 32 GiB, as `plan` says, and what share does it keep with a million tokens a step? The goal is 60%.
2. Does a step have equal bits when it is computed calmly, and from the store through a loss and a join?
3. Does `int8-full` train on real hosts?

Fewer hosts can't answer them. On 16, eight stages don't fit. On 32, with half the rows, each host's state takes the memory of the rows in flight, and `plan` says that a step takes 1.9 times as long as on 64.
