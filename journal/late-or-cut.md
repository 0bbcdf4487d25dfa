# A late rank, or a cut

## The problem

On real hosts, four generations ended with "Connection timed out" between ranks that were alive, and sound hosts were quarantined
([the runs](the-2b-model-on-real-hosts.md)). Their agents had gone on answering the leader. Starved cores had [shown it once too](starvation.md#what-is-left).

Links relied on `TCP_USER_TIMEOUT`. On loopback, two kinds of live peer set it off:

| The peer | What TCP sees |
|---|---|
| reads nothing | a closed window. The time-out fires though every window probe is answered. |
| answers nothing on this one socket | the same as a cut. The test drops the socket's packets with a filter. |

The second stands for a reader that waits for a page inside `recv`. It holds the socket's lock, so packets queue without an ack. We know that from how Linux
works, and didn't stall a real page fault. **Which of the two happened on the real hosts, and what stalled, is still unknown.** The fix covers both.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A longer time-out | It delays every real cut, and some stall is longer still. |
| Heartbeats on the link | They need the very thread that is late. |
| No time-out while window probes are answered | It misses the second kind. |
| Agents ping each other | It is a new message between all pairs of hosts, and says nothing of the ranks' ports. |
| A second, idle connection for every link | It doubles the sockets, for something that is rare. |
| **A second connection, only while the link is silent** | |

Each link reads `TCP_INFO` once in a keepalive period, which is 1 s by default. If it has heard nothing for one and a half, it connects to the peer's listener. The peer's
kernel answers that, and its keepalives, with no help from the process. The link is lost once neither connection has been answered for a time-out.

## It happened once more

In the first ten minutes on 64 hosts with this design, one link ended with "Connection timed out", ten seconds into a second step. Both hosts were busy and sound, and the
kernel (Linux 6.18, with BBR) counted one abort on a time-out. The job redid a step and went on.

A link's own time-out was then 2^31 - 1 ms. Linux subtracts the age of the first retransmission from it in 32 signed bits, and pacing can date a packet in the future. An age of
-2 ms would overflow, and look like a time-out. It is now 10^9 ms. **That cause is a guess.** Hundreds of paced loopback connections with 5 to 40% loss didn't abort with either value, on that
kernel or on 7.3. After the change, the same hosts trained for about 20 minutes and no live link was lost, which is weak evidence.

## What it costs

- A cut is noticed up to about 4 s later: after 6.0 s where a busy link took 1.8 and an idle one 5.4, at a time-out of 0.5 s on a busy machine.
- Links between ranks no longer cap TCP's wait between retries at 1 s. With the cap, Linux would give up after 15 unanswered window probes, whatever the time-out. So after a
  short cut, traffic can take up to as long again to resume. Links between agents keep the cap and TCP's time-out.
- A path that lets new connections through but loses one link's packets, as a wrong MTU does, looks like a late rank. The watchdog ends that generation.
