# Checking master weights and moments between steps

## The problem

The working copy had checksums, but moments, and a bf16 run's master weights, had none. Each step's
digest was taken of whatever they held, and never compared with anything. A bit flipped in one was
trained on, committed and saved, and `verify` called the result sound.

## Options

The update already takes about 32,768 elements at a time, so that it can hash them while they are in
cache. A check just before it reads the same bytes that the update is about to read.

`journal/experiments/state_checks.py` times one rank's whole update of a 55M Llama with AdamW, in
nanoseconds a parameter. It ran on one core of a shared AMD EPYC machine with a load of about 9. The
figures are the best and the median of 9 interleaved rounds.

| Check before the update | fp32 | bf16 |
|---|--:|--:|
| the working copy only, as before | 4.97, 5.22 | 5.08, 5.85 |
| XXH3 of each array, renewed after the update | 5.82, 6.00 | 6.17, 6.67 |
| each block's BLAKE3 lanes, taken again | 8.66, 9.43 | 9.71, 10.05 |

Comparing with the digest's own lanes needs no second kind of hash. But it costs about five times as
much as two passes of XXH3, and would keep 2 KiB for each block. We took XXH3: about 0.8 ns a
parameter in the median, or 15% of the update. Projected to 2B parameters on 1,024 ranks, that is
2 ms of a 12 s step.

Frozen master weights are checked each step too, and everything is checked once more after a
checkpoint's last copy. The one-process reference compares its digest instead, which is plainer.

## What it doesn't cover

A flip in a gradient or an activation, or a wrong result of the update itself, is arithmetic, not
state at rest. Only computing the step again finds that.
