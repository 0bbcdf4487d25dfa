# Stages on 64 real hosts

## The questions

One machine holds a single stage of the 9B model, and 16 hosts had too little memory for even cuts or the delay. These need the target's own 64 hosts:

1. Does the 2B job with 63 rows step in 12 s, with saves on? Does it have the same digests in two stages?
2. What share does the 9B model keep with rows of 2,048 tokens, and with rows of 8,192? `plan` says 81% and 73%.
3. At 8,192, does a step have equal bits when it is computed calmly, and from the store through a loss and a join?

## 256 hosts

As processes on one machine, 256 hosts share a few cores and have no links, so their share means nothing. What do 256 real machines of one vCPU keep, beside 64 of them? Do a loss and a join work there?
