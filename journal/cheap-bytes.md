# Cheaper bytes, with no bit changed

**Decisions:** between machines the tree's gradients are always packed, in place, by a coder in C. With many hosts, the buckets in the middle of a model grow.
On one machine, the window asks for fewer acks. A job with one bucket ships it without a second thread.

## The problem

On hosts whose link is a tunnel on their own cores, the 2B model's row takes 10 s alone and 17 s beside its traffic. Plain sockets there cost 5 to 7.5 core-seconds
for each GB sent and received. So a byte that isn't sent saves about 6 ns of a core, besides its time on the link.

`experiments/byte_costs.py` runs 16 hosts of one rank with 64M parameters, whose frames are as large as the 2B model's on 64 hosts. `perf` gave these parts of all CPU time, in release 0.2.0's code with packing off:

| Our kernels, with the model's own compute | The operating system | The interpreter | Zstandard, for weights | Checksums |
|--:|--:|--:|--:|--:|
| 42% | 25% | 17% | 7% | 4% |

Copies in and out of sockets were only 2.5%, and switching between threads about 11%. So the count of frames matters, and copies and checksums hardly do.

## Each change's own gain

Milliseconds of CPU time in a rank's step, in the three threads that move bytes, with the operating system's part. The variants took turns three times on an idle machine of 32 vCPUs,
and all digests were equal. The last column is a **projection**: the median, plus 6 ns for each byte.

| | Bytes a parameter | Frames | CPU time in each round | With a tunnel |
|---|--:|--:|---|--:|
| 0.2.0, never packing | 2.33 | 1,330 | 710, 698, 674 | 1,590 |
| 0.2.0, always packing | 1.77 | 1,230 | 1,055, 976, 952 | 1,660 |
| the new coder | 1.71 | 1,220 | 838, 830, 798 | 1,490 |
| the new coder and a low-water mark (removed) | 1.71 | 1,220 | 842, 812, 801 | 1,470 |
| **the new coder and larger buckets** | 1.71 | 760 | 738, 680, 702 | 1,360 |

So the link carries a quarter less for the CPU time that plain frames took, and with a tunnel a core would save 15 to 18% of its work on traffic. Release 0.2.0 was between its two rows, since it
packed only while buckets waited. Steps took 1.8 to 2.05 s in every row, since these links were no limit. Where a byte costs nothing, always packing is a small loss. Weights are coded on the same terms, so we took one rule for both.

## The coder

NumPy split each float's top byte from the rest, and Zstandard's Huffman coder packed it. That cost about what the saved bytes did, so it was switched on and off by the queue's length.
These are the bits of entropy in a bfloat16 gradient's exponent, in eight matrices of a small Llama at step 8. Sign and mantissa add 8.

| Coded as | Bits |
|---|--:|
| the top byte, as 0.2.0 did | 2.8 to 3.4 |
| the exponent | 2.7 to 3.4 |
| its distance from the mean of 256 neighbours, in pairs | 2.5 to 2.6 |
| **its distance from the largest of its neighbours, in pairs** (measured with 64) | 2.5 to 2.6 |
| its distance from its row's mean and its column's | 1.5 to 2.5 |

Columns would save another 2% of the bytes in most matrices, for a second pass and a table in every frame. We didn't build that.

| On one core, for 131,072 values | Packing, ns a value | Unpacking | Bits a value |
|---|--:|--:|--:|
| 0.2.0 | 2.0 | 1.5 | 10.9 to 11.3 |
| in C, with two codes to a Huffman symbol | 1.5 | 0.9 | 10.5 |
| with loops of a fixed length for whole groups | 0.9 | 0.5 | 10.5 |

Signs and mantissas are written over the gradient, and leave from the ring like a plain frame. So packed copies can't pile up, and the logic that watched the queue is gone.

## Larger buckets

With 48 buckets, an owner's frame on 64 hosts is 160 KB, and a rank sends 3,000 of them. But only the first and last buckets need be small: the link waits for the first, and the step for the last.
Those between now grow to 256K values an owner, or a sixteenth of the model. That makes about 20. The ring holds four, so it grows from an eighth of a gradient to a quarter. On 16 hosts the 2B model's buckets are as they were.

We didn't build one frame for each pair of hosts. It would make frames eight times as large again, but one rank would receive for all, and hand the rest on through shared memory.

## What didn't help

- **A low-water mark on the socket,** so that a frame's rest wakes the loop once. For 360 KB in packets 1 ms apart it took a frame from 396 to 472 µs down to 272 to 335. In the whole job above it changed nothing,
  and a kernel that doesn't grow its buffer to the mark would wait for ever.
- **Fewer Python calls in the link and in barriers.** Two pairs of small jobs took 20.7 and 20.2 ms before, and 20.6 and 21.0 after. It stayed, since it is no longer to read.

## Small jobs on one machine

`experiments/rank_cpu.py` with `examples/demo.toml`, in milliseconds of CPU time for a rank's step, on 8 cores of a busy machine. A third of all frames were acks.

| | 16 x 8, two alternated rounds | 12 x 8, all at the same time |
|---|---|--:|
| release 0.1.0 | 18.1, 20.0 | 19.9 |
| before | 20.6, 21.0 | |
| a window of 2 MiB, where no frame leaves the machine | 19.2, 20.4 | 20.5 |
| and no second thread for a lone bucket | | 19.3 |

The window stays on one machine, since it also bounds the sockets' memory, and so the fault tests still go through it. A lone bucket is finished only when backward ends, so its thread hid nothing.

On an idle machine of 32 vCPUs, 1,024 ranks as 64 x 16 alternated with release 0.1.0, with equal digests. This has all the changes since, and not only these two.

| | Median step, s | CPU time in a rank's step, ms |
|---|---|---|
| release 0.1.0 | 0.80, 0.77, 0.73 | 23.1, 21.8, 21.1 |
| now | 0.74, 0.70, 0.68 | 21.8, 20.9, 20.0 |
