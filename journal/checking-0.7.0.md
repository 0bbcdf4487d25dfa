# Checking 0.7.0 with everything at once

A helper who wrote none of the fleet's step turned all of the round's features on in one storm, and added the faults that no storm had had.
**No step or held-out loss differed from the reference, except the wrong machine's, and those were voided. Nothing that was shown was lost.** Five bugs came out. Four are fixed, and the last costs only space in the store.

Seven cores ran three to six storms at once, beside nine other helpers. For 40 minutes the machine also lost 10 to 50% of its time to its hypervisor. So there are no timings here.

## What is promised

The two tables of [the earlier checks](checking-the-fleets-step.md) were read against today's README, protocol.md and spot-checks.md's invariants, and still hold. Every storm checks all of their promises. These were missing:

| Promise | Where | What checks it |
|---|---|---|
| No listener can read a frame | network.md | `no_message_crosses_in_the_clear` looks on the wire for two tags that every step sends |
| A changed bit on the wire alters no frame | network.md | the round `flip_packets`, and the digests |
| States take two copies of the disk, or three in a save, and all else gives way to them | layout.md | `--with small_disks`, and `a_host_keeps_to_its_disk`, by the sizes of the host's real files |
| A state that fits nowhere stops no job | layout.md | the round `starve_a_host`, on a full ext4 disk |
| A host's files vanish with it, however it ends | protocol.md | `cut_a_hosts_power`, and `held_copies_leave_nothing_behind` after the journal's replay |
| An old file on a host's disk is only a checked cache | protocol.md | the round `lose_writes` |
| An amendment stays at its step through a void, and has a fork's bits | amend.md | each round `wrong` amends the run among the wrong steps |
| A probation ends, and every step is then proven | spot-checks.md | that round waits until `verify` passes |
| A leaver may be killed before its state is out | protocol.md | the round `cut_a_notice_short` |

## The storm

`--fleet --everything` joins `--hardships`, `--steering` and `--wrong`, and gives each machine an ext4 disk of its own on a loop device. Its job scores held-out rows every seventh step, and encryption has no switch.

- `bad_links` loses 2% of all packets for the whole storm, and delays one machine's by 40 ms each way, out of order.
- `wrong_clocks` puts hosts' dates days apart, runs their clocks up to 10% fast or slow, and jumps each date by an hour every 20 s.
- A power cut shuts a spool's file system down without flushing its log. The host dies with it, or outlives it while another is lost. The machine then mounts the same disk again.

## What ran

All but seed 246 had `int8_max` and `unhurried`. "All" is `--everything` with a wrong machine. The letters are bad **L**inks, wrong **C**locks, small **D**isks and **P**arcels. "Muon" has the delay, and "AdamW" has none.

| Seed | Commit | Store | Job | Also | Faults | Steps in fleets | Flagged |
|--:|---|---|---|---|--:|--:|---|
| 200 | 77924750 | directory | Muon, CP | lossy and delayed links, a limit on address space | 12 | 53 | |
| 201 | | directory | AdamW, C | the same links, stragglers | 15 | 35 | too short to relay a difference |
| 202 | | directory | Muon, P | hanging and full disks | 18 | 47 | |
| 203 | | directory | all, Muon, LCDP | power cuts under spools | 18 | 84 | |
| 204 | | directory | all, AdamW, D | those, and lost writes | 17 | 78 | its figures showed bugs 1 and 2 |
| 205 | | directory | all, Muon, LCD | lost writes | 15 | 50 | kit 1 |
| 206 | | ext4 | all, AdamW, LCP | a power cut under the store | | | kit 2, with no record |
| 208 | | MinIO | all, Muon, CP | cut paths, notices | 29 | 134 | a stalled store |
| | | | | **With bugs 1 and 2 fixed** | | | |
| 206 | | ext4 | as above | | 19 | 68 | |
| 209 | | directory | all, AdamW, LCDP | six hosts | 6 | 57 | kit 3 |
| 209 | | directory | the same | power cuts under spools | 20 | 65 | |
| 210 | | directory | all, Muon, D | lost writes, second faults | 21 | 126 | |
| 211 | dda07c1a | directory | all, Muon, LCDP | power cuts under spools, lost writes | 20 | 69 | bug 3, kit 4 and 5 |
| 212 | | directory | all, AdamW, LCD | lost writes, a held-out pass | 14 | 44 | bug 3 |
| 214 | | directory | AdamW, D | flipped packets, starved hosts | 11 | 65 | |
| 211 | 7b64ff44 | directory | as above | | 18 | 73 | kit 5 |
| 212 | | directory | as above | | 15 | 56 | |
| 215 | | MinIO | all, AdamW, CP | a notice, a rewind in a takeover | 21 | 55 | bug 4, a stalled store |
| 216 | | ext4 | all, experts, LCD | the store's power, flipped packets, a starved host | 28 | 77 | |
| 220 | d2fd9b9a | directory | all, Muon, LCDP | power cuts under spools, a held-out pass | 21 | 70 | |
| 221 | | directory | all, AdamW, LCDP | lost writes, the leader | 15 | 68 | |
| | | | | **With bugs 1 to 4 fixed** | | | |
| 215 | | MinIO | as above | | 22 | 65 | |
| 208 | | MinIO | as above | | 29 | 191 | kit 6 |
| 222 | b48db9f6 | ext4 | all, Muon, LCD | the store's power, flipped packets, racks | 24 | 65 | |
| 223 | | directory | all, AdamW, LCD | power cuts under spools, a pause, a starved host | 24 | 112 | |
| 224 | | MinIO | all, Muon, C | cut paths, a notice | 14 | 195 | |
| 225 | | MinIO | all, AdamW, CP | a rewind in a rebuild, half the hosts | 22 | 63 | |
| 230 | | directory | AdamW, P | links of 100 Mbit/s, lossy and cut | 24 | 56 | |
| 232 | | directory | Muon, P | links of 100 Mbit/s, delayed and cut | 19 | 44 | |
| 233 | c39c5791 | directory | AdamW, DP | leavers killed before their states are out | 25 | 58 | |
| 234 | | directory | Muon, matrices of 2M values | the same, with poisoned pages | 21 | 58 | |
| 235 | | directory | Muon, DP, lossy links | the same | 21 | 57 | |
| 211 | | directory | as above | | 21 | 80 | |
| 208 | | MinIO | as above | | 30 | 192 | bug 5 |
| 240 | | directory | all, Muon, LCDP | [the lines below](#to-repeat) | 19 | 82 | |
| 241 | | directory | all, AdamW, LCD | | 28 | 91 | |
| 242 | | MinIO | all, AdamW, CP | | 14 | 70 | |
| 243 | | ext4 | all, Muon, LCD | | 22 | 82 | |
| 244 | | directory | all, AdamW, LCDP | | 18 | 91 | |
| 245 | | MinIO | all, Muon, C | | 22 | 191 | bug 5 |
| 246 | 0c70684d | MinIO | in lockstep, and not in int8-max | notices and churn, over 1,247 steps | 13 | 0 | |
| 247 | | directory | all, AdamW, LCDP | a leaver killed early | 14 | 63 | |

A commit stands for the rows under it, give or take the next fix of the kit's.
Seeds 207 and 213 ran with probes of the collector, and broke no promise. Seed 231's job was rightly refused, since its ramp was larger than its batch.

## Bugs

1. **Without the delay, every owner held three states, where its plan has two.** `State.quanta` took a column with `ascontiguousarray`, which is a view if there is only one column. Each cached difference so kept the whole old state for another step.
   That is 36 bytes a value in place of 24, in the recipe that `init --fleet` writes.
2. **A shard that was handed over kept its states until a full collection.** It was in a cycle with its `StateFiles`. With both bugs, one host had 1.7 MB of states with a plan for 0.7.
   `test_room.py` has both, with the collector off. Afterwards, a probe in seed 213 found no buffer of over 20 kB in any host process's garbage.
3. **A fleet left lockstep's held saves on the disk.** Every recheck is in lockstep, and the fleet after it plans for all the room that was free when the host began. Hosts had twice the files that they counted.
   A fleet's start now empties them.
4. **Hosts that started together logged one kept finding four times.** Each looked at the log before the race for its slot, and not after losing it. No step was lost, but each such entry is a fence, and a late one could undo a `readmit`.
   The look is now a part of each try.
5. **Open: a void that sets a checkpoint aside also keeps its twin's files for good.** It names a step and a generation, which a full save and that step's increment share.
   Seed 208 kept eight shards of a failed full save. Seed 245 kept a retired increment and its base, probably for the same reason. A user can delete them with the folders that were set aside.
   It was found in the last minutes, and a fix would change what may be deleted. So it has a strict expected failure in `test_retention.py`.

The first three change no bit, so no earlier storm could see them. They showed as soon as a storm compared real files with the plan. After the first two fixes, seed 209 had four looks beyond its plan, and none for over 0.2 s.

**A stalled store.** In seeds 208 and 215, MinIO left requests unanswered for 8 to 30 s, for the kit's own readers too. Hosts did what protocol.md says, but the kit knew of no outage, and flagged a redone step and two exits with code 75.
My first guess was its disk, but on tmpfs one leader still stepped down. Seeds 224 and 225 ran once the hypervisor took no more time, and raised no flag. So the load is the likely cause, but that wasn't shown.

## Where the kit was wrong

Each storm was repeated with its seed, but for 205. Another helper read changes 2 to 4, and found them as strict. A third [read 5 and 6](#three-reviews).

1. The new storm asked for an amendment before one that was pending, which is refused. Two kinds of storm also shared the name `moments`, so in the first runs of seeds 203 to 206 the wrong machine's moment was a plain one.
2. A power cut under the store left an empty trace, and the kit's reader raised the error that says to delete it. Traces aren't synced, by design. The kit now deletes empty ones after a cut.
3. The slow cable was a thread of the storm's process. Under load, the hosts behind it, and no others, kept falling silent for 4 s. In a process of its own it was at most 0.32 s late.
4. The check took any agreeing recheck as the end of a doubt, and flagged a later refusal. But by invariant 3, each machine in doubt must have sat out of one. The product was right.
5. A probation ends with a recheck, which ends every process, and that fell into a later round. The wrong machine's round now lasts until `verify` passes.
6. The new storm gave a redo 120 s in all, and a void had reached back 78 steps of 2.3 s. Each step now has that time.

## Changed tests

| Change | As strict as before? |
|---|---|
| c8717f69, a scratch store that names no release | Stricter. It only adds a refusal, and 0.6.0's requests are the ones that lack the key. Its test fails with the old default. |
| 57d2e6ee, a leaver's full save | Yes. It fails if the leaver owns state, and if a save beside a leaver lacks one block. It builds the layout itself, so no real leader orders that save. |
| f4d08409, a commit after the first | Yes. Both tests still fail if hosts ignore the wanted step. |
| 997ff00f, the scratch store's last step | Stricter: an equality in place of a bound. |
| `test_times.py`, twice | Yes, by reading. The tolerance and the lost seconds are the same. |
| `interim.py`, a long callback | Looser only in a fed job that stood for a whole watchdog, where its generation ends. It doesn't ask that a callback was the cause. |

1608d2d6 was read for liveness. It withholds only backups of computed leaves that are still coming, and only while totals move, which they can do only so often. Seeds 222 and up had it.

## Not tried

- **A cgroup's limit on memory.** This machine's only memory cgroup for our processes is its supervisor's. A child would change that supervisor's tree, and a sibling would take processes out from under its limit, so both were left alone.
  `limit_memory` makes allocations fail, and `starve_a_host` leaves a state no room. Neither has the kernel take pages back, or kill.
- Bad links or disks together with a bucket, whose hosts share one namespace.
- The disk's rules with a `capacity`, or at a real size. A look doesn't count while states alone may need the whole small disk.
- The check for readable messages was not run against a build without the cipher. Its pattern does match an encoded request.

One blemish is left: a host process prints its warning about a changed state file in Python's own form, with a path and a line of source.

## To repeat

As root, with `minio` on PATH, from the repository's root. It took 14.5 minutes on seven cores, beside other storms.

```sh
storm="python -m tests.promises --fleet --everything --minutes 0 --timeout 8 --with unhurried --with int8_max --with wrong_clocks"
bad="--with bad_links --with small_disks"
$storm $bad --seed 240 --store directory --with parcels --round wrong --round cut_a_hosts_power --round snipe_an_evaluation > 240.log 2>&1 &
$storm $bad --seed 241 --store directory --no-delay --round wrong --round cut_a_notice_short --round pause_one --round starve_a_host > 241.log 2>&1 &
$storm --seed 242 --store bucket --no-delay --with parcels --round wrong --round steer_in_a_change --round lose_half > 242.log 2>&1 &
wait
$storm $bad --seed 243 --store ext4 --round wrong --round lose_power --round flip_packets --round cut_racks > 243.log 2>&1 &
$storm $bad --seed 244 --store directory --no-delay --with parcels --round wrong --round lose_writes --round lose_the_leader > 244.log 2>&1 &
$storm --seed 245 --store bucket --round wrong --round cut_paths --round announce > 245.log 2>&1 &
wait
grep -c '^0 broken promises' 24?.log
```

Each count should be 1, but bug 5 can show as files that "outlasted the job", as it did in seed 245. That is the known bug only if a void's `set_aside` has their step, or they are such an increment's base.
A storm that flags anything keeps its record, and names the file.

## Again, after the last fixes

Another helper, who wrote none of the code, ran those six lines unchanged on a copy of 73b780d8. Three ran at a time on seven cores, while CI ran on all 32, and the load average was 37 to 160.
**There was no loss, wrong answer or hang. Two of the six storms were flagged, both for bug 5.**

| Seed | Faults | Steps in fleets | Last step | Voids | Flagged |
|--:|--:|--:|--:|--:|---|
| 240 | 19 | 75 | 45 | 2 | bug 5: 19 shards of step 9, generation 1 |
| 241 | 28 | 93 | 78 | 2 | |
| 242 | 15 | 71 | 41 | 2 | |
| 243 | 22 | 91 | 80 | 2 | |
| 244 | 18 | 83 | 49 | 2 | bug 5: 20 shards of step 20, generation 4 |
| 245 | 23 | 194 | 154 | 3 | |

In both records, the void is the entry just after an increment, and its `set_aside` has that step and generation. The files are that step's full save, which the log never committed.

### Seed 245's earlier flag

Its record was not at hand, so the storm ran five more times to catch the flag again. They had 23, 21, 24, 25 and 21 faults, and 185, 130, 194, 173 and 158 steps in fleets. None was flagged, and none of their voids set anything aside.
In two of them the first void ended one step before an amendment, whose checkpoint it would have set aside. Voids also often came just after the entry that retired an increment.

So the case was built by hand. A fleet of two hosts saved every step in full, and collected no garbage at step 4, which left that step's retired increment. Three copies then trained to the end, with collection on:

| Before the resume | Left at the end, besides what is kept or set aside |
|---|---|
| no void | nothing |
| a void, with its `set_aside` emptied | nothing |
| the same void, which sets step 4 aside | step 4's increment, and its base of step 3 |

Bug 5 thus gives just what seed 245 showed, though that run's own cause stays an inference. It can keep more than one save: in a made-up state with a chain of three increments, all three stayed, and their base too.

A wrong guess was that a second leak had shown. A checkpoint that was retired but not yet deleted at a void to step 0 was still there when the next job paused. The next resume deleted it, and so did the run's last step.

### Three reviews

- **`_settle` and `_catch_up` excuse no loss or wrong bit,** since they only decide when the next round begins. Every wait in them still has its 120 s. They fall short in three ways:
  - `_catch_up` has no limit in all, and it serves every rewind of that storm too. A job that voided and redid steps for ever would keep the storm from ending, and leave no record. No document promises a time for a redo.
  - `_settle` lets a recheck be 120 s later than its 20 steps. In seven records, `verify` passed again 13 to 57 s after the repair.
  - No storm asks that `verify` refuse during a probation, only that its refusals be right. Asked of those records, it held: none of 69 passes named an entry that awaited its recheck, and three records had 11 such refusals.
- **c7f7c7eb, paces and heirs, is sound.** The candidates and their capacities are the same, and only their ranking changes. Its test fails without it. The test that had failed in 5 of 10 runs passed 5 of 5 beside the storms.
  Noise just under the usual pace still outranks what a host owns, but that can't pass over a joiner.
- **f5f67bcc and ce0913a5 loosen no test.** They give made-up steps their rows, and change no assertion. But both test files' quick tests also pass with the old `share`, so none checks a ramp.
  A ramp's step in a pipeline still counts once for each stage, up to a whole batch. No share is higher than it was.
