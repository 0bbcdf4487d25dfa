# A host's arithmetic in the brief's job

On 64 real Zen 5 hosts a step cost each host 109 core-seconds, where a row alone takes 61. This entry accounts for the difference, and has what was cut from it. No bit changed.

**Decision:** the codes on the wire stay. Differences are applied in one pass, frames travel from the ranks in fewer pieces and copies, and freed pages serve more sizes.
Together that should save about 2.5 core-seconds a step, and 1 to 2 more in a run's first steps. These are sums of local measurements, scaled to 2 billion values. The rest of a host's time is products near the processor's peak, work done twice, the network and other tenants.

**Real** figures are from perf and py-spy on three of 64 Zen 4 hosts, before these changes, in a step of 27.3 s. The others are from four cores of a crowded Zen 5, where equal runs differ by up to half.
[`calm_host.py`](experiments/calm_host.py) takes one real host with four layers of the 2B model through calm steps, among 63 stand-ins. The coders were timed on the terms and weights of step 14 of a real model of width 1,024.

## Where the ranks' extra time goes

| Core-seconds a step | Zen 5: 74 against 61 | Zen 4, real: 114 against 100 |
|---|--:|--:|
| leaves that were done twice or cut short, by their part of the hosts' time | 5.8 | 15 |
| the Rice coder | 1.1 | 1.2 |
| the weighted sums that check it | 0.7 | 1.0 |
| Python and copies, of which over half is for the pieces | 2.2 | about 3 |
| spinning and napping for a partner, with the kernel's part | 2.8 | about 2.5 |
| interrupts that land on a rank | not seen here | 2.6 |

The Zen 5 column scales a local profile, but for its first row. A solo row has some of the last three rows too, so a column may add up to more than its difference. **The largest part is no arithmetic, but leaves that don't count.**

These suspects were cleared. The shape is TP 8 with no recomputation, as alone. Weights are quantized as they are packed, in a solo row too, and a host has one leaf a step, so there is nothing to keep. Hashing the working copy is the host process's work.

**The products have no room left.** I timed them in turn with a loop of bare multiply instructions, since a busy neighbour changes the peak from one second to the next.

| One core, in GOP/s | The product | The bare loop |
|---|--:|--:|
| int8, 2,048 by 2,560 by 896, whose scaling takes 9% of the instructions | 641 | 702 |
| bfloat16, 896 by 2,048 by 2,560 | 308 | 336 |
| Newton-Schulz on 7,168 by 2,560, useful work: the Gram matrix, its square, the last product | 278, 247, 279 | 340, 342, 316 |

Against a peak that was measured once, on an idle core, the same tiles had seemed to reach only 70%.

## The host process

| Thread | Real core-seconds | Of which |
|---|--:|---|
| updates | 9.4 | nearly all Newton-Schulz's products |
| the main thread | 5.9 | encryption, sockets and Python |
| weights | 5.2 | Zstandard 1.4, adding differences 1.5, hashes 1.2, and the copy from the other working copy |
| the gatherer | 2.0 | 2,700 wakes, two copies of each frame, and new pages for the first |
| sums | 1.8 | decoding and adding 1.4 |
| lanes | 0.9 | the update's elementwise passes and hashes |

Clearing huge pages took another 1.5 of those on two of the three hosts.

## Each change by itself

| Change | Before | After | The least | Core-seconds a step |
|---|--:|--:|--:|--:|
| A difference is added from one working copy into the other, with no branch for its escapes, and hashed in cache. Ns a value, at 2.5 bits | 0.76 | 0.47 | 0.12, a copy | 0.6 |
| The same at 3.7 bits, without Zstandard's 0.6. Real differences had about 3.2 bits. | 0.74 | 0.38 | 0.12 | or 0.7 |
| A frame's weighted sum is a native loop, and follows the coder. Ns a value | 0.33 | 0.15 | 0 in cache | 0.35 |
| Small groups are decoded in bytes. Ns a value, in turn in one process | 0.48 | 0.38 | about 0.2, the total's memory | 0.2 |
| Pieces have three runs. A local rank's ms outside the C module, twice each | 814, 748 | 689, 660 | | 0.7 |
| The gatherer reads codes straight into the payload | not timed alone | | | about 0.5, from the real profile |
| Freed rooms serve smaller arrays. GB of new pages in steps 3 to 14 | over 5.2 | 0.3 | 0 | 1 to 2 until step 8 |
| Passes pause only while the cores have work. A local step in s, twice each | 4.95, 4.72 | 4.80, 4.65 | | none; within the noise |

Lockstep shares the loop for differences and the decoder. With AVX2 the first row took 0.7 to 0.9 ns, where it had taken 0.9 to 1.3.

**New pages.** [Recycling](fleet-cpu.md#new-pages) reused a room only for the same size, to within an eighth. But one real frame had 16, 14, 11, 11, 8.5, 10, 6.5 and 5 MB in steps 4 to 11, so nearly every step met new sizes, until 8 GB were kept.
[`recycled_frames.py`](experiments/recycled_frames.py) replays those sizes. An array now takes the smallest room under four times its size, and the rest of the room is freed again, which splits the huge page that they share. Without that, the memory that the kernel can't take back grew by up to a fifth.

**The payload's size** is guessed from its first piece, which was within 6% of the mean piece for nearly all hidden matrices. My first version used the last step's size, which the same records ruled out.

## The update

A usual real owner took 2.5 s from the decision to its last update, where its 10 core-seconds need 1.3. About 0.5 s of that is the last matrix's elementwise passes, on one core.
**The last owner took 5.7 to 7.6 s.** In each of ten steps it had lost 3.4 to 4.8 cores to other tenants, and mostly owned a single large matrix. So the chain's seconds are a matter of who owns what.

**Stretches on all cores: not kept.** [The patch](experiments/stretches-on-all-cores.patch) gives a large matrix's stretches to the tiles' threads. These are seconds without Newton-Schulz on four cores, which idle-class spinners kept awake:

| CPU / wall | In the lane | On all cores |
|---|--:|--:|
| one matrix of 18 million values | 0.24 / 0.25 | 0.41 / 0.22 |
| two | 0.60 / 0.41 | 0.86 / 0.40 |
| one, in stretches three times as long | 0.46 / 0.54 | 0.57 / 0.26 |
| one, with no spinners | 0.28 / 0.28 | 0.41 / 0.35 |
| one, later, when the machine had half the load | 0.24 / 0.24 | 0.41 / 0.16 |
| the same with no spinners | 0.23 / 0.23 | 0.35 / 0.14 |

So it saves 0.1 s a matrix on sound cores, for over half as much CPU time again, and may lose on robbed ones, whose owners are the last.
A stretch gives up the interpreter's lock about 58 times, and futex calls were a sixth of the samples.

**One native call for a stretch isn't the cure that [the earlier entry](fleet-cpu.md#the-update-was-bound-by-the-interpreters-lock) hoped for.** By my count it would replace 15 of those 58 calls, and repeat the optimizer's rules in C. About 40 are for BLAKE3, one for each block, and for XXH3, which are libraries.
So I didn't build it, and the update on 9 to 15 hosts is as it was. What stands in the way is the digest's call for each block, under one interpreter's lock. Owners in several processes, or an interpreter without that lock, would lift it.

## Other things that failed

| Tried | Result |
|---|---|
| Joining a level's four masks before they are written | 0.51 ns a value against 0.52. A real group has only six levels, and the time goes to mispredicted ends of loops. |
| A code in which the values that reach each level are compacted, over blocks of 4,096. Only its sizes were worked out. | Frames grow by up to 12%, since rows differ in scale, and most differences by 1 to 5%. It can't go under a bit a value. It might save 1 core-second of Zstandard, but a bit a value costs about 1.2 on the link. |
| Coding differences a group at a time, in local arrays | twice as slow as the plain loop that GCC vectorizes |
| No `MADV_FREE` for scratch, since each huge page costs a flush of other cores' TLBs under the lock | about 5% of the elementwise passes, for memory that the plan doesn't have |
