# Requests between the hosts of a fleet

**Decision:** a host dials each peer that it has a request for. Messages are cut into chunks, each peer has its own queue under a common limit, and silence is counted in ticks.

## The problem

The mesh connects ranks for one generation, and its first failure ends every transfer. Its window has one queue, so three frames for a dead peer stop all others.
The fleet's step goes on through changes, and needs the opposite of each.

## Choices

**Chunks on one link, not a second link for urgent messages.** A second link is simpler, but a short answer would still wait behind a long one, and a slow frame would look like no move at all.
The link gets one chunk of 512 KiB at a time, and the kernel may hold as much unsent, so that is what an urgent message waits for. [late-frames.md](late-frames.md) later doubled the chunks, and gave requests ranks.

**The limit counts requests until they are answered:** 64 MiB in all, and 16 MiB for a peer. An owner answers once it has added a frame, so a slow owner slows its senders with no other mechanism.
It also bounds the payloads in memory, which are made on two threads when their turn comes. We haven't measured these sizes on a real network. An owner has no limit of its own, and can get that much from each peer at once.

**Three clocks for a peer.** One was our first plan, and each of the others came from a scene that it got wrong.

| Ticks since | Effect | The scene |
|---|---|---|
| a message moved | after a second, its part of the limit is refunded | An owner that is alive holds an answer back. That is no stall, and its other requests go on. |
| any byte came | after a second, no more requests start; after the time-out, all fail | Half the fleet dies. Peers with a queue are pinged too, so all are found in one second, and don't take turns at filling the limit. |
| its link last worked | after the time-out, it is stalled | A path passes small packets and drops large ones. Each new link gets one pong, which ended the stall before the leader could act on it. |

Ticks are the loop's own timers, so a host that gets no core blames nobody. The receiver says that bytes arrive, since a full socket buffer tells the sender little on a slow link.

## What it costs

`python -m benchmarks.network.links`, on loopback with a core for each side of a busy machine. CPU time of the sender + the receiver, with encryption.

| Two runs each | 256 bytes, µs a request | 160 KiB, ns a byte | 8 MiB, ns a byte | 8 MiB, GB/s |
|---|--:|--:|--:|--:|
| a plain socket, with no answers | 3.7 + 3.2, 2.9 + 2.4 | 0.26 + 0.22, 0.25 + 0.21 | 0.28 + 0.19, 0.29 + 0.21 | 3.1, 3.0 |
| requests | 73 + 63, 83 + 60 | 1.05 + 0.83, 1.02 + 0.85 | 0.52 + 0.52, 0.49 + 0.54 | 1.7, 1.6 |

Beside tests on the same cores they moved 1.2 GB/s.

The roofline is the plain socket plus 0.11 ns for the cipher at each end. We didn't profile the rest, which for a large payload should be the receiver's fresh pages, and a turn of the loop for each chunk.
A small one costs an answer, and two changes of thread. A leaf of a 9B model has 577 frames and 5 GB, so it costs each end about 3 core-seconds beside 1,300 for its passes. We left it there.
