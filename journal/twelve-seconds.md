# The brief's job in a 12 s step

## Where it stood

These tables were measured before the work on speed began. The last column of the first is what `plan` then expected.

This is `benchmarks/target.toml` at 863177d1, with 63 rows, `int8-full`, integer sums, Muon, the delay, spot checks, `schedule.warmup=10`, `layout.link_gbit=2.4` and `checkpoint.keep=2`.
It ran on 64 AMD hosts of 8 vCPUs and 8 ranks, with one MinIO on 16 machines of 2 vCPUs. The network is a tunnel on the hosts' own cores. Each figure is from one run, and the two runs were made one after the other on the same hosts.

**The limit is 7.7 s a step:** 63 rows over the sum of the solo rates, with nothing for the update or the traffic. Alone, hosts took 5.5 to 10.8 s a row. The brief asks for 12 s.

| Calm steps | Steps | Seconds a step | Times the limit | Share | Tokens/s | `plan` said |
|---|--:|--:|--:|--:|--:|--:|
| **the fleet's step, which samebits picks** | 4 to 14 | **20.3** | 2.7 | 38% | 6,349 | 19.6 |
| lockstep, by `checkpoint.sums=false` | 4 to 31 | 18.2 | 2.4 | 42% | 7,100 | 16.0 |
| lockstep, once its two early saves were over | 9 to 31 | 16.3 | 2.1 | 47% | 7,900 | |

The docs have 13.0 s for an earlier release's lockstep, on other hosts with about the same solo times. Nobody has looked for what was lost since.
`plan` itself expects lockstep to be a fifth faster at ten preemptions a day, and samebits picks the other step.

### The chain

Two steps are open, so a step's chain is two steps long. These are means of steps 6 to 14, in seconds after the commit of the step before last.

| Phase | Half | 90% | The last | The tail | Adds to the chain |
|---|--:|--:|--:|--:|--:|
| a host has the weights | 2.8 | 3.7 | 4.8 | 1.1 | |
| a leaf is claimed | 3.5 | 5.9 | 9.8 | 3.9 | 3.5 |
| a leaf has its first result | 16.6 | 22.8 | 25.8 | 3.0 | 13.1, and 9.2 until the last |
| totals are whole | | | 31.4 | | 5.6 |
| an owner has prepared its update | 33.6 | | 36.2 | | 4.8 |
| the record, and then the increment, are logged | | | 40.8 | | 4.6 |

| Of the hosts' time | | Core-seconds a step | The fleet's step | Lockstep |
|---|--:|---|--:|--:|
| in a leaf that counted | 64.3% | passes, where a solo row takes 61 | 74, with their coding | 62 |
| waiting for weights | 17.5% | the owner's side and transfers | 22 | 22, with the coding |
| waiting for the commit | 9.1% | the kernel and the tunnel | 13 | 13 |
| in a leaf that was done twice | 5.5% | taken by other tenants | 7 | 7 |
| between leaves | 3.5% | waiting for the disk | 0 | 0 |
| | | idle | 46 | 49 |

The fleet's figures are of steps 4 to 14, and lockstep's of steps 2 to 31. They cover all of the time, and not only that up to the 90%, since steps overlap. Of the host process's time, 26% is its main thread, 26% updates, 24% weights and 8% sums. A host sent 2.0 GB a step, and 1.6 in lockstep.

**Why the last were last.** In 8 of 11 steps the last leaf was over 1.2 times slower than the others, and in 3 it had been given out again. A leaf took 1.6 times its host's solo time, and the slowest tenth over 2.
Totals then waited 0.6 to 14 s more for frames of leaves that were done. The commit took 1.7 s as a rule, and **15 and 12 s beside a full save.**

### What follows

Hosts are both too busy and too idle. With no idle core the step would still take about 15 s, so 12 s needs both kinds of change.

- **The commit and the weights are 8 s of the chain.** A working copy is a cache, and a try is named by its inputs. So a host may load a prepared step's weights and begin on them, provided that its frames count only once that very digest is committed. Owners still apply nothing before the commit. DESIGN.md allows this, but a step's authors must then cover one more open step.
- **A full save holds up commits.** Give the commit's few requests their own way, or pace the save.
- **The tail is 15 s,** from the usual leaf's end to whole totals. A backup begins a leaf of 13 s anew, so it can hardly win. Find out why finished leaves' frames are late, and whether slow hosts should own less or compute less.
- **A host works 109 core-seconds for a row that takes 61 alone,** and 97 in lockstep.
- `int8-max` would cut passes and Muon. Report it apart, since it moves the limit too.

### Faults at that size

All 31 steps had the same digests in both runs, though the first met these faults. No host ended by itself.

| Fault | What it cost |
|---|---|
| a pause of 30 s, with `--min-hosts 64` | the pause |
| a power cut on the leader and one more host, and then `amend --set cluster.min_hosts=16` | **138 s from the amendment to a step.** A setting that touches no bit restarts the whole fleet. |
| eight hosts cut off from the rest for 40 s | about 35 s. They were dropped after 3 s, and lost their weights and shards. |
| a host with 5% loss and 100 Mbit/s | about 20 s, and it was left out |
| the silent loss of half, with the leader | **137 s to the next commit,** of which 43 were until a generation began. The first new leader gave up. |

The first step was committed 92 s after the launch, and the second 53 s later. `status` took 8 s.

## The questions for real hosts

One machine can't hold five of these hosts, and has no links that share their cores.

1. Where do a finished leaf's frames wait, which requests make a commit slow, and what does the host process do? The tables above have no record of single frames or requests.
2. Is 0.6.0's lockstep faster than today's on the same hosts?
3. What does each change gain, and what do all gain together, with equal digests?
4. What do the silent loss of half of the 64 hosts, and a spot fleet's changes on 9 to 15, cost afterwards?

The first three need all 64 hosts, since an owner's work, the tail and the store's load depend on their number.
