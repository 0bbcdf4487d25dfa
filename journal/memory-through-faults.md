# A host's memory through saves, outages and loads

No real limit could be set, since the machine's cgroup wasn't ours to change. So nothing was killed. Each host had a `/proc/meminfo` of its own, which said how much of a small machine it had left.
Its processes' private and shared pages were sampled ten times a second, and a peak had to last two samples. Shorter peaks, sockets and page tables are not seen.

The job was a Llama of 14M parameters on MinIO, on three hosts of one rank. It saved, met a paused store, lost a leaver, got a joiner, lost that by SIGKILL, and was then killed and started on two hosts.
Figures are the largest host's MiB, from one run each on crowded cores.

| Job | `plan`'s most on 3 and 2 hosts | Machine | Saves | Outage | Leave | Join | Kill | Cold start |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| float32 gradients, a save every 3 steps | 512, 567 | 627 | 418 | 474 | 477 | 461 | 473 | 491 |
| saved sums, Muon, the delay | 594, 721 | 762 | 568 | **615** | 718 | 643 | 657 | **732** |
| saved sums, two stages | 400, 439 | 492 | 365 | 360 | 421 | **457** | **474** | 360 |
| the same | 400, 439 | 465 | 367 | 371 | 403 | **457** | 413 | 435 |

The store was paused for 40 s, or 1 s in the last row. A join is set against the figure for two hosts, since those still hold their state.

No host outgrew its machine. But the bold figures are over `plan`'s: by up to 4% on machines that had only the 5% of headroom, and by 8% on one with 30 MiB more.
Survivors keep their old state during a load as far as free memory allows, which probably explains the joins and the kill. The other two weren't traced.

The smallest machine also showed [a job that waited though it fitted](bugs/stages_wait_for_hosts_though_the_job_fits.md).

The excess was later [traced to the leader's agent, and mended](bugs/leader_takes_more_memory_than_plan_says.md).
