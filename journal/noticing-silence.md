# Noticing silence, and stopping in mid-step

## The problem

With saved sums, kept state and kept leaves, a restart takes seconds. The leader still waited 15 s for a silent host, and made joiners and leavers wait for the step's end, which a short notice doesn't reach.
[The protocol](../docs/reference/protocol.md#every-step-is-a-checkpoint) has the new rules.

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

## Under churn

These are single runs of 24 hosts on two cores of a busy machine, with sleeping rows, integer sums, Muon and the delay. A save takes 6 s, and about 20 changes come in six minutes.
"After" also has survivors that keep their weights, so it doesn't show these rules alone. Every digest equalled the reference's.

| Time kept | Before | After, with tests on the same cores | After |
|---|--:|--:|--:|
| a calm step, s | 1.81 | 1.55 | 1.55 |
| a silent host, and its replacement | 67% | 53% | 67% |
| a notice of 5 s, and a replacement | 49% | 31% | 78% |
| a flapping host | 37% | 42% | 82% |
| eight notices, 7 s apart | 43% | 14% | 41% |
| their replacements, 10 s apart | 51% | 19% | 47% |
| all | 48% | 30% | **61%** |

The goal is 70%. The first run shared a core with a benchmark during its calm minute, which slowed the step that it is compared with, and so flatters it.
In the last, loads took 42 s, having fewer hosts 40, and stops for notices 24. Noticing fell from 28 s to 8.
In the middle one, no step was committed during the eight notices: each ended a generation that had yet to finish one. A leaver that comes during a load halts it, and it may be better to let the load finish.

## The time kept in `status`

It took every new step as kept in full. Now a generation's first step is worth the host-seconds of a calm one, and members outside the generation cost their share.
The leader can't see a machine that is still starting, or one that has left but is not yet taken, so the benchmark's figure stays lower. The two have not been compared on one run.

## Wrong guesses

- The first version asked whether the running generation's plan would get a permit for kept leaves. A run's first generation has no checkpoint, so it never halted in mid-step.
- The simulator's ranks read their orders at a step's start, so their stops take a step longer than real ones. The tests of timing have ranks that read them at the end.

## Not done

Joiners [wait for the step's end again](spot-fleet.md). The times in clouds' notices aren't read.
An increment that takes longer to write than the notice lasts still costs its step.
