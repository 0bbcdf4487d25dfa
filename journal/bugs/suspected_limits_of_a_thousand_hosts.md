# A thousand hosts may drown the leader or the store

**Suspected, and not shown.** It is K52, from the model that worked on [many small hosts](../many-small-hosts.md). It has no script or test.

These are the encoded messages of hosts with eight ranks:

| Hosts | One `Begin` | All, each generation | One `Stepped` | All, each step |
|--:|--:|--:|--:|--:|
| 256 | 75 kB | 19 MB | 5 kB | 1.3 MB |
| 1,000 | 293 kB | 293 MB | 12 kB | 12 MB |

samebits is meant for up to 256 hosts, where both are small beside one step's gradients. A step's increment is then 256 uploads. Training [waits for a slow store](short_grace_period_costs_several_steps.md), so uploads can't pile up. No thousand hosts were at hand, and nothing was changed.
