# Leads about the cluster that didn't show

- **A restarted host escapes quarantine after a change of leader.** A new leader does start its count again, but only once. In the simulator, a bad host that was started again
  every few seconds joined at most 6 generations in five minutes under each of three leaders in turn, as under the first (`tests/cluster/protocol/test_restarted_hosts.py`).
- **Links between live hosts time out.** We tried again for the overflow that [the last fix](../late-or-cut.md) guards against. Of 96 loopback connections whose peer dropped every packet,
  paced at 300 B/s to 300 kB/s, none aborted in 20 s with either time-out. That kernel had no `fq` queue, which the guess may need. So it stays a guess. `tests/transport/test_liveness.py` now holds the time-out's value.
- **A leader's loop stands still.** We ran 64 ranks on 8 hosts on one core, beside four busy loops, for 200 s. One leader held the lease throughout, and its renewals, due every 3.75 s, were at most 4.4 s apart.
  [The stall](../starvation.md#what-is-left) had 1,024 ranks, which we didn't run again.
