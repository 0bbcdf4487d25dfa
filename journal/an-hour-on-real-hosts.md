# An hour of the 2B job on a real spot fleet

## The questions

The 2B job has run for 39 steps at most, and never with stages through a fault. One machine can't hold even five of its hosts.

1. Does it go on unattended for an hour, in two stages, through the spot benchmark's changes? Do memory and a step's time stay flat?
2. Are its digests those of the earlier runs without stages, and does a late stretch replay in another layout?
3. What do the changes cost after [the last fixes](changes-of-real-hosts.md), and how much of the time is kept?

The fleet has ten machines, which is what the budget allows. With seed 1 it keeps at least five, and that many can hold the job.

## The run

The code was 78b23ad8, on Zen 5 hosts of 8 vCPUs and 31.1 GiB. The job had 16 rows, int8, integer sums, Muon, the delay and `layout.stages = 2`. spot_machine.py played 16 changes.
The store was MinIO on 20 machines of one vCPU, without parity. That was a poor choice: each host used one of them, and read only 60 to 80 MB/s in the one load that we sampled.

A calm step took 22 to 24 s on ten hosts, and 30 to 35 s on seven. These are the gaps between two steps that held a change:

| At, s | Change | Hosts | Gap, s |
|--:|---|---|--:|
| 650 | a join | 7 to 8 | 79 |
| 777 | two join | 8 to 10 | 38 |
| 1,239 | three leave and come back, a rank is killed, four go silent with the leader, and one leaves | 10 to 5 | 585 |
| 1,823 | a rank is killed | 5 | 146 |
| 1,969 | five join | 5 to 10 | 50 |
| 2,193 | five leave, with 120 s of notice | 10 to 5 | 308 |
| 2,501 | two join | 5 to 7 | 71 |
| 2,782 | one leaves, with 30 s | 7 to 6 | 95 |
| 2,877 | two join | 6 to 8 | 69 |
| 3,092 | one leaves, with 120 s | 8 to 7 | 125 |
| 3,217 | a join | 7 to 8 | 48 |
| 3,383 | two join, two go silent, and two processes are killed | 8 | over 217, when the hour ended |

1. It committed 71 steps with nobody's help, and redid none. But four processes were killed, and we sent none of those signals. The hosts that we looked at had almost no memory left. [Freed buffers](freed-buffers.md) explain at least part of that.
2. Steps 1 to 5, 22 and 39 had the digests of the runs without stages. **The replay has no result.** It had begun in five stages at TP 4 when a machine of the store was lost, and then the budget ended. The same befell the trial of the memory fix.
   Asked for steps 53 to 56, the replay printed "Computing steps 1 to 56". We don't know whether only that message is wrong.
3. A calm step cost 235 host-seconds, so 57% of the time after step 1 was kept. `status` said 58%.

We had expected about 85%, as on one machine. The difference is in the loads:

- Five hosts with 120 s of notice left within seconds, and took half of the state with them. The others needed 210 s to rebuild it from the store. Leavers should hand their state over.
- Each change begins a load again. Three loads of step 39 were cut short, and the fourth took 296 s to go forward 17 steps.
- No full save was committed after step 52's, so the chain kept growing.
