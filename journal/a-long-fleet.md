# A long fleet

The longest run on the fleet's step had about 1,500 steps, and two weeks are about 100,000. **Real processes got to 30,017 steps, not 100,000.** The simulator played the whole range.

| Run | Steps | Changes of hosts | Result |
|---|--:|--:|---|
| Real, with two shards, for 72 minutes | 30,017 | 60 | All digests and 300 held-out losses equal the reference's. It had three amendments and 199,766 spot checks. Steps 20,011 to 24,000 were replayed, and equal. |
| Real, going on from the reference's step 99,700 | 801 | 26 joins and losses | All equal the reference, and steps 100,001 to 100,400 replay. |
| Real, with 11 shards | 1,280 | over 160 | All equal the reference. |
| Real, with a spool of 1,000 bytes, so on the disk | 3,000 | 40 | All equal the reference, and replay. It had nine amendments. |
| Simulated, with short chains | 100,000 | 200 | No promise was broken. A step added 7 KiB to the log at first, and 17.5 at the end. |
| Simulated, with the default saves | 70,007 | 2,100 | No promise was broken. I ended it, since its log would have filled my share of the disk. |

```sh
python -m benchmarks.long_soak --fleet --changes 200 --hosts 3 --timeout 2 --no-backups --set train.batch=2 \
    --set checkpoint.every=10 --set checkpoint.sums=true --set checkpoint.keep_every=10000
python -m benchmarks.long_soak.simulated --fleet --every 10 --hosts 3 --changes 200 --seed 1
python -m benchmarks.long_soak.simulated --fleet --hosts 4 --changes 3000
```

The first row ran the code of `77924750`, from before the fixes below, with its store in tmpfs. I ended it and the third row early, and compared their logs with the reference afterwards. The second to fourth rows had small patches of their own.

Two hosts last, so that their leaks can show. So **no leader was lost** in any of these runs. With only two shards, the hosts that come and go seldom own one, which is why the third row is there. Each amendment starts the hosts' processes again, so none of those took over about 10,000 steps. The agents lasted throughout. No run used a bucket, and the real ones had no backup of their size.

## Why it got no further

| Set-up, on two hosts and three vCPUs, for a few seconds each | Steps a second |
|---|--:|
| A Llama of two layers, with 21 shards | 3.5 |
| One layer, with 11 | 4.8 |
| Two shards | 6.0 |
| And reports 2 ms apart, not 20 | 6.2 |
| Two shards, and a leader that never rests | 14.7 |
| And reports 5 ms apart, with or without a core for each host | 14.7 to 14.9 |
| The leader that never rests, two rows, and a full save every ten steps | 13.3 to 16.0 |

- **A fixed wait.** The leader looks at reports only every 50 ms, or later if nothing wakes it, and a step needs two looks. That is about 100 ms a step. No job with leaves under a second takes this step, so I left it, and the soak turns the rest off. I had first blamed the gap between reports.
- **Fixed costs.** A step took the leader's agent 30 ms of CPU time, and each host's process over 20 ms, with about 10 ms more for each further shard.
- **The machine.** For about half of the hour, the hypervisor took 40 to 50% of each vCPU that often sleeps, and 2% of a busy one. The job then made 3 to 9 steps a second, and otherwise 11 to 14. My other runs shared its cores for the first 40 minutes. So trust the counts below, and not the times.

## What grew, and was fixed

| What | How it showed | Fix |
|---|---|---|
| Each verdict on a fork read its parent's log back to the fork's step, once that checkpoint was retired. On the fleet's step that is three steps later. | `status` of a fork took 57,761 reads and 5.8 s, with its parent 25,000 steps on | It finds the step by halving: 59 reads and 0.2 s. |
| Killed hosts' keys were swept every 16 generations, which a fleet may never have. | 54 keys after 79 machines | They are also swept every hour. |
| The leader kept four records of each host for as long as its generation lasted. | a count of its containers | They go when it forgets the host. A test searches the agents' objects for old names. |
| A bucket's client remembered the listing of each folder whose files have a content type, as behind some gateways. | by reading the code | Beyond 50,000 files it forgets the job's own, but not a corpus's. |

I also took `Directory._durable` for a leak, but it is emptied at 1,000 folders.

## What still grows

- **The log's entries.** In the real run a step added 8.3, 10.4 and then 12 KiB. Packs hold a second copy. In the simulator, with 30 changes in 1,000 steps, it went from 16 to 117 KiB. Its hosts clear no step, which overstates `checks`. Each machine that has come adds about 40 bytes to the authors, up to 1,024 of them, and each kept checkpoint about 200.
  The root is that each increment's entry has the whole state. [Leaving it out lost a save](bugs/log_entries_grow_over_weeks.md), and nothing smaller would change the slope, so it stays open.
- **Commands that read the whole log.** At 30,017 steps, `verify` took 18 s and 286 MiB, and `log` 21 s of CPU time and 335 MiB. At 12,200 they had 147 and 177 MiB. `status` and `log --last 20` took under 0.7 s throughout, and a restart to the next commit took 2.6 s and 1,545 requests.
- By reading only: a fork's verdict still reads the whole log of a parent that has ever had a void. And a [late upload's](fleet-store.md) folder stays until the next generation, while each sweep reads about 100 entries to judge it. No run here had one.

The spool's files stayed between 0.65 and 1.42 MiB a host, with 36 to 38 descriptors.

## The figures

By 10,000 steps. The real run:

```text
71.5 min: 30,000 steps, 60 changes (join: 25, kill: 9, notice: 9, pause: 11, silence: 6), 3 generations, 27 machines, of which 1 led. 3 fleets committed 30,000 steps.
changes                                                   20       20       20
command, log --last 20: requests                          89       65       89
command, log --last 20: s                              0.165    0.104    0.187
command, status: requests                                 70       79       76
command, status: s                                     0.192    0.187    0.168
follower's agent: descriptors                             18       18       18
follower's agent: private MiB                             53     53.9     53.9
follower's agent: threads                                  1        1        1
follower's host: descriptors                              35       35       35
follower's host: private MiB                            57.7     57.9       58
follower's host: threads                                  15       15       16
follower's rank: descriptors                              27       27       27
follower's rank: private MiB                            54.9     55.3     55.5
follower's rank: threads                                   2        2        2
generations                                                0        1        1
leader's agent: descriptors                               20       20       20
leader's agent: private MiB                             54.5     55.2     55.5
leader's agent: threads                                    2        2        2
leader's host: descriptors                                35       35       35
leader's host: private MiB                              59.3     59.6     59.8
leader's host: threads                                    15       14       16
leader's rank: descriptors                                27       27       27
leader's rank: private MiB                                55     55.5     55.9
leader's rank: threads                                     2        2        2
log: new KiB a step                                     8.31     10.4       12
log: new files a step                                   2.25     2.27     2.28
requests a step                                         73.1       77     77.1
store, checkpoints: MiB                                0.452    0.829     1.03
store, checkpoints: files                               42.5     52.5       57
store, cluster: files                                   16.5     24.5       29
store, log-packs: MiB                                   45.3      147      232
store, log-packs: files                                   13     37.5       55
time of a join: s                                       1.81     1.32     1.43
time of a kill: s                                       1.41    0.985      1.1
time of a notice: s                                     0.34    0.174    0.183
time of a pause: s                                      2.31     1.68     2.86
time of a silence: s                                    3.23     2.52      2.4
time of a step: ms                                       160     75.2     99.1
```

The simulator, with the default saves:

```text
70,007 steps, 2,100 changes, 1,052 machines, of which 1 led.
CPU time of a step: ms            32.1     36.5       43     47.4     43.9     40.9     61.6
generations                          1        0        0        0        0        0        0
lasting agents' objects: KiB       308      472      663      766      954     1034     1143
log: new KiB a step               15.5     32.1     48.5     64.4     80.6     96.6      117
requests a step                   98.5      103      105      105      105      105      105
simulated time of a change: s    0.929    0.792    0.952    0.778    0.951    0.896    0.914
state, checkpoints: KiB           3.01     4.37     7.76     7.96     9.76     11.8     14.5
state, checks: KiB                5.45     11.3     17.2     23.1     28.9     34.7     40.7
state, current: KiB               6.21     12.1     17.8     23.5     29.3     34.9     61.5
state, self_tests: KiB           0.435    0.401    0.425    0.378    0.331    0.331    0.392
store, without the log: MiB      0.253     1.16      2.1     1.55     3.57     3.51     5.96
store, without the log: files       71      171      239      183      291      281      361
```
