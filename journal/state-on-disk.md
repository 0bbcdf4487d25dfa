# Auditing a model that no host holds

## The problem

With pipeline stages, 9B trains on hosts of 32 GiB. But `replay` on one machine and `reference` needed 20 to 28 bytes a parameter, so nobody could check such a run without a fleet.
Beside its state, the reference held a whole leaf's gradient, the integer sums, and their float32 copy.

## The design

- **One allocator.** Whatever has the size of the model comes from `Footprint.zeros`, which gives plain arrays or mapped files. The trainer doesn't know which, and already walked its arrays in order.
- **Gradients stream.** A pass hands each use's gradient to a function as it finishes. Integer sums add it at once, and later become floats in place. The tree keeps only a left half at each level.
- **The kernel pages.** Nothing of ours evicts. Files are unnamed, so a kill leaves none, and their space is taken at once, so a full disk is an error and no `SIGBUS`.
- **A replay for which no layout fits is the reference.**

| Option | Why not |
|---|---|
| The stages' own programs, one stage at a time, with activations on disk | It would read each weight once a step, and not once a leaf. But it is a second trainer, needs integer sums, and the reference would share the cuts that it should check. Not built. |
| Ranks whose shared memory is in files | They use 28 bytes a parameter where the reference uses 19, and ask for huge pages. Not built. |
| Releasing pages behind the walk | It makes the resident size look small, but the pages stay in the kernel's cache either way. Not built. |
| The plain interpreter on disk, for `inspect` | Every rule allocates its own values, and closures keep them. At 9B and 8,192 tokens its estimate is 245 GiB. `inspect` refuses at once, and names what fits. |

## Measured

The limit was a real kernel's: User-Mode Linux with 476 MiB and no swap, on ext4. The run had 171M parameters, Muon, the delay and integer sums, so its state of 2.7 GiB was 5.8 times the memory.
`samebits replay`, with no option, chose 3.9 GiB of files, loaded an increment, and got the next step's digest. Nothing was killed. It read 13.5 GB and wrote 8.3.
It took 21 minutes, which says nothing about a real machine: each page fault there goes through `ptrace`.

With the files all cached, three steps of 222M took 6.1, 3.2 and 3.5 s, and in plain memory 5.8, 3.4 and 3.5, on three cores. The speed from a real disk was not measured.

These are the estimates for rows of 8,192 on 30 GiB. Neither job was run.

| Job | A leaf's activations | Recomputed | Disk |
|---|--:|--:|--:|
| `nine_billion.toml` | 49.4 GiB | 7.8 GiB | 202 GiB |
| `targets/experts.toml` | 49.5 GiB | 7.6 GiB | 767 GiB |

A leaf reads and writes all sums, 8 bytes a parameter, and reads the weights twice. A dense model computes for minutes on that. A mixture of experts computes on a tenth of its weights, so the disk will set its pace. If that matters, build the first option.

## The other commands

[The benchmarks](earlier-benchmarks.md#other-commands) have their peaks. Most already worked a shard or a tensor at a time. Reading the code for a vocabulary of 248,320 showed what a small model hides:

- `diff` held one parameter of both runs with all moments, and a copy while it joined the blocks: up to 60 GB for that embedding. It now goes by groups of blocks.
- [An export's comparison](export-comparison.md) held the model in float32, and about six copies of a row's logits.
- `eval` refused weights that didn't fit. They now go to a file.
- Reading an increment scanned its whole manifest for each group of blocks, and ran Muon on one thread. On three cores, `verify` of 94M went from 14.6 to 8.7 s.

Four stages of 222M on one machine peaked at 6.7 GiB in all, from published weights and with held-out losses. From random weights and with neither those nor spot checks it was 6.9.
Spot checks were on in the first, but its three steps logged no passed piece, so that shows little about them. A piece has about 8 MiB at most.

## No limit stops 35B

`python -m benchmarks.dry_run benchmarks/targets/experts.toml` builds these from the real partition. Each is given as a part of its limit.

| On 256 hosts | 8 ranks each | 32 ranks each |
|---|--:|--:|
| the spec | 0.7% | 0.7% |
| a full save's manifest | 7.3% | 8.2% |
| an increment's manifest | 1.8% | 3.2% |
| a host's report of a save | under 0.1% | under 0.1% |
| a step's totals | 27% | 27% |

## Wrong guesses, and what is left

- Sharing `first_quanta` showed that `inspect` measured only a batch's own leaves. So for step 1 of a batch of one leaf it reported a difference that wasn't there.
- With Muon, each increment costs one machine a whole orthogonalization: by its FLOPs, minutes at 9B, and a chain can have 48. Name a full checkpoint's step where any will do.
- The footprint is chosen once, from the memory that is free then.

## Used by someone else

Three recipes were killed, resized and amended, and then replayed from disk, with `ulimit -d` at 322 MiB and the free memory patched to 150 MiB. All were equal.
But `reference` failed at its first save, since it copied up to 16 shards at once. A lone writer now keeps those within an eighth of the free memory.
