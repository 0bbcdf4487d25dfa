# Sending weights as differences

## The problem

The all-gather was a third of a host's traffic in bf16: 4 GB a step for the 2B model, or 13 s of a 2.4 Gbit/s link, where a forward
pass hides 6 s. Every host holds the last step's copy, and most bfloat16 weights move by a few units in the last place or not at all.

A receiver decodes all 2B weights in every step, and an owner encodes only its part. So decoding speed and size matter, and encoding speed hardly does.

## What was tried

Model S, step 41, batch 8, in messages of 256K weights. Each cell is bits a weight, and GB/s of decoded weights on one thread of a busy machine.

| | lr 2e-5 | lr 3e-4 | lr 3e-3 | against zeros |
|---|--:|--:|--:|--:|
| entropy | 1.11 | 2.77 | 4.58 | 10.46 |
| LZ4 on two byte planes | 3.21, 2.1 | 5.45, 1.7 | 7.60, 1.8 | 13.38, 1.7 |
| zstd level 1 on two byte planes | 1.79, 1.3 | 3.24, 1.0 | 4.80, 0.9 | 11.12, 1.8 |
| the same, with almost no search for repeats | 1.68, 1.2 | 2.99, 1.1 | 4.70, 1.2 | 10.72, 2.4 |
| C alone: a bitmap, nibbles and escapes ([nibbles.c](experiments/nibbles.c)) | 1.83, 4.4 | 3.71, 1.4 | 6.84, 0.7 | 21.0, 1.4 |
| **nibbles and escapes in C, then zstd** | **1.32, 1.6** | **2.75, 1.8** | **4.58, 1.1** | **10.71, 0.7** |

Huffman decoding costs by the symbol, and can't go under one bit for each. Two weights in a symbol halve both. As built, the best of five
passes decodes 2.3, 1.9 and 1.3 GB/s. That is short of the several GB/s that we wanted: for the 2B model it is about 2 core-seconds a step,
or under 1% of eight cores' 34 s. The C loop alone is faster only where few weights move, and its bytes cost CPU on the link too.

The first all-gather of a generation is a difference from zeros, which saves a third with no other code.

## What stays whole

- **Float32 copies.** Their differences took 16.6, 19.0 and 20.7 bits of 32 with zstd on four byte planes. That would save a fifth of an
  fp32 job's traffic, for a second format, and a job that its link limits gains more from bf16.
- **Messages under 4,096 weights.** At that size decoding falls to 0.4 to 0.7 GB/s, near the speed of a slow link.
- **A message whose differences are no shorter.** Its length tells the receiver, so no message grows, even by a flag.

Loopback gets differences too. TCP there moved 1.55 GB for each CPU-second of both ends, about what decoding does. Alternated runs of S on
two hosts of a busy machine gave median steps of 0.21 to 0.49 s with differences and 0.22 to 0.31 s without, which shows only the noise. One
path means that the tests on one machine run what a cluster runs.

## Who is blamed for a flipped bit

An owner could keep the last step's outbox as its old copy. But a flip there, at any time in a step, would make every other host's checksum
fail, and each would blame its own memory. So it copies its rows of the working copy just before the update, which checks them.

Decoding has a thread of its own. In the mesh's thread it would hold up reads and acks. In the main thread, one replica's forward
pass would wait for another replica to reach the same layer.

## Wrong guess

A large `target_length` was to turn off zstd's search for repeats. It turns off the Huffman coding of literals too, and nothing shrank.
