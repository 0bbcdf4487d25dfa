# What a change of real hosts costs

## The questions

The 2B job needs 27 GiB on each of 16 hosts, so one machine can't hold it. Its small stand-ins have no real links, and their updates and loads take milliseconds.

1. What do a notice of 15 s, a join and a silent loss cost now? In release 0.4.0 they cost 186, 65 and 128 s.
2. Silence is now noticed in about 4 s. Does that raise false alarms where the links share their cores with the passes?

Sixteen hosts are what those figures of 0.4.0 were measured on.

## The set-up

Sixteen Zen 5 virtual machines of 8 vCPUs and 31.1 GiB, whose links are tunnels on those vCPUs. The store was MinIO on eight machines of 2 vCPUs, with no parity.
The job was `benchmarks/target.toml` in int8, with integer sums, Muon, the delay, 16 rows and `schedule.warmup=10`, at TP 8 without stages. Release 0.4.0 had run on Zen 4, with a store of 24 vCPUs.

## The first run, at aa1caa9d

Steps 1 to 5 had the digests that release 0.4.0 gave. A calm step took 16 s, and no host was called silent falsely in ten minutes.

| Event | Seen |
|---|---|
| SIGTERM, and SIGKILL 15 s later | The host left within 3 s, and no finished step was redone. The next two steps ended 22 s late. The load took 23 s: 4 to set up, 12 for the bytes, and 7 to go forward and check. |
| a join | The joiner waited 106 s, most of it for a full save. Its load hadn't ended after 18 s, when the next fault came. |
| a silent loss | Noticed after 7.3 s, and loaded in 22 s. With the join, it cost about 48 s. |
| **a full save, twice** | **It held training up for 45 to 50 s.** The save took 60 to 75 s, and only 128 MiB were planned for the snapshot, so the next update waited. |

I had expected the loads to be the largest loss. But a full save every four minutes costs a fifth of the time by itself, and no small stand-in shows it, as those have memory to spare.

## The second run, at fde744e4

It had [the cheaper changes of hosts](cheaper-changes-of-hosts.md). But this time the machines were Zen 4 and uneven: alone they took 10 to 22 s a row, and a calm step took 30 to 34 s.
So the two runs don't say what the changes gained. All 14 steps had the first run's digests.

| Event | Cost, s | Goal, with steps of 22 s | Seen |
|---|--:|--:|---|
| a notice of 15 s | 38 | 15 | The load took 21 s. Only 99% of the weights were kept, so no pass ran meanwhile, and the one missing leaf came after it. |
| a join | 7 | 5 | No state moved. The joiner's weights still took until 35 s, while the others computed. |
| a silent loss | 40 | 30 | Noticed after 8.9 s. The load took 49 s, of which 26 went on going forward and checking, beside the passes. |
| a full save | no stall | | It took 95 s. Steps 1 to 4 were not committed as checkpoints until it had ended. |

The cost is how much later the next step ended. With the delay, steps end unevenly, so one such figure can be off by ten seconds or more. The steps after each change were slower too: 34, 36 and 39 s, against 30.

## The third run, at 93403c2b

The leader now lets the last weights arrive before a planned end. The machines were Zen 5 again, and took 7.4 s a row alone. A calm step took 14.2 s on 16 hosts, beside a full save of 74 s.
Steps 1 to 22 had the first run's digests, and 23 to 39 were compared with nothing. `status` said that 69% of the 16 minutes were kept.

| Generation | Event | Cost, s | Load, s | Seen |
|--:|---|--:|--:|---|
| 2 | a notice of 15 s | 13 | 20 | All the weights were kept, and passes ran after 1.4 s. |
| 3 | a join | 16 | 20 | The joiner had waited 84 s, partly for a full save. |
| 4 | **the leader goes silent** | **154** | 115 | The next generation began after 20 s. Only 51% of the weights and no leaf were kept. Two hosts' state came from the store, by 49 s, and went forward ten steps by 115 s. |
| 5 | a notice and a join | 74 | 17 | Step 27 had already run for 46 s beside a full save when the notice came, so much of this isn't the change's. The next generation began 9 s after the notice. |
| 6 | a join | 22 | 30 | No state moved, yet the load took 30 s. |
| 7 | a silent loss | 13 | 19 | Noticed after 5.7 s. |

So a notice and a member's silence met their goals once each, and joins missed theirs. The rare cases now cost the most.
I didn't find out why generation 4 lost a second host's state, why going forward took a minute although hosts hold Muon's results, or what step 27 waited for.
