# Noticing silence, and stopping in mid-step

## The problem

With saved sums, kept state and kept leaves, a restart takes seconds. The leader still waited 15 s for a silent host, and made joiners and leavers wait for the step's end, which a short notice doesn't reach.
[The protocol](../docs/reference/protocol.md#how-soon-the-leader-acts) has the new rules.

## Heartbeats under load

These are the gaps between one member's answers, as the leader saw them. A heartbeat goes out every 0.5 s. Both runs were on one busy machine, and real networks were not measured.

| Load | Gaps | Median | 99.9% | Longest |
|---|--:|--:|--:|--:|
| 24 hosts on two cores, through restarts, without the freezes that were injected | 19,126 | 0.51 s | 0.78 | 0.79 |
| up to 3 hosts of one busy core each, with capped links | 741 | 0.50 s | 0.76 | 0.76 |

A member is dropped 0.75 s after the limit, so 3 s leaves almost five times the longest gap.

## Choices

| Chosen | Instead of |
|---|---|
| The limit grows with silences that ended, but not with one host's long freezes. | Learning from every silence: a flapping host would teach the job to wait for it. |
| The leader renews its lease faster only while a member is quiet. | Always: five times the requests. Or never: one member behind a cut would depose a sound leader. |
| A time-out that the user gave is kept to. | A second setting. |
| Ranks' links keep the time-out. | The short limit: a probe of a full link can lose its first packets, and the leader notices a silent host anyway. |
| A leaver works on only through a notice that the user stated. | Guessing its length, which SIGTERM doesn't carry. |
| A held-out pass is cut short by redoing its step. | Logging the step first and its scores later. That would serve the float modes too, but needs a new kind of entry, which every reader must merge. Not built. |

## Wrong guesses

- The first version asked whether the running generation's plan would get a permit for kept leaves. A run's first generation has no checkpoint, so it never halted in mid-step.
- The simulator's ranks read their orders at a step's start, so their stops take a step longer than real ones. The tests of timing have ranks that read them at the end.

## Not done

A very slow host still holds up each step by its last leaf, and a small one's arrival costs a restart. The times in clouds' notices aren't read.
An increment that takes longer to write than the notice lasts still costs its step.
