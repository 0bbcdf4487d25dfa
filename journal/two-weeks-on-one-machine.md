# Two weeks on one machine

Two weeks on a spot fleet are about 100,000 steps and 5,000 changes of hosts. The long soak had had that many steps, but only 140 changes. It checked only digests,
and no host was kept alive so that it could leak. Now two hosts last, every other has a new machine's name, and everything is measured by tenths.

A change takes real processes seconds, even with launchers that are forked. So an hour on three cores held **30,000 steps and 1,362 changes**, and the
simulator played **100,000 steps and 5,000 changes**. Tests ran on the same cores, so the times are noisy: trust the counts. Both tables are at the end.

## What grew, and was fixed

| What | How it showed | Fix | After |
|---|---|---|---|
| Each state listed every generation's slot, and each save stores a state. | 2.7 KiB at 500 generations, 5.6 at 1,000 | It lists the last 100, whose states lead to the rest. | 0.7 KiB at 5,000 |
| `status` read every generation's entry. | a request more for each | It reads the last 100, unless given `--all`. | 129 to 148 requests throughout |
| The leader kept each host's names and terms. | 102 of each after 102 hosts | It remembers 512 that have gone. | growth fell from 160 KiB to about 20 for 500 changes |
| Killed hosts left their keys in the store. | 18 keys after some 22 hosts | The leader deletes those that it hasn't heard for two sweeps. | at most 38 files in `cluster/`, with 685 machines |
| The leader's agent grew with the log's packs. | 49 to 143 MiB | See below. | **The soak was not repeated.** |

I first blamed the writing of packs. Alone, on the soak's log, that left 22 MiB in the heap, and it leaves 1 now that a pack is built in a mapping.
Reading them left 78 MiB: to check a few recent entries, the garbage collection parsed a whole pack. It now reads packs only for over 1,000 entries.

## What still grows

- The log's bytes for a step, from 15 to 122 KiB, and the simulator's CPU time for a step, from 16 to 32 ms. Of a state's 91 KiB at the end, 48 are the generation's entry with its authors,
  which stop growing at 1,024 stays. Kept checkpoints are 20, and the ranges of steps that no sweep cleared about 21.
  - Increments' entries could go without a state, which is the root. But a damaged entry before one would then hide a confirmed save from the log. That needs a design of its own.
  - Old unchecked ranges could be joined. But a step that differs withdraws all clearances only if it counts as checked, so joining is not the safe side.
- Each generation deletes a `pending` mark for every kept checkpoint, in the background.
- An agent trusts the key of each host that it has met, for good. The follower's agent grew by 0.4 MiB in all.
- `verify` reads the whole log, and holds it in memory.

## The time kept in `status`

It showed up to 18 points more than `benchmarks.spot`. A first step was valued by earlier ones, and if those were slower, it made up for all past losses.
Slow steps after the first counted in full, a second weighed the same on any number of hosts, and a leaver's last seconds were not seen.

Now all of a generation's host-seconds are lost, but for what its steps are worth. Its first 15 are each worth a usual step of that same generation.
Until it has timed three, earlier generations give an estimate, capped at the time that has passed. With `cluster.notice`, a leaver is alive until its notice ends.

My first version stored the mean number of hosts as an eighth number in `times`. The frozen runs' tests refused that, rightly, since programs unpack seven. The leader now keeps it in memory.

One simulated fleet agrees with the definition to two points. **It was not compared with `benchmarks.spot` again**, which needs 16 cores. That benchmark states no notice,
so its "left early", up to 10.6 points in one run, is still out of sight.

## The figures

```text
59.6 min: 30,000 steps, 1,362 changes (join: 681, kill: 240, notice: 208, silence: 233), 1,192 generations, 685 machines, of which 1 led.
changes                                                  139      134      140      137      139      141      140      140      120      132
command, backup: requests                               7041    21745    21083    20818    21633    24942    20100    14903    15233    20052
command, backup: s                                        11     22.9     29.7     15.5     33.6     20.2     19.7     9.91     20.8     12.8
command, log --last 20: requests                          48       56       63       76      100       86       67       54       45      104
command, log --last 20: s                             0.0534    0.154    0.106   0.0887    0.206    0.182    0.191   0.0728   0.0737   0.0938
command, resume: requests                               1090     1293     1310     1323     1381     1381     1395     1418     1450     1263
command, resume: s                                      8.11     5.17     6.04      4.4     5.65     5.55     5.58     4.71     7.28    0.953
command, status: requests                                131      146      129      129      144      131      131      129      137      148
command, status: s                                     0.124    0.263    0.225    0.187    0.721    0.572    0.841    0.184    0.352    0.266
command, verify: requests                               2568     5236     8047    10739    13526    16545    19184    21188    23267    26101
command, verify: s                                     0.657     4.94     5.45     7.22     10.4     13.9     16.4     13.7     22.5       14
follower's agent: descriptors                             17       17       17       17       17       17       17       17       17       17
follower's agent: mappings                               415      415      415      415      416      416      416      416      416      416
follower's agent: private MiB                           45.5     45.7     45.7     45.7     45.9     45.9     45.9     45.9     45.9     45.9
follower's agent: threads                                  1        1        1        1        1        1        1        1        1        1
follower's fork server: MiB in files without a name    0.516    0.516    0.516    0.516    0.305    0.305    0.516    0.516    0.516    0.516
follower's fork server: descriptors                       71       71       71       71       71       71       71       71       71       71
follower's fork server: mappings                         488      489      489      489      491      490      490      490      490      494
follower's fork server: private MiB                     47.3     47.3     47.4     49.4     47.4     47.4     47.4     47.4     47.4     49.5
follower's fork server: shared MiB                     0.191    0.191    0.191    0.191   0.0938   0.0898    0.184    0.184    0.184    0.184
follower's fork server: threads                            1        1        1        1        1        1        1        1        1        1
follower's launcher: descriptors                          12       12       12       12       12       12       12       12       12       12
follower's launcher: mappings                            402      402      402      402      402      402      402      402      402      402
follower's launcher: private MiB                        44.6     44.6     44.6     44.6       45       45       45       45       45       45
follower's launcher: threads                               2        2        2        2        2        2        2        2        2        2
follower's rank: MiB in files without a name           0.516    0.516    0.516    0.516    0.305    0.305    0.516    0.516    0.516    0.516
follower's rank: descriptors                              77       77       77       77       76       76       77       77       77       77
follower's rank: mappings                                509      510      508      510      505      504      510      512      510      512
follower's rank: private MiB                              49     49.3     49.2     51.2     48.8     48.6     49.3     49.3     49.3     53.4
follower's rank: shared MiB                            0.488    0.488    0.488    0.488    0.367    0.363    0.488    0.484    0.484    0.484
follower's rank: threads                                   5        5        5        5        4        4        5        5        5        5
generations                                              124      119      122      124      119      128      123      114      104      114
leader's agent: descriptors                               19       17       17       17       19       17       17       17       17       17
leader's agent: mappings                                 416      417      417      417      418      418      418      418      418      418
leader's agent: private MiB                             49.3     60.9     67.3     69.5     76.9     95.8      109      110      136      143
leader's agent: threads                                    1        1        1        1        1        1        1        1        1        1
leader's fork server: MiB in files without a name      0.516    0.516    0.516    0.516    0.695    0.707    0.516    0.516    0.516    0.516
leader's fork server: descriptors                         71       71       71       71       71       71       71       71       71       71
leader's fork server: mappings                           486      487      487      488      491      491      491      494      496      496
leader's fork server: private MiB                       49.3     51.4     49.4     49.4     49.4     49.4     49.4     49.4     49.4     51.4
leader's fork server: shared MiB                       0.191    0.191    0.191    0.191    0.121    0.117    0.184    0.184    0.184    0.184
leader's fork server: threads                              1        1        1        1        1        1        1        1        1        1
leader's launcher: descriptors                            12       12       12       12       12       12       12       12       12       12
leader's launcher: mappings                              402      402      402      402      402      402      402      402      402      402
leader's launcher: private MiB                          44.6     44.6     44.6     44.6     44.9     44.9       45       45       45       45
leader's launcher: threads                                 2        2        2        2        2        2        2        2        2        2
leader's rank: MiB in files without a name             0.516    0.516    0.516    0.516    0.695    0.707    0.516    0.516    0.516    0.516
leader's rank: descriptors                                79       79       79       79       78       78       79       79       79       79
leader's rank: mappings                                  506      506      508      509      508      508      511      513      515      515
leader's rank: private MiB                              51.3     51.2     51.3     51.3     51.3       53     51.4     53.4     53.4     53.5
leader's rank: shared MiB                              0.484    0.484    0.484    0.488    0.434    0.434    0.488    0.488    0.488    0.484
leader's rank: threads                                     5        5        5        5        4        4        5        5        5        5
log: new KiB a step                                     2.85     4.43     5.93     6.63     8.32     10.4     9.81     8.62     9.53     14.6
log: new files a step                                  0.776    0.829    0.923    0.836    0.879    0.974    0.844    0.625    0.657    0.953
requests a step                                         30.5     36.2     43.1     43.5     39.8     42.8     41.7     37.7     36.4     51.3
store, checkpoints: MiB                                 1.98      2.9     3.84     5.07     6.01     7.09     8.35     9.64     10.8     11.8
store, checkpoints: files                                 36       52     69.5       88      102      124      147      163      180      195
store, cluster: files                                     23       24       26       24       37       38       36       38       36       37
store, log-packs: MiB                                   2.66     12.3     28.6     42.3     66.4     95.7      123      153      180      210
store, log-packs: files                                    1        3        6        8       11       14     16.5       19       21       23
time of a join: s                                       1.81     4.72     5.69     5.97     4.44     4.59      4.7     3.45     3.85     6.01
time of a kill: s                                      0.838     1.06     1.11     1.29    0.948    0.962    0.904    0.879    0.857     1.07
time of a notice: s                                    0.495    0.684     0.89    0.775    0.811    0.832    0.835    0.466    0.548    0.789
time of a silence: s                                    2.97     2.78     2.94     2.86     2.88     2.62     2.89      2.7     2.73     2.88
time of a step: ms                                      49.6     55.7     64.4     62.3     54.6       71     55.9     33.4     39.3     67.2
```

```text
100,000 steps, 5,000 changes, 2,503 machines, of which 1 led.
CPU time of a step: ms            15.7     17.9     22.9     25.5     27.8     27.4     28.6     29.7     32.4       32
generations                        501      500      500      500      500      500      500      500      500      500
lasting agents' objects: KiB       229      390      484      543      594      652      661      681      696      720
log: new KiB a step               15.1       28     41.4     54.8     92.3      101      106      112      117      122
requests a step                   60.4     61.5       62     61.9     61.2     62.9       61       63       65     62.8
simulated time of a change: s     3.41      3.3     3.33     3.29     3.35      3.3     3.34     3.38     3.31     3.33
state, checkpoints: KiB           3.96     5.95     8.02     8.48     11.5     12.4     13.7       16     17.6     19.9
state, checks: KiB                2.65     4.63     6.69     8.89     10.9     13.3     15.2     17.6     19.2     21.5
state, current: KiB               6.78     12.6     18.4     24.3       47     47.4     47.5     47.9     47.8     47.8
state, elections: KiB            0.587    0.587    0.587    0.587    0.685    0.685    0.685    0.685    0.685    0.685
state, self_tests: KiB           0.692    0.636    0.542    0.686    0.685    0.758    0.709    0.758    0.709    0.611
store, without the log: MiB      0.284    0.613     1.06      1.4     2.61     3.09     3.73     4.74     5.53     6.63
store, without the log: files      116      183      250      288      384      417      461      517      580      649
```

The last resume is of a finished run, and takes no step. A join includes the wait until a restart pays.
