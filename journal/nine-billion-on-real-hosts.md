# The 9B model on real hosts

## The questions

Its state takes 99 GiB and its hosts about 400 in all, so one machine has only run single stages of it. These need more machines:

1. Does the whole model step on hosts of 8 vCPUs and 32 GiB, with the memory and the step time that `plan` says?
2. Do a full save, a silent loss and a join work at that size, and what does each cost?

By `plan`, 11 hosts are the fewest with AdamW. Sixteen are the fewest that give each of eight stages a second host, so that a loss leaves the cuts alone.
