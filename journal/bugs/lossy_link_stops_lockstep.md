# A lossy link stopped lockstep, and nobody was left out

**Found by:** a model tester, on real processes.

**How it showed:** One host lost a quarter of its packets. The job took 5 to 15 steps in 120 s, where there had been 1,200.

**Cause:** TCP doubled its waits on the links between ranks, while the probes found their peers alive. Hosts were charged only when a step ended, and never for their worst step.

**Fix:** A rank says while TCP waits to resend a packet, and to whom. The leader charges both ends for that time, and leaves out the host that owes far more than the rest. See [holding-up.md](../holding-up.md).

**Test:** `tests/cluster/protocol/test_bad_links.py`: `test_lockstep_leaves_out_the_host_whose_frames_must_be_sent_again_and_again`. `tests/transport/test_liveness.py`: `test_a_link_says_while_it_has_to_resend`.

**Cost:** One more system call a second for each link, and one more field in heartbeats.
