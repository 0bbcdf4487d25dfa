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

Milliseconds of CPU time in a rank's step, of which the model's compute is about 300. The five variants ran at the same time, three times, on a machine that was overloaded, so step times say nothing.
Connections were paced to 12 MB/s, and all digests were equal. The last column is a **projection**: the median, plus 6 ns for each byte.

| | Bytes a parameter | Frames | CPU time in the three rounds, sorted | With a tunnel |
|---|--:|--:|---|--:|
| 0.2.0, never packing | 2.34 | 1,630 | 917, 969, 1,017 | 1,870 |
| 0.2.0, always packing | 1.78 | 1,570 | 1,199, 1,251, 1,288 | 1,930 |
| the new coder | 1.72 | 1,460 | 1,084, 1,129, 1,179 | 1,790 |
| and a low-water mark (removed) | 1.72 | 1,460 | 1,102, 1,134, 1,167 | 1,790 |
| **and larger buckets** | 1.72 | 960 | 1,003, 1,019, 1,046 | 1,680 |

So a core saves about a tenth, and the link a quarter of its bytes. Release 0.2.0 was between its two rows, since it packed only while buckets waited.
Where a byte costs nothing, always packing is a loss, which the larger buckets don't quite pay for. Weights are coded on the same terms, so we took the one rule for both.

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
