# The fleet's step on real hosts

## The questions

One machine can't hold six hosts of the 2B model, and its small model doesn't reproduce the 37% of release 0.6.0 ([fleet-on-one-machine.md](fleet-on-one-machine.md)). So only real machines can answer these:

1. What share of their solo rates do 9 to 15 hosts deliver on the fleet's step, through the changes of `plan(6, 6, 240, 16)`? The gate is eight points over 0.6.0 on the same hosts, and the goal is 60%.
2. Do both releases give the same digests at that size, with eight ranks a host and spot checks on?
3. Where does the time go, and what does each kind of change cost?
4. Does a host stay within 31 GiB, with frames that reach its disk?

The smallest cluster for that plan is 16 hosts of 8 vCPUs, and ten machines of 2 vCPUs for the store's disks.
