# Leads about the cluster that didn't show

- **A restarted host escapes quarantine after a change of leader.** A new leader does start its count again, but only once. In the simulator, a bad host that was started again
  every few seconds joined at most 6 generations in five minutes under each of three leaders in turn, as under the first (`tests/cluster/protocol/test_restarted_hosts.py`).
- **Links between live hosts time out.** We tried again for the overflow that [the last fix](../late-or-cut.md) guards against. Of 96 loopback connections whose peer dropped every packet,
  paced at 300 B/s to 300 kB/s, none aborted in 20 s with either time-out. That kernel had no `fq` queue, which the guess may need. So it stays a guess. `tests/transport/test_liveness.py` now holds the time-out's value.
- **A leader's loop stands still.** We ran 64 ranks on 8 hosts on one core, beside four busy loops, for 200 s. One leader held the lease throughout, and its renewals, due every 3.75 s, were at most 4.4 s apart.
  [The stall](../starvation.md#what-is-left) had 1,024 ranks, which we didn't run again.
- **A save during a redo ends the search early.** It can, if the barred host erred only now and then. In the simulator it erred in steps 12 and 57, a save at 55 came between, and the search ended with step 12 wrong.
  But steps 1 to 50 were then listed as not cleared, which is all that the guide promises of a rare fault (`tests/cluster/protocol/test_search.py`).
- **A voided step that can't be compared ends the search, with older steps cleared.** By reading only: those steps passed their sweeps and nothing has contradicted them, and the hosts are told that the comparison failed.
- **Steps that stay not cleared make a long run grow.** In the simulator a host came and went 300 times, rebooted each time or in a new pod. At five looks in each run it kept 3 to 6 checkpoints, and the line in `status` stopped at about 610 characters.
  The state does grow, by 16 bytes of gaps for each preemption, beside 11 for its two elections: it had 11 kB at the end. That is the list of what to replay, so we left it (`tests/cluster/protocol/test_returning_hosts.py`).
- **A listener stalls on noise.** Its test once took four minutes, and took 272 s when we ran it again. One kind of noise had become shorter than a proof's first message, so each of six listeners rightly waited
  for the rest until its time-out, in turn. The test now waits for all at once.
- **A fault in integer sums escapes.** On four real hosts, a second fixer planted one in the adding of coded sums, and then in their scaling. Each time the host was named, and all 250 digests equalled one rank's.
- **A paused host makes checks rare.** Three real hosts passed 0.44 pieces a step before one was paused for 8 s, 0.86 to 1.01 after each of three pauses, and 0.43 later. We didn't see whether a pause met a full window.
