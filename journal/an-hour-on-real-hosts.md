# An hour of the 2B job on a real spot fleet

## The questions

The 2B job has run for 39 steps at most, and never with stages through a fault. One machine can't hold even five of its hosts.

1. Does it go on unattended for an hour, in two stages, through the spot benchmark's changes? Do memory and a step's time stay flat?
2. Are its digests those of the earlier runs without stages, and does a late stretch replay in another layout?
3. What do the changes cost after [the last fixes](changes-of-real-hosts.md), and how much of the time is kept?

The fleet has ten machines, which is what the budget allows. With seed 1 it keeps at least five, and that many can hold the job.
